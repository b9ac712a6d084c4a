package host

import (
	"fmt"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/event"
)

// maxBackfill is how far back missed renews go. By default, a journal refuses older events.
const maxBackfill = 24 * time.Hour

// lifecycles turns changes and the passing of time into events. Renews fall at fixed steps after a
// sandbox's last change, so the same history gives the same events, with the same ids.
type lifecycles struct {
	lease   time.Duration
	running map[Name]*run
	events  []event.Event // made, and not yet taken
}

// run is a sandbox that is running.
type run struct {
	size     Size
	last     event.Time // the latest time of any of its events
	lastSize Size       // what the event at that time says
}

func (l *lifecycles) interval() time.Duration { return l.lease / 3 }

func (l *lifecycles) take() (events []event.Event) {
	events, l.events = l.events, nil
	return events
}

// apply makes the event for a change, after the renews that lead up to it.
func (l *lifecycles) apply(c *Change, now event.Time) {
	at, r := event.TimeOf(c.At), l.running[c.Name]
	if r != nil && at > r.last {
		l.renew(c.Name, min(at, now), now)
	}
	if r == nil && c.Step.takes() {
		r = &run{}
		l.running[c.Name] = r
	}
	if r == nil && !c.Step.stops() { // a renew would begin a stay
		return
	}
	if c.Step.stops() {
		delete(l.running, c.Name)
		l.events = append(l.events, c.event(nil))
		return
	}
	if c.Step.sizes() {
		r.size = c.Size
	}
	if at >= r.last {
		r.last, r.lastSize = at, r.size
	}
	l.events = append(l.events, c.event(terms(r.size, l.lease)))
}

// due lists the sandboxes for which renew has something to do.
func (l *lifecycles) due(now event.Time) (names []Name) {
	for name, r := range l.running {
		if now.Sub(r.last).Abs() >= l.interval() || r.size != r.lastSize {
			names = append(names, name)
		}
	}
	return names
}

// renew makes a running sandbox's renews up to a time at which it is known to have run.
func (l *lifecycles) renew(name Name, through, now event.Time) {
	r := l.running[name]
	if r == nil {
		return
	}
	add := func(reason string) {
		e := newEvent(name, event.Renew, r.last, reason)
		e.Values = terms(r.size, l.lease)
		l.events = append(l.events, e)
		r.lastSize = r.size
	}
	if r.size != r.lastSize { // a renew overtook a resize, and would undo it
		add(fmt.Sprint("resized ", int64(now)))
	}
	if r.last.Sub(now) >= l.interval() { // the clock was set back
		r.last = now
		add("renew")
	}
	r.last = max(r.last, now.Add(-maxBackfill))
	for r.last.Add(l.interval()) <= through {
		r.last = r.last.Add(l.interval())
		add("renew")
	}
}

// reconcile makes the events that bring the journal's list into line with what really happened.
func (l *lifecycles) reconcile(listed []Sandbox, history []Change, now event.Time) {
	changes := map[Name][]Change{}
	for _, c := range slices.SortedStableFunc(slices.Values(history), func(a, b Change) int { return a.At.Compare(b.At) }) {
		changes[c.Name] = append(changes[c.Name], c)
	}
	for _, s := range listed {
		changes[s.Name] = l.resume(&s, changes[s.Name], now)
	}
	for _, rest := range changes {
		for i := range rest {
			l.apply(&rest[i], now)
		}
	}
}

// resume takes up or ends a run that the journal lists, and returns the changes that are left to apply.
func (l *lifecycles) resume(s *Sandbox, changes []Change, now event.Time) []Change {
	saved := Size{s.VCPUMilli, s.MemoryMiB}
	r := &run{size: saved, last: s.Time, lastSize: saved}
	l.running[s.Name] = r
	known := len(changes) > 0 && (event.TimeOf(changes[0].At) <= s.Time || !changes[0].Step.takes())
	if known && changes[0].Step.takes() { // the list shows that this was saved
		r.size, changes = changes[0].Size, changes[1:]
	}
	// Nothing that is dated after a reboot can belong to this run, unless it says when the run stopped.
	for len(changes) > 0 && known && event.TimeOf(changes[0].At) <= max(s.Time, s.Ended) {
		l.apply(&changes[0], now)
		changes = changes[1:]
	}
	r = l.running[s.Name]
	if r == nil || known && (s.Ended == event.Unset || len(changes) > 0 && changes[0].Step.stops()) {
		return changes
	}

	// The run stopped, and nobody knows when: it is charged up to its last evidence.
	stop := newEvent(s.Name, event.Reap, r.last, "gone")
	if s.Ended != event.Unset {
		stop.Time = event.Unset // the journal dates it at the reboot
	}
	l.events = append(l.events, stop)
	delete(l.running, s.Name)
	if known && (len(changes) == 0 || !changes[0].Step.takes()) { // it is said to run, so it was restored
		wake := Change{Name: s.Name, Step: Wake, At: now.Std(), Size: r.size}
		if len(changes) > 0 {
			wake.At = changes[0].At
		}
		return slices.Insert(changes, 0, wake)
	}
	return changes
}
