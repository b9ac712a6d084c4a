package core_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/internal/biller/billing/billingtest"
	"github.com/larchpoint/plimsoll/internal/biller/core/memdb"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
	"github.com/larchpoint/plimsoll/reader"
)

// follower is a biller, and the pages that it has yet to read.
type follower struct {
	*memdb.Biller
	left [][]reader.Page
}

func (x *trial) follow(b *memdb.Biller, err error) *follower {
	testkit.Check(x.T, err)
	x.Cleanup(b.Discard)
	return &follower{b, x.unread(b)}
}

func (f *follower) done() bool {
	return !slices.ContainsFunc(f.left, func(pages []reader.Page) bool { return len(pages) > 0 })
}

// readPage has a biller read the next page of some cell, if that has one.
func (x *trial) readPage(f *follower) {
	if slot := x.r.IntN(len(f.left)); len(f.left[slot]) > 0 {
		testkit.Check(x.T, f.Read(slot, &f.left[slot][0]))
		f.left[slot] = f.left[slot][1:]
	}
}

// relay bills the history with a standby that reads at its own pace, slices time in its own way, and takes over at random.
func (x *trial) relay() (last *memdb.Biller, takeovers int) {
	leader, pace := x.follow(x.db.Start(x.config)), 0
	var standby *follower
	for !leader.done() {
		x.readPage(leader)
		if x.r.Float64() < x.faults {
			testkit.Check(x.T, leader.Save())
		}
		if len(x.db.Checkpoints) == 0 {
			continue
		}
		if standby == nil {
			standby, pace = x.follow(x.db.StandBy(x.config)), 2+x.r.IntN(6)
		}
		for range x.r.IntN(pace) {
			x.readPage(standby)
		}
		switch choice := x.r.IntN(4 + len(x.cells[0])/4); {
		case choice == 0 && takeovers < 5: // a standby that is behind sets the reading back
			testkit.Check(x.T, standby.TakeOver())
			leader, standby, takeovers = standby, nil, takeovers+1
		case choice%2 == 0:
			testkit.Check(x.T, standby.Follow())
		}
	}
	return leader.Biller, takeovers
}

func TestP7AStandbyGoesOnFromABookThatItHasAdopted(t *testing.T) {
	t.Parallel()
	kinds := []func(uint64) billingtest.History{
		billingtest.Generate, billingtest.GenerateLives, billingtest.GenerateTracked, billingtest.GenerateReboots, billingtest.GenerateMoves,
	}
	count, adoptions := testkit.Seeds(*seeds), 0
	for seed := *firstSeed; seed < *firstSeed+uint64(count); seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			x := newTrial(t, kinds[seed%5](seed).AmongTenants(1+seed%7).WithSets(seed), seed)
			x.config.ByTenant, x.db.SavesAtClose = seed%11 == 0, true
			x.db.Adopts = func() bool {
				adoptions++
				return x.r.IntN(4) > 0
			}
			x.land()
			x.config.LongestSlice = x.Window / time.Duration(1+x.r.IntN(5))
			x.config.MaxDormant *= x.r.IntN(2)
			last, _ := x.relay()
			x.check(t.Name())
			x.checkExplained(t.Name(), last)
		})
	}
	if adoptions < count {
		t.Errorf("only %d chances to adopt in %d histories", adoptions, count)
	}
}

func TestP7AStandbyGoesOnFromItsOwnState(t *testing.T) {
	kinds := []func(uint64) billingtest.History{billingtest.Generate, billingtest.GenerateLives, billingtest.GenerateTracked}
	count, takeovers := testkit.Seeds(2**seeds), 0
	for seed := *firstSeed; seed < *firstSeed+uint64(count); seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			x := newTrial(t, kinds[seed%3](seed).AmongTenants(1+seed%7), seed)
			x.config.ByTenant = seed%2 == 0
			x.land()
			x.faults = []float64{0, 0.02, 0.3}[x.r.IntN(3)]
			x.config.LongestSlice = x.Window / time.Duration(1+x.r.IntN(5))
			x.config.MaxDormant *= x.r.IntN(2)
			last, took := x.relay()
			takeovers += took
			x.check(t.Name())
			x.checkExplained(t.Name(), last)
		})
	}
	if takeovers < count {
		t.Errorf("only %d takeovers in %d histories", takeovers, count)
	}
}
