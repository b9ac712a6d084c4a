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

// isHushed reports whether a window is so near its end that any other work would delay its close.
func (c *closing) isHushed(now time.Time, idle bool) bool {
	const slowSlice = 8 * time.Second // two such, and the last slices, do not fit in the 25 s that are left
	book, waited := c.closer.Book(), now.Sub(c.billedAt)
	if book.IsEve(book.AsOf) && book.AsOf != book.AsOf.Window(c.window) {
		return idle && c.billingTook > slowSlice && waited < 2*longestHush
	}
	if book.Ahead.Through > book.AsOf && waited < c.window+longestHush { // the next close is by tenant, and no slice comes before it
		return leavesNoTime(book.Bytes(), min(event.Time(c.latest.Load()), book.Ahead.Through.Add(c.window)-1), c.window)
	}
	low, end := event.Time(c.low.Load()), book.AsOf.Window(c.window).Add(c.window)
	if low < end.Add(c.window/3) { // the last slice may be being sealed
		low = min(low, end-1)
	}
	return (book.NearsEnd(book.AsOf) || leavesNoTime(book.Bytes(), low, c.window)) && waited < longestHush
}

// leavesNoTime reports whether a checkpoint of so many bytes of sandboxes, begun at a time, and the slices that it would
// hold up, would last until the window ends. The first third of a window is the best time that there is, so it always has time.
func leavesNoTime(bytes int64, now event.Time, window time.Duration) bool {
	const nanosPerByte, lastSlices = 6, 3 * time.Second
	elapsed := now.Sub(now.Window(window))
	return bytes >= largeBook && elapsed > window/3 && window-elapsed < time.Duration(bytes)*nanosPerByte+lastSlices
}

// yieldToClose stops the folding while a large book's window is billed and committed, since the next window's events would take a third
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
	for until := time.Now().Add(min(longest, s.window/8)); event.Time(s.published.Load()) < end && time.Now().Before(until) && clock.Sleep(ctx, step); {
	}
}
