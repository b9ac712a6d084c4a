package core_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/billing/billingtest"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// Release 0.3 may have charged an adopt of level 1, and a biller takes its own verdict for what was charged.
func TestBug935ADroppedCopyUndoesAResizeOnlyAtLevel1(t *testing.T) {
	const events = "a 0 claim size=1; b 2 adopt; b 2.25 reap; a 2.25 renew; a 2.75 renew size=8; b 3 adopt; a 3.25 reap; b 10 reap"
	for level2From, want := range map[event.Seq]int64{0: 11.75e6, 1: 60.75e6, 2: 11.75e6} {
		h := billingtest.Parse(events, time.Hour)
		h.Journals[1].Level2From = level2From
		x := newTrial(t, h, 1)
		x.finish()
		x.check(events)
		if got := x.db.Windows[0].Lines[0].Sized[0].Big().Int64(); got != want {
			t.Errorf("with level 2 from event %d of host b, %d is charged, want %d", level2From, got, want)
		}
		listed := slices.ContainsFunc(x.db.Windows[0].Unresolved, func(u billing.Unresolved) bool { return u.Reason == billing.UnknownSize })
		if wrongSize := level2From != 1; listed != wrongSize {
			t.Errorf("with level 2 from event %d of host b, the bill lists %v", level2From, x.db.Windows[0].Unresolved)
		}
	}
}

// aborts makes a history of one sandbox whose aborted moves, resizes, new lives and real moves follow each other within a second.
func aborts(seed uint64) billingtest.History {
	r := rand.New(rand.NewPCG(seed, 935))
	hosts := []string{"a", "b", "1/c"}
	var events []string
	say := func(host int, at float64, what string) {
		events = append(events, fmt.Sprint(hosts[host], " ", at, " ", what))
	}
	gap := func() float64 { return float64(r.IntN(4)) / 8 }
	host, now := 0, 0.0
	say(host, now, "claim lease=30 size=1")
	for now < 30 {
		other := (host + 1 + r.IntN(2)) % len(hosts)
		say(other, now, []string{"adopt", "adopt size=2"}[r.IntN(2)])
		if r.IntN(4) > 0 {
			say(other, now+gap(), "reap")
		} else { // the other host falls silent, and the name begins a new life
			for _, what := range []string{"adopt", "reap", "claim lease=30 size=4"} {
				now += gap()
				say(host, now, what)
			}
		}
		renew := fmt.Sprint("renew size=", 1+r.IntN(3))
		for range r.IntN(6) {
			now += gap()
			say(host, now, renew)
		}
		now += gap()
		next := (host + 1 + r.IntN(2)) % len(hosts)
		say(next, now, "adopt")
		say(host, now+gap(), "reap")
		host = next
		for range 1 + r.IntN(8) {
			now += 0.5 + gap()
			say(host, now, "renew")
		}
	}
	h := billingtest.Parse(strings.Join(events, ";"), 5*time.Second)
	h.End = billingtest.Start.Add(2 * time.Minute)
	for i := range h.Journals {
		h.Journals[i].Level2From = event.Seq(1 + r.IntN(2)*r.IntN(len(h.Journals[i].Events)))
	}
	return h
}

func TestP9AbortedMovesAreBilledAsTheNaiveRulesSay(t *testing.T) {
	testkit.Slow(t)
	compareWithNaive(t, map[string]func(uint64) billingtest.History{"aborts": func(seed uint64) billingtest.History {
		if seed%4 == 0 {
			return aborts(seed).WithSets(seed)
		}
		return aborts(seed)
	}})
}
