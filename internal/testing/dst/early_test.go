package dst

import (
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/larchpoint/plimsoll/event"
	book "github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/format/entry"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/store/ledger"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// TestP10Bills is TestP7AndP9 with hosts that go by grants, and a biller that closes by tenant. Its
// rows are held to the events of the whole windows, and to what really ran.
func TestP10Bills(t *testing.T) {
	var parts atomic.Int64
	t.Run("seeds", func(t *testing.T) {
		for seed := *first; seed < *first+(testkit.Seeds(*billedSeeds)+1)/2; seed++ {
			t.Run(fmt.Sprint(seed), func(t *testing.T) {
				t.Parallel()
				w := newWorld(seed, nil)
				if *story {
					w.story = os.Stdout
				}
				w.useGrants()
				w.billing = new(billing)
				if seed%2 == 0 {
					w.plan.addFault("majority destroyed")
				}
				if failure := w.play().Failure; failure != nil {
					t.Fatal(failure)
				}
				synctest.Test(t, func(t *testing.T) {
					b := &billerRun{t: t, world: w, db: filepath.Join(t.TempDir(), "bills.db"), parts: &parts}
					b.follow()
					b.checkBills(b.checkWindows())
				})
			})
		}
	})
	if t.Logf("%d commits of parts", parts.Load()); parts.Load() == 0 && testkit.Seeds(*billedSeeds) >= 10 {
		t.Error("nothing closed early")
	}
}

// closedPart is a commit of some tenants' rows in the windows from a time on.
type closedPart struct {
	book.Progress
	from event.Time
	life *history
}

func (b *billerRun) onClosedEarly(p book.Progress) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.parts.Add(1)
	b.early = append(b.early, closedPart{p, b.closed, b.cell.Load().life})
}

// billedEarlyIn returns the life in which a tenant's window was closed, or nil if that was with the whole window.
func (b *billerRun) billedEarlyIn(tenant string, at event.Time) *history {
	for _, part := range b.early {
		if part.from <= at && at < part.Of(tenant) {
			return part.life
		}
	}
	return nil
}

// replayedLedger follows a replay's entries as far as they have been revealed.
type replayedLedger struct {
	mu     sync.Mutex
	ledger *ledger.Ledger
	index  uint64
}

// Early says nothing beyond the --watermark that the life was later recovered with. The seed's operator
// gave that for the readers that it knew, and would have counted this one too.
func (r *replay) Early(start event.Time) *wire.Early {
	l := &r.ledger
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.ledger == nil {
		l.ledger = ledger.New()
	}
	for ; l.index < r.Applied(); l.index++ {
		var e entry.Entry
		next := r.life.entries[l.index+1]
		if len(next.data) == 0 {
			continue
		}
		if must(e.Parse(next.data)); e.Term == next.term {
			must(l.ledger.Apply(l.index+1, &e, window))
		}
	}
	for _, later := range r.life.check.lives {
		if later.earlier == r.life && l.ledger.Frontier(window) > later.id.Published {
			return nil
		}
	}
	return l.ledger.Early(l.index, start, window)()
}
