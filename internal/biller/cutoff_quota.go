package biller

import (
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/event"
)

// Late events are billed as they land, but their adjustments are written only when the window closes. With short windows that
// is millions of rows, and takes longer than all else in a close. So a window takes only as many late events as the last one
// shows can be closed in closeTime, and backlogs keep out of the way of such a close. A return's first window has no such measure,
// and goes by how many adjustments it may have.

const (
	closeTime = 3 * time.Second
	// Backlogs pause only within longestPause of a window's end. A long window has few adjustments for its length.
	longestPause = 8 * time.Second
	// perAdjustment is a little more than one has taken to close. See journal/2221.
	perAdjustment = time.Microsecond
)

// lateQuota limits the late events of a window.
type lateQuota struct {
	window      time.Duration
	open        quotaWindow   // that of the last slice, unless the slice ended it
	closing     []quotaWindow // those with late events that wait for their commits, oldest first
	adjustments int           // that the open window may have so far
	events      int           // that a window may have
	measuredAt  time.Time
}

type quotaWindow struct {
	end    event.Time
	events int
	lastAt time.Time // when its last slice was taken up
}

// begin notes that the closing stage takes up a slice.
func (q *lateQuota) begin(end event.Time, lateEvents int, now time.Time) {
	q.open = quotaWindow{(end - 1).Window(q.window).Add(q.window), q.open.events + lateEvents, now}
	if end < q.open.end {
		return
	}
	if q.open.events > 0 {
		q.closing = append(q.closing, q.open)
	}
	q.open, q.adjustments = quotaWindow{}, 0
}

// noteClosed takes the end of the committed windows. One with few late events shows nothing of what they cost.
// A close that is overdue counts as if it were done.
func (q *lateQuota) noteClosed(through event.Time, helping int, now time.Time) {
	for ; len(q.closing) > 0; q.closing = q.closing[1:] {
		w := q.closing[0]
		done, took := through >= w.end, max(now.Sub(w.lastAt), time.Millisecond)
		if w.events >= helping/2 && (done || took > closeTime) {
			q.events, q.measuredAt = int(float64(w.events)*closeTime.Seconds()/took.Seconds()), now
		}
		if !done {
			return
		}
	}
}

// limit returns how much of a helping may be on its way from cells with a cutoff. A close may be slow for other reasons,
// so backlogs always have the fifth of a window that follows its first third.
func (q *lateQuota) limit(helping int, cutoff event.Time, now time.Time) int {
	start := cutoff.Window(q.window)
	elapsed := cutoff.Sub(start)
	isLarge := func(w quotaWindow) bool { return w.events >= 2*helping }
	if slices.ContainsFunc(q.closing, isLarge) && elapsed < min(q.window/3, longestPause) {
		return 0
	}
	if elapsed < max(q.window/3+q.window/5, q.window-longestPause) || q.open.end <= start {
		return helping
	}
	if now.Sub(q.measuredAt) <= forgetAfter {
		return min(helping, q.events-q.open.events)
	}
	if time.Duration(q.adjustments)*perAdjustment > closeTime {
		return 0
	}
	return helping
}
