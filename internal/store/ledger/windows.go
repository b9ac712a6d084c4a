package ledger

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/wire"
)

// Window is what has landed in one window.
type Window struct {
	Start event.Time
	event.Tally
	FirstIndex uint64 // the entry that holds its first event; zero if it has none
}

// Wire returns w as entries and checkpoints hold it.
func (w Window) Wire() *wire.Window {
	return &wire.Window{Start: int64(w.Start), Events: w.Events, Moved: w.Moved, Digest: uint64(w.Digest), FirstIndex: w.FirstIndex}
}

func windowOf(w *wire.Window, firstIndex uint64) Window {
	return Window{event.Time(w.Start), event.Tally{Events: w.Events, Moved: w.Moved, Digest: event.Digest(w.Digest)}, firstIndex}
}

func search(windows []Window, start event.Time) (int, bool) {
	return slices.BinarySearchFunc(windows, start, func(w Window, t event.Time) int { return cmp.Compare(w.Start, t) })
}

// Merge adds w to windows, which are in order of their start.
func Merge(windows []Window, w Window) []Window {
	at, found := search(windows, w.Start)
	if !found {
		return slices.Insert(windows, at, w)
	}
	windows[at].Add(w.Tally)
	return windows
}

// Open returns what has landed so far in the unsealed window [start, end), and its losses.
func (l *Ledger) Open(start, end event.Time) (Window, []*wire.Loss) {
	w := Window{Start: start}
	if at, found := search(l.open, start); found {
		w = l.open[at]
	}
	return w, l.lossesIn(start, end)
}

// Unsealed returns up to limit of the unsealed windows with events that start in [from, to), and the losses that may overlap them.
func (l *Ledger) Unsealed(from, to event.Time, limit int) (windows []*wire.Window, losses []*wire.Loss) {
	at, _ := search(l.open, from)
	for ; at < len(l.open) && l.open[at].Start < to && len(windows) < limit; at++ {
		windows = append(windows, l.open[at].Wire())
	}
	return windows, l.lossesIn(from, event.MaxTime)
}

// AllOpen returns the unsealed windows that have events, in order. The caller must not change or keep them.
func (l *Ledger) AllOpen() []Window { return l.open }

// OpenWindows is the number of unsealed windows that have events.
func (l *Ledger) OpenWindows() int { return len(l.open) }

func (l *Ledger) lossesIn(start, end event.Time) (losses []*wire.Loss) {
	for _, loss := range l.losses {
		if event.Time(loss.From) < end && event.Time(loss.To) >= start {
			losses = append(losses, loss)
		}
	}
	return losses
}

func (l *Ledger) count(index uint64, added []*wire.Window, window time.Duration) error {
	for _, w := range added {
		if start := event.Time(w.Start); start < l.watermark.Window(window) || start != start.Window(window) {
			return fmt.Errorf("no open window starts at %v", start)
		}
	}
	for _, w := range added {
		l.open = Merge(l.open, windowOf(w, index))
	}
	return nil
}

// seal takes out the windows in [start, end), and returns them with the losses that overlap them.
func (l *Ledger) seal(start, end event.Time) (sealed []*wire.Window, losses []*wire.Loss) {
	if start == end {
		return nil, nil
	}
	n, _ := search(l.open, end)
	for _, w := range l.open[:n] {
		sealed = append(sealed, w.Wire())
	}
	l.open, losses = l.open[n:], l.lossesIn(start, end)
	l.losses = slices.DeleteFunc(l.losses, func(loss *wire.Loss) bool { return event.Time(loss.To) < end })
	return sealed, losses
}
