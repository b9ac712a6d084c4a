package core_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/internal/biller/billing/billingtest"
	"github.com/larchpoint/plimsoll/internal/biller/billing/fold"
	"github.com/larchpoint/plimsoll/internal/biller/core/memdb"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// Billers are killed, or replaced by their standbys. No load may read a cell, even for a late event (bug 3841).
func TestBillsAreTheSameWhenEachStartLoadsATranscript(t *testing.T) {
	t.Parallel()
	kinds := []func(uint64) billingtest.History{
		billingtest.Generate, billingtest.GenerateLives, billingtest.GenerateTracked, billingtest.GenerateReboots, billingtest.GenerateMoves,
	}
	var all memdb.Transcripts
	for seed := *firstSeed; seed < *firstSeed+uint64(testkit.Seeds(*seeds)); seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			x := newTrial(t, kinds[seed%5](seed).AmongTenants(1+seed%7).WithSets(seed), seed)
			x.db.Transcripts, x.config.TrailBytes, x.config.ByTenant = &memdb.Transcripts{Legs: 1 + x.r.IntN(fold.MostLegs)}, 1, seed%11 == 0
			x.land()
			x.config.LongestSlice = x.Window / time.Duration(1+x.r.IntN(4)/3)
			x.config.ShortestSlice = x.Window / []time.Duration{1, 125, 250}[x.r.IntN(3)] // for one leg, five or ten
			x.config.MaxDormant *= x.r.IntN(2)
			pages := float64(len(x.cells[0]) * x.Cells)
			if x.faults = []float64{0, 3, 20}[x.r.IntN(3)] / pages; seed%2 == 0 {
				x.relay()
			} else {
				for kill := 30 / pages; ; kill *= 0.9 {
					b, err := x.run(kill)
					if testkit.Check(t, err); b != nil {
						break
					}
				}
			}
			x.check(t.Name())
			counted := x.db.Transcripts
			all.Loaded, all.Joined, all.WithFinds = all.Loaded+counted.Loaded, all.Joined+counted.Joined, all.WithFinds+counted.WithFinds
		})
	}
	// Few histories join a transcript or need a find, so a short run may have none.
	if t.Logf("%+v", all); testkit.Seeds(*seeds) >= 150 && (all.Joined == 0 || all.WithFinds == 0) {
		t.Error("too few transcripts were loaded")
	}
}

// A standby begins a new step where it loads, so a late stop just before that needs none of the renews that the leader's saved step hides.
func TestBug3841ALoadAfterATakeoverReadsNoCell(t *testing.T) {
	t.Parallel()
	text := "a 0 claim lease=30"
	for second := 10; second <= 130; second += 10 {
		text += fmt.Sprintf("; a %d renew lease=30", second)
	}
	x := newTrial(t, billingtest.Parse(text+"; a 55 hibernate at=135; a 200 reap", time.Minute), 3)
	for len(x.cells[0]) < len(x.Journals[0].Events) { // until each event has a page to itself
		x.land()
	}
	x.db.Transcripts = &memdb.Transcripts{Legs: 1}
	billThrough := func(f *follower, through time.Duration) {
		for f.Book().AsOf < billingtest.Start.Add(through) {
			x.readPage(f)
		}
	}
	leader := x.follow(x.db.Start(x.config))
	billThrough(leader, time.Minute)
	testkit.Check(t, leader.Save())
	standby := x.follow(x.db.StandBy(x.config))
	billThrough(leader, 2*time.Minute)
	testkit.Check(t, leader.Save())
	testkit.Check(t, standby.Follow())
	billThrough(standby, 2*time.Minute)
	testkit.Check(t, standby.TakeOver())
	billThrough(standby, 3*time.Minute)

	_, err := x.db.Start(x.config)
	testkit.Check(t, err)
}
