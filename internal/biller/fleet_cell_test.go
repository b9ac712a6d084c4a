package biller

import (
	"context"
	"errors"
	"runtime"
	"slices"
	"strconv"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/spread"
	"github.com/larchpoint/plimsoll/internal/format/block"
	"github.com/larchpoint/plimsoll/internal/format/generation"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/testing/sim/traffic"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
	"github.com/larchpoint/plimsoll/reader"
)

const fleetBeat = 250 * time.Millisecond // of each host's batches

// hostsPerPage gives a page as many events, whatever the size of a host.
func hostsPerPage() int { return 100_000 / *sandboxesPerHost }

// fleetClock gives a benchmark's events their pace.
type fleetClock struct {
	from, liveFrom, until event.Time    // the events before liveFrom come as fast as they are read
	warmed                chan struct{} // closed once the biller has billed those
	liveAt                time.Time     // when that was
}

func (f *fleetClock) due(t event.Time) time.Time { return f.liveAt.Add(t.Sub(f.liveFrom)) }

// fleetCell serves the simulator's traffic as real blocks, which it keeps outside the heap. The index of a cursor counts pages.
type fleetCell struct {
	fakeCell
	*fleetClock
	firstHost, pagesPerBeat int
	tracked                 bool
	stored                  []storedPage
	tables                  []atomic.Pointer[generation.Table] // by host, as far as any stream has read

	// If heldTenants is set, a host with those tenants is absent from absentFrom to absentUntil.
	heldTenants             map[string]event.Time
	absentFrom, absentUntil event.Time
	// If isDown is set, the whole cell is. Its hosts then send those events as ordinary blocks, one page's hosts after another's.
	isDown bool
	killAt event.Time // if set, the stream fails there once, which ends the biller with no last checkpoint
}

type storedPage struct {
	blocks []byte
	ends   []int32
	tally  event.Tally
}

var errKilled = errors.New("killed")

// generate makes all the cell's pages, with so many events in each batch. It returns a function that frees them.
func (c *fleetCell) generate(model *traffic.Model, events int) (free func()) {
	const mostPerEvent = 128
	beats := int(c.until.Sub(c.from) / fleetBeat)
	c.stored = make([]storedPage, beats*c.pagesPerBeat)
	c.tables = make([]atomic.Pointer[generation.Table], c.pagesPerBeat*hostsPerPage())
	room := testkit.Must(syscall.Mmap(-1, 0, len(c.stored)*hostsPerPage()*events*mostPerEvent,
		syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_ANON|syscall.MAP_PRIVATE|syscall.MAP_NORESERVE))
	var used atomic.Int64
	_ = spread.Tasks(runtime.GOMAXPROCS(0), c.pagesPerBeat, func(_, group int) error {
		hosts := make([]*traffic.Host, hostsPerPage())
		for i := range hosts {
			hosts[i] = model.Host(c.firstHost+group*hostsPerPage()+i, 0)
		}
		var builder event.Builder
		var blocks []byte
		encoders := make([]generation.Encoder, len(hosts))
		for index := group; index < len(c.stored); index += c.pagesPerBeat {
			page := &c.stored[index]
			blocks = blocks[:0]
			for i, host := range hosts {
				c.fill(&builder, host, c.timeOf(index), fleetBeat, events)
				producer, first := c.placeOf(index, i, events)
				for _, tally := range builder.Tallies(producer.DigestKey(), first, c.window) {
					page.tally.Add(tally)
				}
				if *fleetOrdinary || c.wasDown(index) {
					blocks = block.Append(blocks, &builder.Columns)
				} else {
					blocks = testkit.Must(encoders[i].Append(blocks, first, &builder.Columns))
				}
				page.ends = append(page.ends, int32(len(blocks)))
			}
			end := used.Add(int64(len(blocks)))
			page.blocks = room[end-int64(len(blocks)) : end]
			copy(page.blocks, blocks)
		}
		return nil
	})
	return func() { _ = syscall.Munmap(room) }
}

func (c *fleetCell) fill(builder *event.Builder, host *traffic.Host, start event.Time, span time.Duration, events int) {
	builder.Reset()
	var e event.Event
	for n := range events {
		now := start.Add(span * time.Duration(n) / time.Duration(events))
		host.Next(now, &e)
		if e.Time = now; c.tracked && e.Type != event.Usage {
			track(&e)
		}
		builder.Add(&e)
	}
}

// timeOf returns when the beat of a page begins.
func (c *fleetCell) timeOf(index int) event.Time {
	return c.from.Add(time.Duration(index/c.pagesPerBeat) * fleetBeat)
}

// wasDown reports whether the cell was down during the beat of a page.
func (c *fleetCell) wasDown(index int) bool {
	return c.isDown && c.absentFrom <= c.timeOf(index) && c.timeOf(index) < c.absentUntil
}

// landedAt returns the place in stored of the page that the stream has at an index.
func (c *fleetCell) landedAt(index int) int {
	if !c.wasDown(index) {
		return index
	}
	first, beats := int(c.absentFrom.Sub(c.from)/fleetBeat)*c.pagesPerBeat, int(c.absentUntil.Sub(c.absentFrom)/fleetBeat)
	return first + (index-first)%beats*c.pagesPerBeat + (index-first)/beats
}

// placeOf returns whose the ith batch of a page is, and its first seq.
func (c *fleetCell) placeOf(index, i, events int) (event.Producer, event.Seq) {
	host := c.firstHost + index%c.pagesPerBeat*hostsPerPage() + i
	return event.Producer{Host: "host-" + strconv.Itoa(host), Epoch: 1}, event.Seq(1 + index/c.pagesPerBeat*events)
}

func (c *fleetCell) each(ctx context.Context, options reader.StreamOptions, visit func(*reader.Page) error) error {
	index := int(options.From.Index)
	opening := reader.Page{Cursor: cell.Cursor{Cell: c.id, Life: 1, Index: uint64(index)}}
	if index > 0 {
		opening.Watermark = c.watermarkAfter(index - 1)
	}
	err := visit(&opening)
	for ; err == nil && index < len(c.stored); index++ {
		c.await(ctx, index)
		if c.timeOf(index) == c.killAt {
			c.killAt = event.Unset
			return errKilled
		}
		err = visit(c.page(index))
	}
	if err != nil {
		return err
	}
	<-ctx.Done()
	return ctx.Err()
}

// await returns once a page is due.
func (c *fleetCell) await(ctx context.Context, index int) {
	due := c.timeOf(index).Add(fleetBeat * time.Duration(index%c.pagesPerBeat+1) / time.Duration(c.pagesPerBeat))
	if c.wasDown(index) {
		due = c.absentUntil
	}
	if due > c.liveFrom {
		<-c.warmed
		clock.Sleep(ctx, time.Until(c.due(due)))
	}
}

func (c *fleetCell) watermarkAfter(index int) event.Time {
	if reached := c.timeOf(index + 1); reached <= c.absentFrom || reached >= c.absentUntil {
		return reached
	}
	return c.absentFrom
}

// tableFor follows the definitions of a page's batch, as a stream does. Each host has one generation.
func (c *fleetCell) tableFor(index, batch int, data []byte) *generation.Table {
	if !generation.Is(data) {
		return nil
	}
	latest := &c.tables[index%c.pagesPerBeat*hostsPerPage()+batch]
	before := latest.Load()
	if before.Reads(data) {
		return before
	}
	table := testkit.Must(before.After(data))
	latest.CompareAndSwap(before, table)
	return table
}

func (c *fleetCell) page(index int) *reader.Page {
	page := &reader.Page{Cursor: cell.Cursor{Cell: c.id, Life: 1, Index: uint64(index + 1)}, Watermark: c.watermarkAfter(index), Level: 2}
	at := c.landedAt(index)
	stored, start := &c.stored[at], int32(0)
	received, events := slices.Clone(stored.blocks), int(stored.tally.Events)/hostsPerPage()
	page.Batches = make([]reader.Batch, 0, len(stored.ends))
	for i, end := range stored.ends {
		batch := reader.Batch{Encoded: reader.Encoded{Block: received[start:end], Events: events, Table: c.tableFor(at, i, received[start:end])}}
		batch.Producer, batch.FirstSeq = c.placeOf(at, i, events)
		page.Batches, start = append(page.Batches, batch), end
	}
	open := c.watermarkAfter(index - 1).Window(c.window)
	for ; open.Add(c.window) <= page.Watermark; open = open.Add(c.window) {
		page.Sealed = append(page.Sealed, cell.Manifest{Start: open, End: open.Add(c.window), Sealed: true, Tally: c.tally(open, open.Add(c.window))})
	}
	if reached := c.timeOf(index + 1); !c.isDown && reached > page.Watermark && reached > c.timeOf(index) && reached == reached.Window(c.window) {
		page.Early = &cell.Early{Frontier: reached, HeldTenants: c.heldTenants, Tally: c.tally(open, reached)}
	}
	return page
}

func (c *fleetCell) tally(from, to event.Time) (sum event.Tally) {
	for index := range c.stored {
		if at := c.timeOf(index); from <= at && at < to {
			sum.Add(c.stored[index].tally)
		}
	}
	return sum
}
