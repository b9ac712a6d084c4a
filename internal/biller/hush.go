package biller

import (
	"context"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// This file keeps other work out of a close's way.

const (
	// In the last seconds of a window nothing else is begun, unless its end is this long in coming.
	longestHush = 10 * time.Second
	// largeBook is the bytes of sandboxes from which on a checkpoint or a close keeps every core busy for a noticeable time.
	largeBook = 64 << 20
)

// isHushed reports whether a window is so near its end that no other work should be begun.
func (c *closing) isHushed(now time.Time) bool {
	const lastSlices = 3 * time.Second
	book, waited := c.closer.Book(), now.Sub(c.billedAt)
	nears := func(reached, end event.Time) bool {
		return book.Bytes() >= largeBook && end.Sub(reached) < min(lastSlices, c.window/3)
	}
	if book.Ahead.Through > book.AsOf && waited < c.window+longestHush { // the next close is by tenant, and no slice comes before it
		return nears(event.Time(c.latest.Load()), book.Ahead.Through.Add(c.window))
	}
	low, end := event.Time(c.low.Load()), book.AsOf.Window(c.window).Add(c.window)
	return (book.NearsEnd(book.AsOf) || nears(low, end) && low < end.Add(c.window/3)) && waited < longestHush
}

// yieldToClose stops the folding and the state's streams while a large book's window is billed and committed, since the next window's events would take a third
// of the cores and half of the link. Live usage is that much older meanwhile. A biller that is behind has no time to spare.
func (s *folding) yieldToClose(ctx context.Context) {
	const longest, step = 4 * time.Second, 5 * time.Millisecond
	end := event.Time(s.queuedThrough.Load())
	if end == s.yielded {
		return
	}
	if s.yielded = end; s.BookBytes() < largeBook || s.Behind || s.Latest() > end.Add(longestHush) {
		return
	}
	s.onYield(true)
	defer s.onYield(false)
	for until := time.Now().Add(min(longest, s.window/8)); event.Time(s.published.Load()) < end && time.Now().Before(until) && clock.Sleep(ctx, step); {
	}
}
