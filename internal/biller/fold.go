package biller

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/core"
	"github.com/larchpoint/plimsoll/reader"
)

// queuedPages is how many of a cell's pages may wait to be folded.
const queuedPages = 128

// folding is the stage that takes in pages, and hands on each slice that all cells have sealed.
type folding struct {
	*pass
	*core.Intake
	base  *core.Checkpoint // when the pass began; may be nil
	since event.Time       // where the checkpoint that it began from ends
	feeds []*feed
	lives []uint64 // by slot; 0 until the cell has given a page
	pacer pacer

	onYield   func(bool) // see yieldToClose
	announced bool       // the first window
	yielded   event.Time // the end of the last window that yieldToClose has seen

	sampled       event.Time // the lowest watermark, about a second ago
	sampledAt     time.Time
	sampledLatest event.Time // the highest time that had been shown by then
	handedAt      time.Time  // when a slice was last queued
	returnedAt    time.Time  // when a host's backlog was last seen
	drainedAt     time.Time  // when a fold last found few pages waiting
}

// feed is the pages that a cell's reader has queued.
type feed struct {
	pages  chan *reader.Page
	room   *semaphore.Weighted // by weight
	opened bool                // by the stream's first page
}

func (p *pass) newFolding(intake *core.Intake, base *core.Checkpoint, since event.Time) *folding {
	s := &folding{pass: p, Intake: intake, base: base, since: since, pacer: pacer{window: p.window}, lives: make([]uint64, len(p.pin.Cells))}
	s.drainedAt = time.Now()
	for range p.pin.Cells {
		s.feeds = append(s.feeds, &feed{room: semaphore.NewWeighted(p.queuedEvents()), pages: make(chan *reader.Page, queuedPages)})
	}
	return s
}

// read queues a cell's pages until it fails.
func (p *pass) read(ctx context.Context, i int, f *feed, since event.Time) error {
	select {
	case <-p.registrars[i].witnessed: // never, if the cell is dropped or awaited
	case <-ctx.Done():
		return ctx.Err()
	}
	return p.readSince(ctx, i, since, reader.StreamOptions{Follow: true, Deferred: true}, func(page *reader.Page) error {
		if err := p.registrars[i].awaitMayRead(ctx); err != nil {
			return err
		}
		p.tails[i].received()
		if err := p.losses[i].note(ctx, page.Notices); err != nil {
			return err
		}
		if err := f.room.Acquire(ctx, p.weight(page)); err != nil {
			return err
		}
		select {
		case f.pages <- page:
			signal(p.wake)
			return nil
		case <-ctx.Done():
			return ctx.Err()
		}
	})
}

func (s *folding) run(ctx context.Context) error {
	tick := time.NewTicker(stalledAfter / 2)
	defer tick.Stop()
	for ctx.Err() == nil {
		pages, backlogged, err := s.fold()
		if err != nil {
			return err
		}
		s.report()
		s.judgeLevel()
		if full := s.handOver(); full && backlogged {
			s.keepPace(ctx)
		}
		s.yieldToClose(ctx)
		if err := s.makeRoom(ctx); err != nil {
			return err
		}
		s.backlogged.Store(backlogged || s.Behind)
		s.openBytes.Store(s.Bytes())
		if pages == 0 {
			select {
			case <-ctx.Done():
			case <-s.wake:
			case <-s.freed:
			case <-tick.C:
			}
		}
	}
	return ctx.Err()
}

// fold takes in the pages that are waiting. It reports whether any cell has a backlog.
func (s *folding) fold() (count int, backlogged bool, err error) {
	pages, weights := make([][]*reader.Page, len(s.feeds)), make([]int64, len(s.feeds))
	low := s.Frontier()
	horizon := s.pacer.horizon(low, s.Fullness())
	for i, f := range s.feeds {
		if s.Reach(i) > horizon {
			continue
		}
		// It leaves half of the room, so that the next pages are read while these are folded and copied.
		for left := len(f.pages); left > 0 && weights[i] <= s.queuedEvents()/2; left-- {
			page := <-f.pages
			pages[i] = append(pages[i], page)
			weights[i] += s.weight(page)
		}
		if !f.opened && len(pages[i]) > 0 {
			f.opened = true
			s.advertiseOpening(i, pages[i][0])
		}
		if weights[i] > s.queuedEvents()/2 {
			backlogged = true
			if s.Reach(i) == low {
				s.pacer.excuse()
			}
		}
	}
	if slices.Max(weights) <= s.queuedEvents()/8 {
		s.drainedAt = time.Now()
	}
	s.LateEnough, s.AbridgeFrom = s.pace.enoughToCut(time.Now()), s.recorder.From()
	err = s.Take(pages)
	backlogged = s.returning(pages) || backlogged
	for i := range pages {
		count += len(pages[i])
	}
	if count > 0 {
		recycle := s.Recycler()
		s.copier.then(func() {
			recycle()
			s.release(pages, weights)
		})
	}
	return count, backlogged, err
}

// release lets go of each cell's pages, once they have been folded and copied.
func (s *folding) release(pages [][]*reader.Page, weights []int64) {
	for i, f := range s.feeds {
		f.room.Release(weights[i])
		if n := len(pages[i]); n > 0 {
			s.tails[i].folded(n, pages[i][n-1].Cursor)
		}
		for _, page := range pages[i] {
			s.lives[i] = page.Cursor.Life
			page.Release()
		}
	}
}

// returning reports whether some host's backlog is landing. A biller that keeps up with that has
// no pages waiting, but provisional rows would bill all of it twice.
func (s *folding) returning(pages [][]*reader.Page) bool {
	const largeBatch, old, lull = 4096, time.Minute, time.Second
	for _, page := range slices.Concat(pages...) {
		for _, batch := range page.Batches {
			if batch.Columns != nil && batch.Len() >= largeBatch && batch.Times[batch.Len()-1].Add(old) < s.Latest() {
				s.returnedAt = time.Now()
				return true
			}
		}
	}
	return time.Since(s.returnedAt) < lull
}

// advertiseOpening has a cell retain what the pass reads, and all that follows the base.
func (s *folding) advertiseOpening(i int, first *reader.Page) {
	cursor := first.Cursor
	if s.base != nil && s.base.Cursors[i].Life == cursor.Life && s.base.Cursors[i].Compare(cursor) < 0 && s.base.Through() < s.since {
		cursor = s.base.Cursors[i]
	}
	s.advertise(i, cursor)
}

// report tells of a rise of the lowest watermark.
func (s *folding) report() {
	low := s.Low()
	s.low.Store(int64(low))
	s.copier.then(func() { s.recorder.Reach(low, s.lives) })
	s.latest.Store(int64(s.Latest()))
	if watermark := s.LowWatermark(); watermark > s.watermark {
		if s.watermark = watermark; s.OnWatermark != nil {
			s.OnWatermark(watermark)
		}
	}
	if low > s.cutoff {
		if s.cutoff = low; s.OnCutoff != nil {
			s.OnCutoff(low)
		}
	}
	if s.ByTenant && s.OnFrontier != nil {
		s.OnFrontier(s.FinalThrough())
	}
}

// judgeLevel takes the biller to be level if the watermark is near the latest events, and does not race.
func (s *folding) judgeLevel() {
	const interval, near, racing = time.Second, time.Minute, 5
	elapsed, low := time.Since(s.sampledAt), s.Low()
	if elapsed < interval {
		return
	}
	s.level.Store(s.Latest() < low.Add(near) && s.sampled != event.Unset && low.Sub(s.sampled) < racing*elapsed)
	s.Behind = s.Bytes() >= largeBook && isBehind(s.Latest().Sub(s.sampledLatest), elapsed, time.Since(s.drainedAt))
	s.sampledLatest = s.Latest()
	s.sampled, s.sampledAt = low, time.Now()
}

// isBehind judges a biller that has read so far in some time, and whose pages have been queueing for so long. One with
// little CPU to spare gains too slowly for that to show. One that keeps up has pages queueing while it bills a long slice.
func isBehind(read, elapsed, queueing time.Duration) bool {
	const gaining, longestQueue = 125, 20 * time.Second // percent of the clock's speed
	return read > elapsed*gaining/100 || queueing > longestQueue
}

// handOver passes on the slices that all cells have sealed, and a part. It reports whether it stopped at a full queue.
func (s *folding) handOver() (full bool) {
	for {
		if full = len(s.jobs) >= queuedSlices; full {
			break
		}
		sealed := s.Next()
		if sealed == nil {
			break
		}
		s.copier.wait() // the transcript must have the slice's events
		end := sealed.End
		for _, t := range s.tails {
			t.skipTo(end)
		}
		s.sealedThrough.Store(int64(end))
		s.announceFirst(sealed)
		s.unclosed.Add(1)
		s.jobs <- job{sealed: sealed}
		s.queuedThrough.Store(int64(end.Window(s.window)))
		s.handedAt = time.Now()
	}
	if s.hasPart.Load() {
		return full
	}
	if part := s.NextPart(); part != nil {
		s.hasPart.Store(true)
		s.unclosed.Add(1)
		s.jobs <- job{part: part}
	}
	return full
}

// keepPace hands on the sealed slices that the queue had no room for, before more of a backlog is folded. Folding further ahead would only
// fill fresh memory, and then leave the closing stage to work alone, on too few cores. It does not wait for a stage that stands still.
func (s *folding) keepPace(ctx context.Context) {
	const patience = 250 * time.Millisecond
	for full := true; full && time.Since(s.handedAt) < patience; full = s.handOver() {
		select {
		case <-s.freed:
		case <-time.After(patience):
		case <-ctx.Done():
			return
		}
		s.pacer.excuse()
	}
}

// announceFirst tells which window a new database is to close first, so that a wait for it shows.
func (s *folding) announceFirst(sealed *core.Sealed) {
	if s.announced || s.OnFirstWindow == nil || event.Time(s.published.Load()) != event.Unset {
		return
	}
	s.announced = true
	start := max(sealed.Start.Window(s.window), core.Ceiling(s.From, s.window))
	s.OnFirstWindow(start, start.Add(s.window))
}

// makeRoom waits for sealed slices to be billed while memory is full, and spills if it still is.
func (s *folding) makeRoom(ctx context.Context) error {
	for s.unclosed.Load() > 0 && s.Fullness() >= 1 {
		select {
		case <-s.freed:
			s.pacer.excuse()
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	if s.Fullness() >= 1 {
		return s.Spill()
	}
	return nil
}

// stalledAfter is how long the lowest watermark stands still before the other cells are read on.
const stalledAfter = 2 * time.Second

// pacer keeps the cells in step. While the slowest is catching up, reading the others far ahead would
// only fill memory and then the scratch files. If it stalls, they are read, so that the windows close
// soon after the stall ends.
type pacer struct {
	window time.Duration
	low    event.Time // the lowest of the cells' watermarks
	lowAt  time.Time  // when that last rose, or was held up by the biller and not by its cell
}

func (p *pacer) excuse() { p.lowAt = time.Now() }

// horizon is the watermark past which a cell's pages wait.
func (p *pacer) horizon(low event.Time, fullness float64) event.Time {
	const lead, roomy = time.Minute, 0.5
	if low > p.low {
		p.low, p.lowAt = low, time.Now()
	}
	if fullness < roomy || time.Since(p.lowAt) > stalledAfter {
		return event.MaxTime
	}
	return p.low.Add(max(lead, p.window))
}
