package core_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/billing/billingtest"
	"github.com/larchpoint/plimsoll/internal/biller/billing/state"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
	"github.com/larchpoint/plimsoll/reader"
)

func journeys(seed uint64) billingtest.History {
	h := billingtest.GenerateJourneys(seed)
	h.Window = 10 * time.Second
	return h
}

func collections(seed uint64) billingtest.History {
	h := billingtest.GenerateCollections(seed)
	h.Window = 20 * time.Second
	return h
}

func TestP9BillsOfMuchReusedNamesAreThoseOfTheNaiveRules(t *testing.T) {
	testkit.Slow(t)
	compareWithNaive(t, map[string]func(uint64) billingtest.History{"journeys": journeys, "collections": collections})
}

// Each story makes a name much reused, and then has an event that needs one of its ended lives.
func TestBug67EndedLivesAreReadForTheEventsThatNeedThem(t *testing.T) {
	testkit.Slow(t)
	collected := func(cell string, from, to int) (story string) {
		for at := from; at < to; at += 10 {
			story += fmt.Sprintf("%[1]sa %[2]d claim lease=5 size=1; %[1]sa %[3]d hibernate; %[1]sk %[4]d reap; ", cell, at, at+2, at+4)
		}
		return story
	}
	stories := map[string]string{
		"a stop within an old lease": collected("", 0, 300) + "z 300 claim lease=600 size=8; " + collected("", 310, 500) + "z 505 reap; ",
		"a sleeper that was not collected": "x 0 claim lease=5 size=1; y 2 adopt; x 3 reap; y 4 reap; " + collected("1/", 10, 300) +
			"a 300 claim lease=30 size=8; a 305 hibernate; x 307 reap; " + strings.ReplaceAll(collected("1/", 310, 500), "1/k", "1/a") +
			"1/b 500 claim lease=30 size=2; 1/b 505 hibernate; c 510 wake; c 515 reap; ",
	}
	for lives := 2; lives < 12; lives++ {
		end := 420 + 10*lives
		stories[fmt.Sprint("a late stop, after lives: ", lives)] = collected("", 0, 300) + "z 300 claim lease=100 size=8; " +
			collected("", 310, 320) + collected("", 420, end) + fmt.Sprintf("q 350 claim lease=5 at=%[1]d; q 352 reap at=%[1]d; z 390 reap at=%[1]d; ", end)
	}
	for name, story := range stories {
		h := billingtest.Parse(story+"other 560 reap", 10*time.Second)
		h.End = billingtest.Start.Add(10 * time.Minute)
		x := newTrial(t, h, 0)
		x.saveEachWindow()
		x.check(name)
	}
}

// forgetful bills a history with billers that forget, each after another time or never. Some take over as standbys.
// Each name has its own tenant, so that a listed name excuses no other.
func forgetful(t *testing.T, seed uint64, planted func(*billing.Book)) *trial {
	kinds := []func(uint64) billingtest.History{
		journeys, billingtest.Generate, billingtest.GenerateLives, journeys, billingtest.GenerateMoves, billingtest.GenerateReuses, billingtest.GenerateTracked,
	}
	h := kinds[seed%7](seed)
	if seed%2 == 0 {
		h = h.WithSets(seed)
	}
	for _, j := range h.Journals {
		for i := range j.Events {
			j.Events[i].Tenant += "/" + j.Events[i].Sandbox
		}
	}
	x := newTrial(t, h, seed)
	x.faults, x.config.History = 0.3, time.Duration(1+x.r.IntN(20))*time.Second
	x.config.MaxDormant *= x.r.IntN(2)
	x.started = func(b *billing.Book) {
		b.History = []time.Duration{0, b.History, b.History, b.History, 5 * b.History}[x.r.IntN(5)]
		planted(b)
	}
	if seed%3 == 0 {
		x.relay()
	} else {
		x.finish()
	}
	return x
}

// checkUnlisted wants the naive rules' rows for each tenant, until it is listed as forgotten. It counts the rows that it compares.
func (x *trial) checkUnlisted() (compared int, err error) {
	listed := map[string]bool{}
	isListed := func(r billing.Row) bool { return listed[r.Tenant] }
	for _, w := range x.db.Windows {
		for _, u := range w.Unresolved {
			listed[u.Tenant] = listed[u.Tenant] || u.Reason == billing.Forgotten
		}
		got := slices.DeleteFunc(billingtest.RowsOf(w.Lines, w.Start, w.End), isListed)
		want := slices.DeleteFunc(x.Close(w.Start).Rows, isListed)
		if billingtest.Text(got) != billingtest.Text(want) {
			return 0, fmt.Errorf("window %v\ngot\n%swant\n%s", w.Start, billingtest.Text(got), billingtest.Text(want))
		}
		compared += len(got)
	}
	return compared, nil
}

func TestP9WhatIsForgottenChangesNoBillInSilence(t *testing.T) {
	testkit.Slow(t)
	count, rows := testkit.Seeds(*seeds), 0
	for seed := range uint64(count) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			x := forgetful(t, seed, func(*billing.Book) {})
			compared, err := x.checkUnlisted()
			testkit.Check(t, err)
			if n := len(x.db.Checkpoints); n > 0 && x.db.Checkpoints[n-1].Forgetting.Forgot {
				rows += compared
			}
		})
	}
	if t.Logf("%d rows were compared, of billers that forgot", rows); rows < 10*count {
		t.Error("that is too few")
	}
}

func TestABillerThatLosesItsHorizonIsCaught(t *testing.T) {
	testkit.Slow(t)
	for seed := range uint64(300) {
		x := forgetful(t, seed, func(b *billing.Book) { b.Store().Forgetting = state.Forgetting{} })
		if _, err := x.checkUnlisted(); err != nil {
			return
		}
	}
	t.Error("no seed catches it")
}

// A forgotten life in boot A would show that the time from 500 to 510 was watched. Without it, that run is undated.
func TestAChangeOfBootMayNeedAForgottenLife(t *testing.T) {
	x := newTrial(t, billingtest.Parse("a 500 claim lease=30 boot=C change=3; a 510 renew lease=30 boot=A; a 515 reap boot=A change=4", time.Hour), 0)
	x.started = func(b *billing.Book) {
		b.Store().Forgetting = state.Forgetting{Horizon: billingtest.Start, Done: billingtest.Start, Forgot: true}
	}
	x.finish()
	if listed := x.db.Windows[0].Unresolved; len(listed) != 2 || listed[0].Reason != billing.Unwatched || listed[1].Reason != billing.Forgotten {
		t.Errorf("%+v is unresolved", listed)
	}
}

// Host x clears up its copy of the name's first life only while the second life sleeps. A biller that has forgotten the
// first life takes x for a collector, and forgets the sleeper too. The sleeper then wakes while a namesake sleeps in another cell.
func TestBug1160AWakeThatMayBeOfAForgottenSleeperIsListed(t *testing.T) {
	testkit.Slow(t)
	const (
		first  = "x 0 claim lease=5 size=1; y 2 adopt; y 4 reap; "
		second = "a 200 claim lease=30 size=8; a 205 hibernate; %s 210 reap; "
		third  = "1/b 400 claim lease=30 size=2; 1/b 405 hibernate; c 410 wake; c 415 reap"
	)
	for reaper, want := range map[string]int{"x": 1, "a": 0} {
		x := newTrial(t, billingtest.Parse(first+fmt.Sprintf(second, reaper)+third, 20*time.Second), 0)
		x.config.History, x.config.MaxDormant = 20*time.Second, 0
		x.saveEachWindow()
		_, err := x.checkUnlisted()
		testkit.Check(t, err)
		var listed []billing.Unresolved
		for _, w := range x.db.Windows {
			listed = append(listed, w.Unresolved...)
		}
		if len(listed) != want || !x.db.Windows[len(x.db.Windows)-1].Forgetful {
			t.Errorf("if %s reaps, %+v is unresolved", reaper, listed)
		}
	}
}

// saveEachWindow gives a biller all the events, and then seals one window at a time, with a checkpoint after each.
func (x *trial) saveEachWindow() {
	b := testkit.Must(x.db.Start(x.config))
	defer b.Discard()
	cells := x.unread(b)
	for slot, pages := range cells {
		for _, page := range pages {
			page.Watermark, page.Sealed = 0, nil
			testkit.Check(x.T, b.Read(slot, &page))
		}
	}
	for end := billingtest.Start.Add(x.Window); end <= x.End; end = end.Add(x.Window) {
		for slot, pages := range cells {
			seal := reader.Page{Cursor: pages[len(pages)-1].Cursor, Watermark: end}
			for _, page := range pages {
				seal.Sealed = append(seal.Sealed, page.Sealed...)
			}
			seal.Sealed = slices.DeleteFunc(seal.Sealed, func(m cell.Manifest) bool { return m.End != end })
			testkit.Check(x.T, b.Read(slot, &seal))
		}
		testkit.Check(x.T, b.Save())
	}
}

func TestBug2043ALifeThatAWakeGoesOnWithIsNotForgotten(t *testing.T) {
	h := billingtest.Parse("a 0 claim size=8; a 1 hibernate; a 2 reap; b 30 wake", 20*time.Second)
	h.End = billingtest.Start.Add(200 * time.Second)
	x := newTrial(t, h, 0)
	x.config.History, x.config.MaxDormant = 20*time.Second, 0
	x.saveEachWindow()
	b := testkit.Must(x.db.Start(x.config))
	defer b.Discard()
	stays := testkit.Must(billing.Explain(b.Book().Options, b.Book().State, "acme", h.End.Add(-h.Window), h.End))
	if len(stays) != 1 || stays[0].Sized[0] != (billing.Sum{8 * 20e6}) {
		t.Errorf("the stays are %+v", stays)
	}
}
