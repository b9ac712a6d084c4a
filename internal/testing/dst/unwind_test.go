package dst

import (
	"fmt"
	"testing"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/entry"
	"github.com/larchpoint/plimsoll/internal/store/intake"
	"github.com/larchpoint/plimsoll/internal/store/ledger"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func (h *history) apply(l *ledger.Ledger, index uint64) {
	var e entry.Entry
	if c := h.entries[index]; len(c.data) > 0 {
		if must(e.Parse(c.data)); e.Term == c.term {
			must(l.Apply(index, &e, window))
		}
	}
}

// unwound works out the state after an entry from the last one.
func (h *history) unwound(index uint64, last []byte) (state []byte, err error) {
	u, err := new(intake.Core).Unwind(h.id, index, last)
	for state == nil && err == nil {
		for i := index + 1; i <= h.last() && err == nil; i++ {
			if c := h.entries[i]; len(c.data) > 0 {
				err = u.Take(i, c.term, c.data)
			}
		}
		if err == nil {
			state, err = u.EndPass()
		}
	}
	return state, err
}

// checkStandsFor fails unless a recovery could start from got in the place of want.
func checkStandsFor(got, want *ledger.Ledger) error {
	if got.Watermark() != want.Watermark() || len(got.Minimum()) != len(want.Minimum()) || got.OpenWindows() != want.OpenWindows() {
		return fmt.Errorf("the watermark is %v with %d producers and %d windows, want %v, %d and %d",
			got.Watermark(), len(got.Minimum()), got.OpenWindows(), want.Watermark(), len(want.Minimum()), want.OpenWindows())
	}
	for p := range want.Snapshot().Producers(event.Producer{}, true) {
		q := got.Producer(p.Producer)
		if q == nil || q.State != p.State || q.Seq != p.Seq || q.Sum != p.Sum || q.Closed != p.Closed || q.Bound > p.Bound || q.Runs.Shared(p.Runs) < p.Seq {
			return fmt.Errorf("a producer is %+v, want %+v", q, p)
		}
	}
	return nil
}

// The logs of some seeds have forks, losses, retirements and grants. Each state on the way forward could be a survivor's.
func TestP1AStateThatIsWorkedOutBackwardsHasWhatHadLanded(t *testing.T) {
	testkit.Slow(t)
	for seed := range testkit.Seeds(*seeds / 100) {
		for _, grants := range []bool{false, true} {
			w := newWorld(*first+seed, nil)
			if grants {
				w.useGrants()
			}
			if failure := w.play().Failure; failure != nil {
				t.Fatal(failure)
			}
			h := w.check.current
			for h.earlier != nil {
				h = h.earlier
			}
			last, began := ledger.New(), uint64(0)
			for i := uint64(1); i <= h.last(); i++ {
				if h.apply(last, i); last.Life() == nil {
					began = i + 1
				}
			}
			for from := began; from <= h.last(); from += 1 + h.last()/5 {
				state, err := h.unwound(from, last.Checkpoint())
				if err != nil {
					t.Fatalf("seed %d, from entry %d of %d: %v", *first+seed, from, h.last(), err)
				}
				got, want := testkit.Must(ledger.Restore(state)), ledger.New()
				for i := uint64(1); i <= h.last(); i++ {
					if h.apply(want, i); i > from {
						h.apply(got, i)
					}
					if err := checkStandsFor(got, want); i >= from && err != nil {
						t.Fatalf("seed %d, from entry %d, at %d: %v", *first+seed, from, i, err)
					}
				}
			}
		}
	}
}
