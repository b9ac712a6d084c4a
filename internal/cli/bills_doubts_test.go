package cli

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billdb"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/core"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// doubtfulHours returns windows with losses, drops and unresolved entries. The last are closed only for tenant a.
func doubtfulHours(r *rand.Rand, hours int) (windows []*core.Window) {
	whole := 1 + r.IntN(hours)
	for n := range hours {
		w := hourWith(n, "a")
		if n >= whole {
			w.Closed = &billing.Progress{Through: w.End, Held: map[string]event.Time{"b": hourOf(whole)}}
		}
		if r.IntN(3) == 0 {
			w.Losses = []core.Loss{{Cell: "c", Loss: cell.Loss{From: w.Start}}}
		}
		if r.IntN(3) == 0 {
			w.Drops = []core.Drop{{Cell: fmt.Sprint(n)}}
		}
		for range r.IntN(3) {
			reason := []billing.Reason{billing.NotRetained, billing.BeforeHistory, billing.Resealed}[r.IntN(3)]
			w.Unresolved = append(w.Unresolved, billing.Unresolved{For: hourOf(r.IntN(n + 1)), Reason: reason, Tenant: []string{"", "a", "c"}[r.IntN(3)]})
		}
		windows = append(windows, w)
	}
	return windows
}

// doubtsOf counts the losses, drops and unresolved entries that bear on tenant a's windows in a range.
func doubtsOf(windows []*core.Window, from, to int) (counts [3]int) {
	for _, w := range windows[from:to] {
		counts[0], counts[1] = counts[0]+len(w.Losses), counts[1]+len(w.Drops)
	}
	for _, recorder := range windows {
		for _, u := range recorder.Unresolved {
			bearsOn := func(w *core.Window) bool {
				return w == recorder || w.Start == u.For || u.Reason != billing.Resealed && u.For < w.Start && w.Start < recorder.Start
			}
			if u.Tenant != "c" && slices.ContainsFunc(windows[from:to], bearsOn) {
				counts[2]++
			}
		}
	}
	return counts
}

// The notes of an invoice, `bills --unresolved`, and the Doubts that `/v1/usage` gives.
func TestEveryInterfaceNamesTheSameDoubtsForARange(t *testing.T) {
	t.Parallel()
	testkit.Slow(t)
	const hours = 5
	for seed := range uint64(6) {
		windows := doubtfulHours(rand.New(rand.NewPCG(seed, 1)), hours)
		path, commit := hourlyDB(t)
		commit(windows...)
		db := testkit.Must(billdb.OpenExisting(t.Context(), path))
		for to := 1; to <= hours; to++ {
			for from := range to {
				want, flags := doubtsOf(windows, from, to), "--tenant a"+hoursFlags(from, to)
				doubts := testkit.Must(db.Doubts(t.Context(), "a", hourOf(from), hourOf(to)))
				listed := strings.Count(printBills(t, 0, strings.Fields("--unresolved --json --db "+path+" "+flags)...), "\n")
				agrees := want == [3]int{len(doubts.Losses), len(doubts.Drops), int(doubts.Unresolved)} && listed == want[2]
				_, said := billsSays(t, path, flags)
				for i, note := range []string{"a loss is declared in %d ", "silent hosts, %d in all", "entries, %d in all"} {
					agrees = agrees && strings.Contains(said, fmt.Sprintf(note, max(want[i], 1))) == (want[i] > 0)
				}
				if !agrees {
					t.Errorf("seed %d, hours %d to %d: want %v, and got %+v, %d entries and %q", seed, from, to, want, doubts, listed, said)
				}
			}
		}
		testkit.Check(t, db.Close())
	}
}

func TestBug3880APassedHostThatWasLostIsNotSaidToHaveBeenBilled(t *testing.T) {
	t.Parallel()
	away := event.Producer{Host: "away", Epoch: 1}
	for name, c := range map[string]struct {
		loss   core.Loss
		billed bool
	}{
		"its cell":     {core.Loss{Cell: "c"}, false},
		"its disk":     {core.Loss{Cell: "c", Loss: cell.Loss{Producer: away}}, false},
		"another cell": {core.Loss{Cell: "d"}, true},
		"another host": {core.Loss{Cell: "c", Loss: cell.Loss{Producer: event.Producer{Host: "other", Epoch: 1}}}, true},
	} {
		path, commit := hourlyDB(t)
		passing, proving := hourWith(0, "a"), hourWith(1, "a")
		passing.CompleteThrough, passing.Passed = hourOf(0), []core.Passed{{Cell: "c", Passed: cell.Passed{Producer: away, Bound: hourOf(0)}}}
		c.loss.From, c.loss.To = hourOf(0), hourOf(2)
		proving.Losses = []core.Loss{c.loss}
		commit(passing, proving)
		_, said := billsSays(t, path, hoursFlags(0, 1))
		if strings.Contains(said, "has since been billed") != c.billed || strings.Contains(said, "not all of those came back") == c.billed {
			t.Errorf("with %s lost, it says %q", name, said)
		}
	}
}
