package core_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/billing/billingtest"
	"github.com/larchpoint/plimsoll/internal/biller/billing/state"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func journeys(seed uint64) billingtest.History {
	h := billingtest.GenerateJourneys(seed)
	h.Window = 10 * time.Second
	return h
}

func TestP9BillsOfMuchReusedNamesAreThoseOfTheNaiveRules(t *testing.T) {
	testkit.Slow(t)
	compareWithNaive(t, map[string]func(uint64) billingtest.History{"journeys": journeys})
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

// A forgotten life in boot A would show that the time from 500 to 510 was watched.
func TestAChangeOfBootMayNeedAForgottenLife(t *testing.T) {
	x := newTrial(t, billingtest.Parse("a 500 claim lease=30 boot=C change=3; a 510 renew lease=30 boot=A; a 515 reap boot=A change=4", time.Hour), 0)
	x.started = func(b *billing.Book) {
		b.Store().Forgetting = state.Forgetting{Horizon: billingtest.Start, Done: billingtest.Start, Forgot: true}
	}
	x.finish()
	if listed := x.db.Windows[0].Unresolved; len(listed) != 1 || listed[0].Reason != billing.Forgotten {
		t.Errorf("%+v is unresolved", listed)
	}
}
