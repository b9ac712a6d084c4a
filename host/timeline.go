package host

import (
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/event"
)

const (
	leastStep  = 100 * time.Millisecond // a smaller jump of the wall clock is ignored
	clockSlack = time.Second            // two clocks that are this close are the same one
	maxSpans   = 64
)

// reading is both of a process's clocks. The steady one starts at the wall clock's time, and never steps.
type reading struct{ wall, steady event.Time }

// newClock returns a function that reads them. The steady clock leaves out a suspension, in which nothing runs.
func newClock() func() reading {
	began := time.Now()
	return func() reading {
		for {
			before, now := time.Now(), time.Now()
			if time.Since(before) < leastStep/10 { // or else the thread may have waited between the two clocks
				return reading{event.TimeOf(now), event.TimeOf(began).Add(now.Sub(began))}
			}
		}
	}
}

// span is a stretch of steady time in which the wall clock did not step. Neighbours overlap by the
// time between two readings.
type span struct {
	from, to event.Time
	shown    event.Time // the wall clock less the steady one
	offset   event.Time // the same, or what it was before and after, if the wall clock came back to that
	known    bool       // the journal has answered in it, and so can correct its times
}

// timeline converts between the wall clock, by which events are dated, and the steady one, by which
// time is counted. It does not know which wall clock was right: the journal corrects one that was not.
type timeline struct {
	spans []span // oldest first; the first reaches back for ever
	eras  []era  // oldest first
	now   event.Time
}

// era is steady time from before the tracker, whose events are dated by the journal's clock.
type era struct {
	until, offset event.Time
	clock         Clock
}

// basis says by which clock an event is dated. The zero value is the wall clock.
type basis struct {
	byJournal bool
	clock     Clock // which of the journal's, if it has not been checked
}

func (l *timeline) observe(now reading) {
	offset, n := now.wall-now.steady, len(l.spans)
	switch {
	case n == 0:
		l.spans = []span{{shown: offset, offset: offset}}
	case offset.Sub(l.spans[n-1].shown).Abs() > leastStep:
		l.spans[n-1].to = now.steady
		again := false // the journal may have been down ever since this clock was first shown
		for i := range l.spans {
			if s := &l.spans[i]; offset.Sub(s.shown).Abs() <= clockSlack {
				s.offset, again = s.shown, true
			} else if again && !s.known {
				s.offset = offset
			}
		}
		l.spans = append(l.spans[max(n+1-maxSpans, 0):], span{from: l.now, shown: offset, offset: offset})
		l.spans[0].from = 0
	}
	l.now = now.steady
	l.spans[len(l.spans)-1].to = l.now.Add(clockSlack)
}

// answered notes that the journal has seen the present wall clock.
func (l *timeline) answered() { l.spans[len(l.spans)-1].known = true }

// journalOffset returns the journal's clock less the steady one, from a time that it gave after asked.
func (l *timeline) journalOffset(given, asked event.Time) event.Time {
	wall := l.spans[len(l.spans)-1].shown
	if given == event.Unset || asked.Add(-clockSlack) <= given-wall && given-wall <= l.now.Add(clockSlack) {
		return wall
	}
	return given - l.now
}

// setPast dates all that came before the first reading by another clock.
func (l *timeline) setPast(offset, began event.Time) {
	if offset != l.spans[0].shown {
		l.spans[0].from = began
		l.spans = slices.Insert(l.spans, 0, span{to: began, shown: offset, offset: offset})
	}
}

// date gives an event's time for a steady one, and the clock that it is by.
func (l *timeline) date(t event.Time) (dated event.Time, by basis) {
	for _, e := range l.eras {
		if t <= e.until {
			return t + e.offset, basis{true, e.clock}
		}
	}
	i := len(l.spans) - 1
	for i > 0 && l.spans[i].from >= t {
		i--
	}
	return t + l.spans[i].offset, basis{}
}

// locate returns the steady time at which the wall clock showed at, and the time that an event of then
// is given. It prefers one that is not before least, if that is set.
func (l *timeline) locate(at, least event.Time) (t, dated event.Time) {
	within := func(least event.Time) bool {
		for _, s := range slices.Backward(l.spans) {
			if t, dated = at-s.shown, at-s.shown+s.offset; max(s.from, least) <= t && t <= s.to {
				return true
			}
		}
		return false
	}
	if within(least) {
		return t, dated
	}
	for _, s := range slices.Backward(l.spans) { // that clock may have been in use before it was seen
		if t := at - s.shown; least != 0 && least <= t && t <= l.now {
			return t, at
		}
	}
	if within(0) {
		return t, dated
	}
	return at - l.spans[len(l.spans)-1].shown, at
}
