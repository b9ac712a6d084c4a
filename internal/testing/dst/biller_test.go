package dst

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller"
	"github.com/larchpoint/plimsoll/internal/biller/billdb"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
	"github.com/larchpoint/plimsoll/internal/testing/truth"
	client "github.com/larchpoint/plimsoll/reader"
)

var billedSeeds = flag.Uint64("billed-seeds", 40, "how many seeds to run with a biller")

// TestP7AndP9 runs seeds in which daemons act out stories, and then the shipped biller on what each
// seed's reader was given, at the pace it was given, with restarts. A recovered cell shows the
// biller first the entries that it will lose.
func TestP7AndP9(t *testing.T) {
	testkit.Slow(t)
	for seed := *first; seed < *first+testkit.Seeds(*billedSeeds); seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w := newWorld(seed, nil)
			if *story {
				w.story = os.Stdout
			}
			w.billing = new(billing)
			if seed%2 == 0 {
				w.plan.addFault("majority destroyed")
			}
			if failure := w.play().Failure; failure != nil {
				t.Fatal(failure)
			}
			synctest.Test(t, func(t *testing.T) {
				b := &billerRun{t: t, world: w, db: filepath.Join(t.TempDir(), "bills.db")}
				b.follow()
				b.checkBills(b.checkWindows())
			})
		})
	}
}

// billerRun is one database, and the billers that use it in turn.
type billerRun struct {
	*world
	t       *testing.T
	db      string
	cell    atomic.Pointer[replay]
	replays []*replay // one for each life
	stop    func()
	parts   *atomic.Int64 // counts their commits; nil unless it closes by tenant
	// configure, if set, amends each biller's settings. With standby, two billers run at once.
	configure func(*biller.Config)
	standby   bool
	// excuse, if set, reports whether a refusal is a right one.
	excuse func(error) bool

	mu     sync.Mutex
	closed event.Time
	early  []closedPart
}

func (b *billerRun) start() { b.stop = b.run() }

// run starts one biller, and returns what stops it.
func (b *billerRun) run() (stop func()) {
	dial := func(context.Context, string) (net.Conn, error) { return b.cell.Load().dial() }
	cell := testkit.Must(client.Open(client.Options{Replicas: []string{replayAddr}, Dial: dial, Decoders: 1}))
	config := biller.Config{Cells: []*client.Client{cell}, DB: b.db, Memory: 64 << 20, OnClosed: b.onClosed}
	if b.parts != nil {
		config.ByTenant, config.OnClosedEarly = true, b.onClosedEarly
	}
	if b.configure != nil {
		b.configure(&config)
	}
	if *story {
		config.Log = slog.New(slog.NewTextHandler(os.Stdout, nil))
	}
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() {
		if err := biller.Run(ctx, config); err != nil && (b.excuse == nil || !b.excuse(err)) {
			b.t.Errorf("the biller stopped: %v", err)
		}
	})
	return func() {
		cancel()
		running.Wait()
		_ = cell.Close()
	}
}

func (b *billerRun) onClosed(start, end event.Time) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if start < b.closed {
		b.t.Errorf("P7: the window at %s is closed after all up to %s", show(start), show(b.closed))
	}
	b.closed = end
}

// follow reveals the log to the biller as it was revealed to the reader.
func (b *billerRun) follow() {
	if len(b.billing.sightings) == 0 { // endStories adds one
		h := b.check.current // the cell was left ahead of the time first, so the biller gets its whole log at once
		b.saw(cell.Cursor{Life: h.id.Life, Index: h.last() + 1})
	}
	began := time.Now()
	var stopStandby func()
	for _, s := range b.billing.sightings {
		time.Sleep(s.at - time.Since(began))
		if serving := b.cell.Load(); serving != nil && serving.life.id.Life == s.Life {
			serving.applied.Store(max(serving.Applied(), s.Index-1))
		} else {
			b.changeLife(s)
		}
		if b.stop == nil {
			b.start()
		} else if b.oneIn(15) {
			time.Sleep(b.upTo(100 * ms))
			b.stop()
			b.stop, stopStandby = stopStandby, nil
		} else if b.standby && stopStandby == nil {
			stopStandby = b.run()
		}
	}
	if b.stop == nil {
		b.start()
	}
	time.Sleep(patience)
	b.stop()
	if stopStandby != nil {
		stopStandby()
	}
	b.cell.Load().stop()
}

func (b *billerRun) changeLife(s sighting) {
	life := b.check.lives[s.Life]
	if slices.ContainsFunc(b.replays, func(r *replay) bool { return r.life == life }) {
		return // a replica of the earlier life answered late
	}
	next := serveReplay(life, max(s.Index-1, min(life.shared, life.last())))
	b.replays = append(b.replays, next)
	if earlier := b.cell.Swap(next); earlier != nil {
		earlier.stop()
	}
}

// checkWindows returns the events of the closed windows, by sandbox. Each window must be as one of
// the cell's lives had sealed it.
func (b *billerRun) checkWindows() (histories map[string][]truth.Landed, until event.Time) {
	db := testkit.Must(billdb.OpenExisting(b.t.Context(), b.db))
	defer db.Close()
	billedIn := map[event.Time]*history{}
	for w, err := range db.Windows(b.t.Context(), event.Unset, event.Unset) {
		testkit.Check(b.t, err)
		for _, r := range b.replays {
			if w.End <= r.watermark() && w.Tally == r.life.windows[w.Start].Tally {
				billedIn[w.Start] = r.life
			}
		}
		if billedIn[w.Start] == nil || until != event.Unset && w.Start != until {
			b.t.Fatalf("P7: the window at %s, which follows %s, was closed with %+v", show(w.Start), show(until), w.Tally)
		}
		until = w.End
	}
	if sealed := b.check.current.watermark.Window(window); until != sealed && len(b.check.current.landed) > 0 {
		b.t.Fatalf("the biller has closed up to %s, and the cell has sealed up to %s", show(until), show(sealed))
	}
	b.checkNames(db, billedIn)
	histories = map[string][]truth.Landed{}
	billed := map[*fact]bool{}
	for _, r := range b.replays {
		for f, at := range r.life.landed {
			if in := cmp.Or(b.billedEarlyIn(f.event.Tenant, at.time), billedIn[at.time.Window(window)]); in == r.life {
				if billed[f] {
					b.t.Errorf("P7: %v is billed in two lives", f)
				}
				billed[f] = true
				histories[f.event.Sandbox] = append(histories[f.event.Sandbox], b.asLanded(f, at))
			} else if in == nil && at.time < until {
				b.t.Fatalf("P7: %v is in no closed window", f)
			}
		}
	}
	return histories, until
}

// asLanded also checks that only a fault of a clock takes a story's event from the time that its daemon gave.
// Under every fault, the event keeps that time as its first.
func (b *billerRun) asLanded(f *fact, at place) truth.Landed {
	e := f.event
	if strings.HasPrefix(e.Sandbox, "story-") && at.billed() != e.Time && !f.host.badClock && !b.cellClockWrong && !b.check.keptInOrder(f, at) {
		b.t.Errorf("P9: %v was dated %s, and is billed at %s", f, show(e.Time), show(at.billed()))
	}
	first := at.first
	if strings.HasPrefix(e.Sandbox, "story-") && first != e.Time {
		b.t.Errorf("P9: %v was dated %s, and lands with the first time %s", f, show(e.Time), show(first))
	}
	e.Time, e.ReportedTime, e.ClockFault, e.Down = at.time, at.reported, at.clockFault, at.down
	e.Labels = []event.Label{{Name: event.FirstTimeLabel, Text: first.String()}}
	return truth.NewLanded(0, at.Producer, at.seq, &e)
}

// closedFor is the end of a tenant's rows, which may have closed ahead of the whole windows.
func (b *billerRun) closedFor(tenant string, whole event.Time) event.Time {
	for _, part := range b.early {
		whole = max(whole, part.Of(tenant))
	}
	return whole
}

func (b *billerRun) checkBills(histories map[string][]truth.Landed, until event.Time) {
	var owed, billed truth.Account
	var events uint64
	for _, history := range histories {
		events += uint64(len(history))
	}
	for _, s := range b.billing.stories {
		if err := s.Charge(&owed, histories[s.Sandbox], b.closedFor(s.Tenant, until), truth.MaxSkew); err != nil {
			b.t.Errorf("P9: %v", err)
		}
		delete(histories, s.Sandbox)
	}
	for _, history := range histories {
		owed.ChargeByRules(history[0].Tenant, truth.ByRules(history, b.closedFor(history[0].Tenant, until)))
	}
	db := testkit.Must(billdb.OpenExisting(b.t.Context(), b.db))
	defer db.Close()
	for row, err := range db.Rows(b.t.Context(), event.Unset, event.Unset) {
		testkit.Check(b.t, err)
		u := truth.Usage{RunningUS: row.RunningUS.Int64(), VCPUMilliUS: row.VCPUMilliUS.Int64(), MemoryMiBUS: row.MemoryMiBUS.Int64()}
		for name, amount := range row.Values {
			u.AddValue(name, amount.Int64())
		}
		billed.Charge(row.Tenant, u)
		events -= row.Events
	}
	if events != 0 {
		b.t.Errorf("P7: the rows count %d fewer events than their windows have", int64(events))
	}
	for _, difference := range truth.Differences(&owed, &billed) {
		b.t.Errorf("P9: %s", difference)
	}
	b.t.Logf("%d stories, %d lives", len(b.billing.stories), len(b.replays))
}
