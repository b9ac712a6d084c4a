package hosttest

import (
	"cmp"
	"fmt"
	"strconv"
	"sync"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
	"github.com/larchpoint/plimsoll/reader"
)

// history is what hosts confirmed and what a reader saw. Events are known by their sandbox's number.
type history struct {
	unfollow func()

	mu    sync.Mutex
	named int
	saved map[int]journal.Saved
	seen
}

type seen struct {
	landed  map[int]landing
	last    map[event.Producer]event.Seq
	windows map[event.Time]cell.Manifest
	mark    event.Time
	movedAt time.Time     // when the watermark last rose
	stall   time.Duration // the longest that it has stood still
}

type landing struct {
	epoch          event.Epoch
	seq            event.Seq
	time, reported event.Time
}

func newHistory() *history {
	h := &history{saved: map[int]journal.Saved{}}
	h.forget()
	return h
}

// forget returns all that was seen, and starts again. No stream may be running.
func (h *history) forget() seen {
	old := h.seen
	h.seen = seen{landed: map[int]landing{}, last: map[event.Producer]event.Seq{}, windows: map[event.Time]cell.Manifest{}, movedAt: time.Now()}
	return old
}

func (h *history) name(n int) (first int) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.named += n
	return h.named - n
}

func (h *history) confirm(first int, saved []journal.Saved) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for i, s := range saved {
		h.saved[first+i] = s
	}
}

// excuse lets the events with these numbers be lost.
func (h *history) excuse(from, to int) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for n := from; n < to; n++ {
		delete(h.saved, n)
	}
}

// take checks a page for order, for repeats and against the watermark.
func (h *history) take(page *reader.Page) error {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, b := range page.Batches {
		for i, e := range b.All() {
			n, seq := testkit.Must(strconv.Atoi(e.Sandbox)), b.FirstSeq+event.Seq(i)
			if _, twice := h.landed[n]; twice || e.Time < h.mark || seq != h.last[b.Producer]+1 {
				return fmt.Errorf("event %d of %v is a repeat, before %v or not after event %d: %+v", seq, b.Producer, h.mark, h.last[b.Producer], e)
			}
			h.landed[n], h.last[b.Producer] = landing{b.Epoch, seq, e.Time, e.ReportedTime}, seq
		}
	}
	for _, m := range page.Sealed {
		h.windows[m.Start] = m
	}
	if page.Watermark < h.mark {
		return fmt.Errorf("the watermark fell from %v to %v", h.mark, page.Watermark)
	} else if page.Watermark > h.mark {
		h.mark, h.stall, h.movedAt = page.Watermark, max(h.stall, time.Since(h.movedAt)), time.Now()
	}
	return nil
}

func (h *history) watermark() event.Time {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.mark
}

// longestStall is the longest since the last call.
func (h *history) longestStall() (stall time.Duration) {
	h.mu.Lock()
	defer h.mu.Unlock()
	stall, h.stall = h.stall, 0
	return stall
}

func (h *history) latest() (latest event.Time) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, s := range h.saved {
		latest = max(latest, s.Time)
	}
	return latest
}

// complete checks that each confirmed event landed as confirmed, or under a later epoch with its time kept.
func (h *history) complete() error {
	h.mu.Lock()
	defer h.mu.Unlock()
	for n, s := range h.saved {
		got := h.landed[n]
		own := event.Unset
		if lift := s.Time.Sub(got.reported); s.Moved && lift > 0 && lift <= 2*time.Second { // by the ceiling, after a kill
			own = got.reported
		}
		carried := got.epoch > s.Epoch && (got.time == s.Time || got.reported == cmp.Or(own, s.Time))
		if !carried && got != (landing{s.Epoch, s.Seq, s.Time, own}) {
			return fmt.Errorf("event %d was saved as %+v and landed as %+v", n, s, got)
		}
	}
	return nil
}
