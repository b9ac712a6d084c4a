package billstream

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/bills"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

var (
	seeds     = flag.Uint64("seeds", 100, "how many seeds the test of failovers tries")
	firstSeed = flag.Uint64("first", 0, "the first seed of the test of failovers")
)

const worldTenants = 40 // more than fill one sheet

// world is a real SQLite database, whose made-up biller closes windows in random parts, and which is put back to
// random backups. A tenant's row depends only on its window, the cell's life and forgot.
type world struct {
	t         *testing.T
	rand      *rand.Rand
	dsn       string
	writer    writer
	stream    *Stream
	now       event.Time
	life      uint64
	forgot    bool // the biller has forgotten a sandbox of tenant 1, and lists that tenant's rows as unresolved
	reach     int  // how many windows any copy of the database has closed for some tenant
	backups   [][]byte
	followers [3]follower
	// mayDiverge says that the cell has had another life, or that the biller has forgotten a sandbox.
	mayDiverge bool
	seen       *coverage
	lastRead   map[*follower]reading
}

// reading is what the database had, when a follower last got a page, of the windows that the follower has come to.
type reading struct {
	end   event.Time
	rows  []string
	early bool // some of those windows were closed only for some tenants, so the stream cannot compare their rows
}

// coverage counts what the seeds have come upon.
type coverage struct{ repeats, behind, diverged atomic.Int64 }

func TestP7AFollowerEndsWithTheBillsWhateverFailsOver(t *testing.T) {
	testkit.Slow(t)
	var seen coverage
	t.Cleanup(func() {
		t.Logf("%d rows repeated, %d pages were behind, %d cursors diverged", seen.repeats.Load(), seen.behind.Load(), seen.diverged.Load())
		if testkit.Seeds(*seeds) >= 100 && min(seen.repeats.Load(), seen.behind.Load(), seen.diverged.Load()) == 0 {
			t.Error("the seeds missed a case")
		}
	})
	for n := range testkit.Seeds(*seeds) {
		seed := *firstSeed + n
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			w := &world{t: t, rand: rand.New(rand.NewPCG(seed, 1)), dsn: t.TempDir() + "/bills.db", now: hour(100), life: 1, seen: &seen}
			w.lastRead = map[*follower]reading{}
			w.writer = openWriter(t, w.dsn)
			w.stream = openStream(t, w.dsn)
			w.run(seed%2 == 1)
		})
	}
}

// run takes random steps, and then lets the database and the followers catch up. Without disasters, no cursor may diverge.
func (w *world) run(disasters bool) {
	w.closeWhole()
	w.backUp()
	steps := []func(){w.closeWhole, w.closeWhole, w.closePart, w.closePart, w.closePart, w.backUp, w.failOver, w.failOver}
	steps = append(steps, slices.Repeat([]func(){w.poll}, 8)...)
	if disasters {
		steps = append(steps, w.recoverCell)
	}
	if disasters && w.rand.IntN(2) == 0 {
		steps = append(steps, func() { w.forgot, w.mayDiverge = !w.forgot, true })
	}
	for range 80 {
		steps[w.rand.IntN(len(steps))]()
	}
	for w.writer.Closed().Whole < hour(w.reach) {
		w.closeWhole()
	}
	for i := range w.followers {
		f := &w.followers[i]
		for w.read(f, 0) {
		}
		testkit.Check(w.t, f.compare(w.t, w.writer.db))
		w.seen.repeats.Add(int64(f.repeats))
	}
}

func tenantName(n int) string { return fmt.Sprint("tenant-", n) }

// usageOf returns a tenant's row, if it has one. Every third window is empty in the cell's first life.
func (w *world) usageOf(window, tenant int) []usage {
	r := rand.New(rand.NewPCG(w.life, uint64(window*worldTenants+tenant)))
	u := usage{tenantName(tenant), r.IntN(3), 1 + r.Uint64N(1000)}
	if w.forgot && tenant == 1 {
		u.amount++
	}
	if window == 1 && tenant == 0 {
		u.lines = 1001
	} else if window%3 == 2 && w.life == 1 || r.IntN(5) == 0 {
		return nil
	}
	return []usage{u}
}

// nextWindow returns the number of a tenant's first open window.
func (w *world) nextWindow(tenant int) int {
	return int(max(w.writer.Closed().Tenants.Of(tenantName(tenant)), hour(0)).Sub(hour(0)) / time.Hour)
}

func (w *world) closeWhole() {
	w.close(int(max(w.writer.Closed().Whole, hour(0)).Sub(hour(0))/time.Hour), false)
}

func (w *world) closePart() {
	testkit.Check(w.t, w.writer.CloseByTenant(w.t.Context()))
	w.close(w.nextWindow(w.rand.IntN(worldTenants)), true)
}

// close commits a window for all the tenants that are at that window, or early for some. They come in a random
// order, so that another copy of the database deals them to other sheets.
func (w *world) close(n int, early bool) {
	var usages []usage
	progress := billing.Progress{Through: max(w.writer.Closed().Tenants.Through, hour(n+1)), Held: map[string]event.Time{}}
	share := w.rand.Float64()
	for _, tenant := range w.rand.Perm(worldTenants) {
		next := w.nextWindow(tenant)
		if next == n && (!early || w.rand.Float64() < 0.2+share) {
			usages = append(usages, w.usageOf(n, tenant)...)
			next++
		}
		progress.Held[tenantName(tenant)] = hour(next)
	}
	window := windowWith(n, w.life, usages...)
	if w.forgot && slices.ContainsFunc(usages, func(u usage) bool { return u.tenant == tenantName(1) }) {
		window.Unresolved = []billing.Unresolved{{For: hour(n), Reason: billing.Forgotten}}
	}
	if early {
		window.Closed = &progress
	}
	w.now, w.reach = w.now.Add(time.Second), max(w.reach, n+1)
	w.writer.commit(w.t, w.now, window)
}

// restart stops the biller, does something to its file, and starts the biller again.
func (w *world) restart(meanwhile func()) {
	testkit.Check(w.t, w.writer.db.Close())
	meanwhile()
	w.writer = openWriter(w.t, w.dsn)
}

func (w *world) backUp() {
	w.restart(func() { w.backups = append(w.backups, testkit.Must(os.ReadFile(w.dsn))) })
}

// failOver goes back to one of the last backups, which may be of a line of commits that was itself abandoned.
func (w *world) failOver() {
	backup := w.backups[len(w.backups)-1-w.rand.IntN(min(len(w.backups), 3))]
	if w.rand.IntN(2) == 0 {
		w.backUp()
	}
	w.restart(func() { testkit.Check(w.t, os.WriteFile(w.dsn, backup, 0o600)) })
}

func (w *world) recoverCell() {
	w.life, w.mayDiverge = w.life+1, true
	if w.rand.IntN(8) == 0 {
		w.restart(func() { testkit.Check(w.t, os.Remove(w.dsn)) })
	}
}

func (w *world) poll() {
	limits := []int{1, 5, 20, 50, 0}
	w.read(&w.followers[w.rand.IntN(len(w.followers))], limits[w.rand.IntN(len(limits))])
}

// read gives a follower one page, and reports whether there is more. A follower whose cursor has diverged begins again.
func (w *world) read(f *follower, limit int) bool {
	page, err := w.stream.Read(w.t.Context(), f.cursor, limit)
	if errors.Is(err, bills.ErrDiverged) && w.mayDiverge && f.cursor != "" {
		if last := w.lastRead[f]; !last.early && slices.Equal(last.rows, w.rowsBefore(last.end)) {
			w.t.Fatalf("a cursor has diverged, though the rows before %v are unchanged", last.end)
		}
		w.seen.diverged.Add(1)
		*f = follower{}
		return true
	}
	testkit.Check(w.t, err)
	if closed := w.writer.Closed().Whole; closed < f.through && !page.Behind {
		w.t.Fatalf("the database is at %v and the follower at %v, and the page is not marked as behind", closed, f.through)
	}
	if page.Behind {
		w.seen.behind.Add(1)
	}
	testkit.Check(w.t, f.take(page))
	if !page.Behind {
		end := f.through
		for _, row := range f.charged {
			end = max(end, row.End)
		}
		w.lastRead[f] = reading{end, w.rowsBefore(end), end > w.writer.Closed().Whole}
	}
	return page.More
}

func (w *world) rowsBefore(end event.Time) (rows []string) {
	for row, err := range w.writer.db.Rows(w.t.Context(), 0, max(end, hour(0))) {
		testkit.Check(w.t, err)
		rows = append(rows, fmt.Sprint(row.Start, row.Tenant, row.Events, row.Whole()))
	}
	return rows
}
