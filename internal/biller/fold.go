package biller

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/reader"
)

// queuedPages is how many of a cell's pages may wait to be folded.
const queuedPages = 64

// folding is the stage that takes in pages, and hands on each window that all cells have sealed.
type folding struct {
	*pass
	*billing.Folder
	feeds []*feed
	fresh bool       // whether the database has no window yet
	low   event.Time // the lowest of the cells' watermarks
	lowAt time.Time  // when that last rose, or was held up by the biller and not by its cell
	next  event.Time // the start of the next window to seal; Unset until a new database's is known
	first event.Time // the lowest watermark or manifest seen
	now   event.Time // about the highest time that any cell has shown
}

// feed is a pass's position in one cell.
type feed struct {
	name      string
	pages     chan *reader.Page
	room      *semaphore.Weighted // by weight
	cursor    cell.Cursor
	opened    bool       // by the stream's first page
	oldest    event.Time // the watermark there; the stream lacks the windows that it seals
	watermark event.Time
	manifests map[event.Time]cell.Manifest
	marks     []mark // rising
}

// mark is a cursor just before the cell first showed a time in the window that starts at reach.
type mark struct {
	reach  event.Time
	cursor cell.Cursor
}

// resumeAt returns a cursor that has nothing about the windows from t on before it. The cell must
// have reached t, which may not fall from one call to the next.
func (f *feed) resumeAt(t event.Time) cell.Cursor {
	for f.marks[0].reach < t {
		f.marks = f.marks[1:]
	}
	return f.marks[0].cursor
}

func (p *pass) newFolding(folder *billing.Folder, from event.Time) *folding {
	s := &folding{pass: p, Folder: folder, fresh: from == event.Unset || p.From != event.Unset, next: from, first: event.MaxTime}
	for _, c := range p.pin.Cells {
		s.feeds = append(s.feeds, &feed{
			name: c.Name, room: semaphore.NewWeighted(p.queuedEvents()), pages: make(chan *reader.Page, queuedPages),
			manifests: map[event.Time]cell.Manifest{},
		})
	}
	return s
}

// read queues a cell's pages until it fails.
func (p *pass) read(ctx context.Context, i int, f *feed, since event.Time) error {
	unchecked := since != event.Unset && p.From != event.Unset // no manifest would show a gap after the saved state
	return p.followSince(ctx, i, since, "", func(page *reader.Page, stored bool) error {
		if unchecked && !stored && page.Watermark != event.Unset {
			return fmt.Errorf("it no longer retains the events from %v on, which the saved state needs; use a new --db", since)
		}
		unchecked = false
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
		if err == nil {
			err = s.handOver(ctx)
		}
		if err == nil {
			err = s.makeRoom(ctx)
		}
		if err == nil && !backlogged && s.next != event.Unset && s.unclosed.Load() == 0 && s.previewWanted.Swap(false) {
			err = s.send(ctx, job{preview: s.Preview(s.next, min(s.now+1, s.next.Add(previewWindows*s.window)))})
		}
		if err != nil {
			return s.explain(err)
		}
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
	var pages []*reader.Page
	var batches []billing.Batch
	before, weights := make([]cell.Cursor, len(s.feeds)), make([]int64, len(s.feeds))
	horizon := s.horizon(s.Fullness())
	for i, f := range s.feeds {
		if !f.opened && len(f.pages) > 0 {
			page := <-f.pages
			f.opened, f.oldest = true, page.Watermark
			s.note(f, page)
			s.advertise(i, page.Cursor)
			f.room.Release(s.weight(page))
			page.Release()
		}
		if before[i] = f.cursor; !f.opened || f.watermark > horizon {
			continue
		}
		slowest := f.watermark == s.low
		for range len(f.pages) {
			page := <-f.pages
			pages, weights[i] = append(pages, page), weights[i]+s.weight(page)
			for _, batch := range page.Batches {
				if batch.Len() > 0 {
					batches = append(batches, batchOf(i, batch))
					s.now = max(s.now, batch.Times[batch.Len()-1])
				}
			}
			s.note(f, page)
		}
		if weights[i] > s.queuedEvents()/2 {
			if backlogged = true; slowest {
				s.lowAt = time.Now()
			}
		}
	}
	latest, err := s.Fold(batches)
	for i, f := range s.feeds {
		f.room.Release(weights[i])
		if reach := max(latest[i], f.watermark.Window(s.window)); f.opened && (len(f.marks) == 0 || reach > f.marks[len(f.marks)-1].reach) {
			f.marks = append(f.marks, mark{reach, before[i]})
		}
	}
	for _, page := range pages {
		page.Release()
	}
	return len(pages), backlogged, err
}

func batchOf(cell int, b reader.Batch) billing.Batch {
	return billing.Batch{Cell: cell, Producer: b.Producer, FirstSeq: b.FirstSeq, Columns: b.Columns}
}

// stalledAfter is how long the lowest watermark stands still before the other cells are read on.
const stalledAfter = 2 * time.Second

// horizon is the watermark past which a cell's pages wait. While the slowest cell is catching up,
// reading the others far ahead would only fill memory and then the scratch files. If it stalls, they
// are read, so that the windows close soon after the stall ends.
func (s *folding) horizon(fullness float64) event.Time {
	const lead, roomy = time.Minute, 0.5
	if low := s.lowWatermark(); low > s.low {
		s.low, s.lowAt = low, time.Now()
	}
	if fullness < roomy || time.Since(s.lowAt) > stalledAfter {
		return event.MaxTime
	}
	return s.low.Add(max(lead, s.window))
}

// lowWatermark returns the lowest of the cells' watermarks, and reports its rise or its stall.
func (s *folding) lowWatermark() event.Time {
	const stallLogInterval = time.Minute
	low := slices.MinFunc(s.feeds, func(a, b *feed) int { return cmp.Compare(a.watermark, b.watermark) })
	if now := time.Now(); low.watermark > s.watermark {
		if s.watermark, s.quietFrom = low.watermark, now; s.OnWatermark != nil {
			s.OnWatermark(low.watermark)
		}
	} else if now.Sub(s.quietFrom) > stallLogInterval {
		s.quietFrom = now
		s.Log.Warn("waiting for a cell's watermark; `plimsoll status` says why", "cell", low.name, "watermark", low.watermark)
	}
	return low.watermark
}

// note takes in all of a page but its events.
func (s *folding) note(f *feed, page *reader.Page) {
	f.cursor, f.watermark, s.now = page.Cursor, max(f.watermark, page.Watermark), max(s.now, page.Watermark)
	if page.Watermark != event.Unset {
		s.first = min(s.first, page.Watermark)
	}
	for _, m := range page.Sealed {
		if s.first = min(s.first, m.Start); s.next <= m.Start {
			f.manifests[m.Start] = m
		}
	}
}

// handOver checks each window that all cells have sealed against their manifests, and passes it on.
// It does not wait for the closing stage: live traffic left unread meanwhile may be packed by the
// cell, and is then slow to read.
func (s *folding) handOver(ctx context.Context) error {
	low := s.lowWatermark()
	if s.next == event.Unset && low != event.Unset {
		s.next = s.first.Window(s.window)
		if start, ok := s.Earliest(); ok {
			s.next = min(s.next, start)
		}
	}
	for ; s.next.Add(s.window) <= low && len(s.jobs) < cap(s.jobs); s.next = s.next.Add(s.window) {
		j := job{Window: s.Seal(s.next)}
		for i, f := range s.feeds {
			manifest := f.manifests[j.Start]
			delete(f.manifests, j.Start)
			if err := s.check(f, j.Start, j.Tallies[i], manifest.Tally); err != nil {
				_ = s.send(ctx, job{refusal: fmt.Errorf("window %v stays open: %w", j.Start, err)})
				<-ctx.Done() // once the windows before it have been committed
				return ctx.Err()
			}
			j.manifests = append(j.manifests, manifest)
			j.before, j.after = append(j.before, f.resumeAt(j.Start)), append(j.after, f.resumeAt(j.Start.Add(s.window)))
		}
		s.unclosed.Add(1)
		if err := s.send(ctx, j); err != nil {
			return err
		}
	}
	return nil
}

// check compares what was read of a window with its manifest. An empty window has none in the
// stream, and neither has one that retention has dropped.
func (s *folding) check(f *feed, start event.Time, read, manifest event.Tally) (err error) {
	switch {
	case start < s.From:
		return nil
	case start.Add(s.window) <= f.oldest:
		err = fmt.Errorf("cell %q no longer retains it", f.name)
	case read != manifest:
		err = fmt.Errorf("read %d events (%d moved, digest %v) from cell %q, whose manifest has %d (%d moved, digest %v)",
			read.Events, read.Moved, read.Digest, f.name, manifest.Events, manifest.Moved, manifest.Digest)
	case s.fresh && s.From == event.Unset && f.oldest != event.Unset:
		err = fmt.Errorf("cell %q no longer retains the events before it, which may have set sizes and leases", f.name)
	}
	if err != nil && s.fresh && f.oldest != event.Unset {
		return fmt.Errorf("%w; to leave out what retention has dropped, start with --from %v", err, max(start.Add(s.window), f.oldest.Window(s.window)))
	}
	return err
}

func (s *folding) send(ctx context.Context, j job) error {
	select {
	case s.jobs <- j:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// makeRoom waits for sealed windows to close while memory is full, and spills if it still is.
func (s *folding) makeRoom(ctx context.Context) error {
	for s.unclosed.Load() > 0 && s.Fullness() >= 1 {
		select {
		case <-s.freed:
			s.lowAt = time.Now()
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	if s.Fullness() >= 1 {
		return s.Spill()
	}
	return nil
}
