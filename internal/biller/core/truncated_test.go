package core_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/billing/billingtest"
	"github.com/larchpoint/plimsoll/internal/biller/core"
)

// billWithFrom bills some events. Retention has dropped all before second 0, and the database begins with the window at 60.
func billWithFrom(t *testing.T, events string) *trial {
	x := newTrial(t, billingtest.Parse(events, time.Minute), 1)
	x.oldest, x.config.From, x.config.MaxDormant = billingtest.Start, billingtest.Start.Add(time.Minute), 0
	x.finish()
	return x
}

// unresolvedWithFrom leaves out the counts of collectors' cuts, which TestP9ACollectorsCutsAreCountedInTheirWindow checks,
// and the entry that every such database has.
func unresolvedWithFrom(t *testing.T, events string) (got []billing.Unresolved) {
	for _, w := range billWithFrom(t, events).db.Windows {
		got = append(got, w.Unresolved...)
	}
	return slices.DeleteFunc(got, func(u billing.Unresolved) bool {
		return u.Reason == billing.Collected || u.Detail == billing.DroppedLeases
	})
}

func TestBug2039TheFirstWindowAfterRetentionSaysThatALongLeaseMayBeFree(t *testing.T) {
	var got []event.Time
	x := billWithFrom(t, "a 70 claim size=1; a 90 reap")
	for _, w := range x.db.Windows {
		if slices.Contains(w.Unresolved, billing.Unresolved{For: x.config.From, Reason: billing.BeforeHistory, Detail: billing.DroppedLeases}) {
			got = append(got, w.Start)
		}
	}
	if !slices.Equal(got, []event.Time{x.config.From}) {
		t.Errorf("the windows at %v say so", got)
	}
}

// Retention has dropped the claims. No event that is retained gives sizes, but a cell at level 2 allows them.
func TestBug2038ASandboxThatInheritsDroppedSizesIsUnresolved(t *testing.T) {
	for _, events := range []string{
		"a 70 wake size=1 memory_mib=1; a 90 reap",
		"a 70 wake size=1 memory_mib=1 lease=60 boot=A change=1; a 90 reap boot=A change=2",
	} {
		x := newTrial(t, billingtest.Parse(events, time.Minute), 1)
		x.oldest, x.oldestLevel, x.config.From = billingtest.Start, 2, billingtest.Start.Add(time.Minute)
		x.finish()
		if !slices.ContainsFunc(x.db.Windows, func(w *core.Window) bool {
			return slices.ContainsFunc(w.Unresolved, func(u billing.Unresolved) bool { return u.Reason == billing.UnknownSize })
		}) {
			t.Errorf("%s is not listed", events)
		}
	}
}

func TestP9ASandboxWhoseBeginningWasDroppedIsUnresolved(t *testing.T) {
	for events, want := range map[string]bool{
		"a 90 reap":      true,
		"a 90 hibernate": true,
		"a 30 heard boot=A change=1; a 90 reap boot=A change=2":                       true,
		"a 30 renew bytes=1; a 90 renew bytes=1":                                      true,
		"a 70 claim size=1; b 80 renew bytes=1; a 90 reap; b 95 renew bytes=1":        false,
		"a 90 heard boot=A change=1":                                                  false,
		"a 200 renew lease=30 size=1; a 210 reap":                                     true,
		"a 90 hibernate; a 100 wake size=1; a 110 reap":                               true,
		"b 90 adopt lease=30 size=1; b 100 reap":                                      true,
		"a 70 renew lease=300 size=1; a 100 reap":                                     true,
		"1/b 70 claim size=1; a 90 reap; 1/b 100 reap":                                true,
		"a 30 reap; b 90 reap":                                                        true,
		"a 30 reap; a 90 adopt lease=30 size=1; a 100 reap":                           true,
		"a 20 renew; a 30 reap; b 90 reap":                                            true,
		"a 30 renew lease=300 size=1 memory_mib=1; b 90 adopt; a 95 reap; b 200 reap": false,
		"a 30 renew size=1 memory_mib=1":                                              true, // its lease is a guess
		"a 30 reap":                                                                   false,
		"a 30 renew lease=300 size=1 memory_mib=1; a 90 reap":                         false,
		"a 70 claim size=1; a 90 reap; c 400 reap":                                    false,
		"a 70 wake size=1 memory_mib=1; a 90 reap":                                    false,
		"a 70 claim size=1; a 71 reap; b 400 adopt lease=9 size=1; b 401 reap":        false,
		"a 70.125 claim size=1; b 70 adopt size=1; b 90 reap":                         false,
	} {
		got := unresolvedWithFrom(t, events)
		listed := func(u billing.Unresolved) bool {
			return u.Reason == billing.BeforeHistory && u.Sandbox == "sb" && u.For == billingtest.Start.Add(time.Minute)
		}
		if slices.ContainsFunc(got, listed) != want || !want && len(got) > 0 {
			t.Errorf("%s: %+v are unresolved", events, got)
		}
	}
}

func TestP9EachWindowOfASandboxWhoseSizeWasDroppedIsUnresolved(t *testing.T) {
	for events, want := range map[string]int{
		"a 30 renew lease=300 size=2; a 200 reap":                                      3,
		"a 30 renew lease=300 memory_mib=2; a 90 reap":                                 1,
		"a 70 wake size=2; a 90 reap":                                                  1,
		"a 30 renew lease=300; a 80 reap; a 90 claim size=1; a 200 reap":               1,
		"1/b 20 claim size=1; 1/b 25 reap; a 30 renew lease=300; a 130 reap":           2,
		"a 30 renew lease=300 size=2 memory_mib=0; a 200 reap":                         0,
		"a 30 claim size=2; a 80 hibernate; 1/b 150 wake; 1/b 160 renew; 1/b 400 reap": 0,
	} {
		got := unresolvedWithFrom(t, events)
		if len(got) != want || slices.ContainsFunc(got, func(u billing.Unresolved) bool { return u.Reason != billing.UnknownSize }) {
			t.Errorf("%s: %+v are unresolved, want %d windows", events, got, want)
		}
	}
}

// Host b's last renew gives no terms, or those of its claim, which retention has dropped.
func TestP9AWakeAfterARacedMoveIsBilledAlikeWithoutTheClaim(t *testing.T) {
	for _, terms := range []string{"", "lease=300 size=8 memory_mib=512"} {
		events := "a 10 adopt lease=300 size=1 memory_mib=64; b 10.5 renew " + terms + "; b 10.75 reap; a 12 hibernate; a 70 wake; a 74 reap"
		whole := billingtest.Parse("b 0 claim lease=300 size=8 memory_mib=512; "+events, time.Minute)
		x := billWithFrom(t, events)
		w := x.db.Windows[slices.IndexFunc(x.db.Windows, func(w *core.Window) bool { return w.Start == x.config.From })]
		rows := billingtest.RowsOf(w.Lines, w.Start, w.End)
		if got, want := billingtest.Text(rows), billingtest.Text(whole.Close(w.Start).Rows); got != want || rows[0].MemoryMiBUS.Int64() != 4e6*64 {
			t.Errorf("%s: 4 s at 64 MiB are billed as\n%sand with the claim as\n%s", events, got, want)
		}
	}
}

// Retention has dropped host a's claim, with which each of these gives other bills. Those that are not listed give the same.
func TestP9AMoveFromAHostWhoseClaimWasDroppedIsUnresolved(t *testing.T) {
	const terms = " lease=300 size=1 memory_mib=1; "
	for events, listed := range map[string]bool{
		"1/d 10 adopt" + terms + "a 10.25 renew" + terms + "a 100 reap; 1/d 110 reap":              true,
		"b 10 adopt" + terms + "a 70 reap; c 100 adopt" + terms + "c 110 reap":                     true,
		"b 10 adopt" + terms + "a 20 reap; c 100 adopt" + terms + "c 110 reap":                     true,
		"b 10 adopt" + terms + "a 20 reap":                                                         true,
		"b 10 adopt" + terms + "a 10.5 renew" + terms + "a 20 reap; c 100 adopt; c 110 reap":       true,
		"b 10 adopt" + terms + "b 12 hibernate; b 70 wake; a 80 reap; c 100 adopt; c 110 reap":     true,
		"b 10 adopt" + terms + "a 20 reap; b 30 renew; c 100 adopt; c 110 reap":                    false,
		"b 10 adopt" + terms + "a 20 reap; c 30 adopt" + terms + "c 110 reap":                      false,
		"b 10 adopt lease=20 size=1 memory_mib=1; a 20 reap":                                       false,
		"b 10 adopt" + terms + "b 12 reap; b 70 claim" + terms + "c 80 reap":                       false,
		"1/d 10 adopt" + terms + "a 10.25 renew" + terms + "a 20 reap; 1/d 30 renew; 1/d 110 reap": false,
	} {
		got := unresolvedWithFrom(t, events)
		first := func(u billing.Unresolved) bool {
			return u.Reason == billing.BeforeHistory && u.For == billingtest.Start.Add(time.Minute)
		}
		if slices.ContainsFunc(got, first) != listed || !listed && len(got) > 0 {
			t.Errorf("%s: %+v are unresolved", events, got)
		}
	}
}

// Retention has dropped all that host a said before the move. With its claim of size 8, those that are listed give other bills.
func TestP9EachWindowOfAnOldHostWhoseTakeWasDroppedIsUnresolved(t *testing.T) {
	const moved = "b 10 adopt lease=300 size=1 memory_mib=1; "
	for events, want := range map[string]int{
		"a 10.5 renew lease=300 size=8 memory_mib=8; a 100 reap; b 200 reap":                                1,
		"a 10.5 renew; b 15 hibernate; a 100 reap":                                                          1,
		"a 10.5 renew; b 11 reap; a 20 renew lease=300; a 40 renew; a 200 reap":                             3,
		"b 11 reap; a 20 renew; a 30 hibernate; a 70 wake; a 80 renew; a 130 reap":                          2,
		"a 10.5 renew; a 11 reap; b 12 hibernate; a 70 wake; a 200 reap":                                    0,
		"a 10.5 renew; b 11 reap; a 30 hibernate; a 70 wake lease=300 size=8 memory_mib=8; a 200 hibernate": 0,
	} {
		windows := map[event.Time]bool{}
		for _, u := range unresolvedWithFrom(t, moved+events) {
			windows[u.For] = true
		}
		if len(windows) != want {
			t.Errorf("%s: %v are unresolved, want %d windows", events, windows, want)
		}
	}
}

// Retention has dropped host a's claim. Its reap has it charged, at its old size, from its raced renew to the wake.
func TestP9AnOldHostsReapThatAdjustsOnlyClosedWindowsIsUnresolved(t *testing.T) {
	const before, after = " lease=600 size=1 memory_mib=1; ", " lease=600 size=4 memory_mib=1; "
	events := "b 59.875 adopt" + after + "a 60.25 renew" + before + "b 130 hibernate; c 230 wake" + after + "a 290 reap; c 320 renew; c 330 reap"
	if len(unresolvedWithFrom(t, events)) == 0 {
		t.Error("the sleep is charged, and nothing is unresolved")
	}
}

// Retention has dropped an earlier life of the name on host a, with which a's reap only clears up, and cuts nothing.
func TestP9ACutOfANewLifeThatALaterEventBeliesIsUnresolved(t *testing.T) {
	const terms = " lease=300 size=1 memory_mib=1; "
	const cut = "b 70 claim" + terms + "a 80 reap; "
	for events, listed := range map[string]bool{
		cut + "c 90 adopt" + terms + "b 92 adopt" + terms + "c 94 reap; b 96 reap": true,
		cut + "c 200 adopt" + terms + "c 400 reap":                                 true,
		cut + "a 200 adopt" + terms + "a 400 reap":                                 true,
		cut + "1/d 200 adopt" + terms + "1/d 400 reap":                             true,
		cut + "b 200 claim" + terms + "b 400 reap":                                 true,
		cut + "b 500 renew; b 600 reap":                                            true,
		"b 70 claim size=1; a 80 reap; b 4000 reap":                                true,
		"b 10 claim" + terms + "a 20 reap; c 200 adopt" + terms + "c 210 reap":     true,
		"b 10 claim" + terms + "a 20 reap; c 30 adopt" + terms + "c 210 reap":      false,
		cut + "b 90 renew; c 200 adopt" + terms + "c 400 reap":                     false,
		cut + "b 200 reap":                         false,
		cut + "c 200 claim" + terms + "c 400 reap": false, // a is taken for a collector
	} {
		got := unresolvedWithFrom(t, events)
		once := len(got) == 1 && got[0].Reason == billing.BeforeHistory && got[0].For == billingtest.Start.Add(time.Minute)
		if listed && !once || !listed && len(got) > 0 {
			t.Errorf("%s: %+v are unresolved", events, got)
		}
	}
}

// Host b dies. With a's earlier life, which retention has dropped, the rules charge all of b's lease.
func TestP9ACutOfANewLifeWhoseHostThenDiesIsChargedOrUnresolved(t *testing.T) {
	const events = "b 70 claim lease=30 size=1 memory_mib=1; a 80 reap"
	whole := billingtest.Parse("a 0 claim; c 2 adopt; c 4 reap; "+events, time.Minute)
	x := billWithFrom(t, events)
	w := x.db.Windows[slices.IndexFunc(x.db.Windows, func(w *core.Window) bool { return w.Start == x.config.From })]
	got, want := billingtest.Text(billingtest.RowsOf(w.Lines, w.Start, w.End)), billingtest.Text(whole.Close(w.Start).Rows)
	if got != want && len(w.Unresolved) == 0 {
		t.Errorf("nothing is unresolved, and it is billed as\n%sand with the whole log as\n%s", got, want)
	}
}

// A window has one entry for each tenant, however many of its sandboxes a collector has cut.
func TestP9ACollectorsCutsAreCountedInTheirWindow(t *testing.T) {
	const terms = " lease=300 size=1 memory_mib=1; "
	for events, want := range map[string]string{
		"b 70 claim" + terms + "a 80 reap":                                    "1m0s cuts: 1; ",
		"b 70 claim" + terms + "a 80 reap; b 200 reap":                        "1m0s cuts: 1; ", // the window closed before b's reap
		"b 70 claim" + terms + "a 80 reap; c 90 claim" + terms + "d 100 reap": "1m0s cuts: 2; ",
		"b 70 claim" + terms + "a 80 reap; c 90 claim" + terms + "d 130 reap": "1m0s cuts: 1; 2m0s cuts: 1; ",
		"b 10 claim" + terms + "a 20 reap":                                    "1m0s cuts: 1; ",
		"b 10 claim lease=20 size=1 memory_mib=1; a 20 reap":                  "",
		"b 70 claim" + terms + "b 80 reap":                                    "",
		"b 70 claim" + terms + "a 80 reap; b 90 renew; b 95 reap":             "",
	} {
		got := ""
		for _, w := range billWithFrom(t, events).db.Windows {
			for _, u := range w.Unresolved {
				if u.Reason == billing.Collected && u.For == w.Start && u.Tenant == "acme" && u.Sandbox == "" {
					got += fmt.Sprint(w.Start.Sub(billingtest.Start), " ", u.Detail, "; ")
				}
			}
		}
		if got != want {
			t.Errorf("%s: got %q, want %q", events, got, want)
		}
	}
}

func TestP9ASandboxWhoseDimensionsMayHaveBeenDroppedIsUnresolved(t *testing.T) {
	const terms = " lease=300 size=2 memory_mib=1; "
	for _, restated := range []bool{false, true} {
		h := billingtest.Parse("a 20 claim"+terms+"a 30 renew"+terms+"a 90 reap", time.Minute)
		other, renew := &h.Journals[0].Events[0], &h.Journals[0].Events[1]
		other.Sandbox, other.Dimensions = "other", []event.Label{{Name: "region", Text: "eu"}}
		if restated {
			renew.Dimensions = []event.Label{}
		}
		x := newTrial(t, h, 1)
		x.oldest, x.config.From = billingtest.Start, billingtest.Start.Add(time.Minute)
		x.finish()
		listed := slices.ContainsFunc(x.db.Windows, func(w *core.Window) bool {
			return slices.ContainsFunc(w.Unresolved, func(u billing.Unresolved) bool { return u.Reason == billing.UnknownSize && u.Sandbox == "sb" })
		})
		if listed == restated {
			t.Errorf("its renew gives dimensions: %v; it is listed: %v", restated, listed)
		}
	}
}
