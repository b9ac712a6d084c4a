package biller

import (
	"context"
	"flag"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing/billingtest"
	"github.com/larchpoint/plimsoll/internal/store/flow"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/reader"
)

var (
	returningHosts = flag.Int("returning", 300, "hosts that return with six hours each in BenchmarkReturn")
	hostSandboxes  = flag.Int("per-host", 200, "sandboxes on each of those")
	returnRate     = flag.Int("host-rate", 150, "events a second on each of those")
	returnLead     = flag.Duration("lead", 15*time.Second, "how long before the end of an hour they return")
	returnFor      = flag.Duration("for", time.Hour, "how long after that end to stop, if the bills are not proven by then")
)

// BenchmarkReturn gives the slowest close under the cutoff while hosts return with six hours each, and the time until the bills are
// proven. The cell serves decoded batches as fast as its real pacing allows. With windows of an hour, it stops at the one close.
func BenchmarkReturn(b *testing.B) {
	for _, window := range []time.Duration{time.Hour, time.Minute, 10 * time.Second} {
		b.Run(window.String(), func(b *testing.B) {
			end := billingtest.Start.Add(7 * time.Hour)
			c := &returnCell{fakeCell: fakeCell{id: 'a', window: window, memory: witnessing()}, back: end.Add(-*returnLead), began: time.Now(), ready: make(chan struct{})}
			c.tether = flow.NewTether(clock.Now{})
			config := Config{DB: filepath.Join(b.TempDir(), "bills.db"), ScratchDir: b.TempDir(), AtCutoff: true}
			if testing.Verbose() {
				config.Log = slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelDebug}))
			}
			ctx, stop := context.WithCancel(b.Context())
			defer stop()
			var slowest time.Duration
			config.OnClosed = func(_, closed event.Time) {
				if closed == c.back.Window(window) {
					c.backAt = time.Now()
					close(c.ready)
				} else if closed > c.back {
					slowest = max(slowest, c.now().Sub(closed))
					b.Logf("closed after %v, with %d million events landed", c.now().Sub(closed), c.landed()/1e6)
				}
				if closed >= end.Add(*returnFor) || window == time.Hour && closed == end {
					stop()
				}
			}
			config.OnProven = func(through event.Time, _ int) {
				if through >= c.back {
					stop()
				}
			}
			if err := run(ctx, config, []source{c}); ctx.Err() == nil {
				b.Fatal(err)
			}
			b.ReportMetric(slowest.Seconds()*1e3, "close-ms")
			b.ReportMetric(float64(c.landed())/1e6/time.Since(c.backAt).Seconds(), "Mevents/s")
			b.ReportMetric(0, "ns/op")
		})
	}
}

// returnCell has hosts that were away for six hours, and one that never left.
type returnCell struct {
	fakeCell
	back          event.Time
	began, backAt time.Time
	ready         chan struct{} // closed once the windows before back are

	tethering sync.Mutex
	tether    flow.Tether
	events    int
	backlog   cell.PassedBacklog

	page        reader.Page // the last
	sealed, cut event.Time
	all, late   map[event.Time]event.Tally // by the windows of their times, and of when they were due
}

func (c *returnCell) now() event.Time { return c.back.Add(time.Since(c.backAt)) }

func (c *returnCell) landed() int {
	c.tethering.Lock()
	defer c.tethering.Unlock()
	return c.events
}

func (c *returnCell) Progress(_ context.Context, name string, cursor cell.Cursor, room int) (cell.PassedBacklog, error) {
	c.tethering.Lock()
	defer c.tethering.Unlock()
	now, backlog := clock.Now{Boot: time.Since(c.began)}, c.backlog
	backlog.Waits = backlog.Events > 0 && c.tether.Taut(now)
	backlog.Used = c.tether.Read(name, cursor.Index, room, now)
	return backlog, nil
}

// admits reports whether a host may land so many events next, as a turn. The hosts have landed their backlogs up to a time.
func (c *returnCell) admits(events int, from event.Time) bool {
	c.tethering.Lock()
	defer c.tethering.Unlock()
	now, left := clock.Now{Boot: time.Since(c.began)}, int(c.back.Sub(from).Seconds())**returnRate**returningHosts
	c.backlog = cell.PassedBacklog{Events: left, From: from, Turn: events, Cutoff: c.page.Cutoff}
	if c.tether.Taut(now) {
		return false
	}
	c.tether.Land(new(flow.Turn), flow.Remainder{Events: events}, events, c.page.Cursor.Index, now)
	c.events += events
	return true
}

func (c *returnCell) each(ctx context.Context, _ reader.StreamOptions, visit func(*reader.Page) error) error {
	const beat = 100 * time.Millisecond
	perBatch := min(1<<15, 1200**returnRate)
	left, span := c.back.Add(-6*time.Hour), time.Duration(perBatch)*time.Second/time.Duration(*returnRate)
	c.page = reader.Page{Cursor: cell.Cursor{Cell: c.id, Life: 1}, Level: cell.CutoffLevel}
	c.sealed, c.cut, c.all, c.late = left.Window(c.window), left.Window(c.window), map[event.Time]event.Tally{}, map[event.Time]event.Tally{}
	err := visit(new(c.page))
	if err == nil {
		err = visit(c.land(nil, left, c.back))
	}
	select {
	case <-c.ready:
	case <-ctx.Done():
	}
	for batches := 0; err == nil && ctx.Err() == nil; {
		round, host := batches / *returningHosts, batches%*returningHosts
		from, now := left.Add(time.Duration(round)*span), c.now()
		isBack := from.Add(span) > c.back
		switch {
		case isBack && now.Sub(c.page.Cutoff) >= beat:
			err = visit(c.land(nil, now, now))
		case now.Sub(c.page.Cutoff) >= beat:
			err = visit(c.land(nil, from, now))
		case !isBack && c.admits(perBatch, from):
			batch := backlogOf(host, round*perBatch, perBatch, left)
			batch.Cutoff, batches = c.page.Cutoff, batches+1
			err = visit(c.land([]reader.Batch{batch}, from, c.page.Cutoff))
		default:
			time.Sleep(time.Millisecond)
		}
	}
	return err
}

// land returns the next page.
func (c *returnCell) land(batches []reader.Batch, watermark, cutoff event.Time) *reader.Page {
	p := &c.page
	p.Batches, p.Watermark, p.Cutoff, p.Sealed, p.Cuts = batches, watermark, cutoff, nil, nil
	p.Cursor.Index++
	add := func(to map[event.Time]event.Tally, start event.Time, tally event.Tally) {
		tally.Add(to[start])
		to[start] = tally
	}
	for _, batch := range batches {
		for start, tally := range batch.Tallies(batch.DigestKey(), batch.FirstSeq, c.window) {
			if add(c.all, start, tally); start < c.cut {
				add(c.late, c.cut, tally)
			}
		}
	}
	for ; c.sealed.Add(c.window) <= watermark; c.sealed = c.sealed.Add(c.window) {
		p.Sealed = append(p.Sealed, cell.Manifest{Start: c.sealed, End: c.sealed.Add(c.window), Tally: c.all[c.sealed]})
	}
	for ; c.cut.Add(c.window) <= cutoff; c.cut = c.cut.Add(c.window) {
		end := c.cut.Add(c.window)
		p.Cuts = append(p.Cuts, cell.Cut{Start: c.cut, End: end, Tally: c.all[c.cut], Late: c.late[c.cut], CompleteThrough: min(watermark, end)})
	}
	return new(*p)
}

// backlogOf returns some of a host's events after the first so many. Its sandboxes take turns, and each lives for 17 minutes.
func backlogOf(host, after, count int, left event.Time) reader.Batch {
	const tenants = 5000
	slots := *hostSandboxes
	turns := max(17*60**returnRate/slots, 2)
	sizes := []event.Value{{Name: event.LeaseMS, Amount: int64(30_000 + 3000*slots / *returnRate)}, {Name: event.MemoryMiB, Amount: 512}, {Name: event.VCPUMilli, Amount: 1000}}
	c := &event.Columns{Times: make([]event.Time, count), Types: make([]event.Type, count), Refs: make([]uint16, count)}
	refs := make([]int, slots) // one more than an index of the shapes
	for i := range count {
		n := after + i
		slot, turn := n%slots, n/slots
		age := (turn + slot*turns/slots) % turns
		if refs[slot] == 0 || age == 0 {
			life := (turn + slot*turns/slots) / turns
			tenant := (host*7919 + slot*104729 + life*31) % tenants
			c.Shapes = append(c.Shapes, event.Shape{Tenant: "tenant-" + strconv.Itoa(tenant*tenant/tenants), Sandbox: fmt.Sprint("sb-", host, "-", slot, "-", life), Sizes: sizes})
			refs[slot] = len(c.Shapes)
		}
		c.Times[i], c.Types[i], c.Refs[i] = left+event.Time(n*1e6 / *returnRate), event.Renew, uint16(refs[slot]-1)
		if age == 0 || turn == 0 {
			c.Types[i] = event.Claim
		} else if age == turns-1 {
			c.Types[i] = event.Reap
		}
	}
	return reader.Batch{Producer: event.Producer{Host: "host-" + strconv.Itoa(host), Epoch: 1}, FirstSeq: event.Seq(after + 1), Columns: c}
}
