package host

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/event"
)

const (
	// maxOvertaken is how far back a listed sandbox is taken to have been renewed, unless a saved change is in step
	// with those renews. An unsaved resize that is older than that is more likely dated by a slow clock.
	maxOvertaken = 5 * time.Minute
	// maxBackfill is how far back missed renews go, unless the journal refuses them sooner.
	maxBackfill = 24 * time.Hour
)

// replay is what the journal has said of a change in the history.
type replay struct {
	Found
	size     Size       // the sandbox's before it
	when     event.Time // it happened
	savedBy  event.Time // if it is known, it had happened by then
	earliest event.Time // the least of that and the times of the later changes
	redated  bool       // a later change shows that another clock gave its time than the journal took
	isNew    bool       // with no lookup, the list or an append has shown that
	retaken  bool       // a later change is a take
	passed   bool       // a later change is saved, other than a meter, so this one has no say in what runs
}

// past is what the journal said of the host when the tracker started.
type past struct {
	lookedUp   bool          // it has said which changes it has; or else only an append shows that
	behind     bool          // it is a copy, and its list may lack what the original has landed
	unchecked  bool          // its clock had not been checked since the boot
	incomplete bool          // its list has dropped some sandboxes
	offset     event.Time    // its clock less the steady one
	clock      Clock         // which that is, if it has not been checked
	outage     outage        // the last, if any
	earlier    []outage      // those before it, oldest first
	lease      time.Duration // that of the last tracker
	renewed    event.Time    // the latest that is listed: the last tracker had saved all before it
	lastEvent  event.Time    // the latest that it has saved
	ordered    bool          // events are saved in the order of their times
	maxLate    time.Duration // how far back an event can be dated
	reach      time.Duration // and how far back missed renews go
	dropped    *run          // if the list is incomplete, how far those that it lacks had got at least
}

// queueHistory queues each sandbox's changes, and leaves out those that it has twice.
func (l *lifecycles) queueHistory(history []Change) {
	for _, c := range history {
		s := l.turn(c.Name)
		s.tasks = append(s.tasks, &task{Change: c, at: event.TimeOf(c.At), replay: &replay{}})
	}
	for _, s := range l.ready { // by sandbox, so that each still remembers its own changes
		s.tasks = l.given.identifyHistory(s.tasks)
		var size Size
		for _, t := range s.tasks {
			if t.replay.size = size; t.Step.sizes() {
				size = t.Size
			}
		}
	}
}

// questions returns the history's events, for a lookup.
func (l *lifecycles) questions() (events []event.Event) {
	for _, s := range l.ready {
		for _, t := range s.tasks {
			events = append(events, t.eventOf(t.replay.size, l.lease))
		}
	}
	return events
}

// mayChange reports whether the cell may be about to correct a list. An image of a disk looks like a reboot until then.
func mayChange(list Running) bool {
	return list.Behind || list.Unchecked && slices.ContainsFunc(list.Sandboxes, func(s Sandbox) bool { return s.Ended != event.Unset })
}

// maxSurveys is how often a history is looked up while something else changes the list.
const maxSurveys = 3

// survey asks the journal about the history. It does so again if the list changes meanwhile, as when the
// clock is corrected, or an append was under way when the last daemon died.
func (l *lifecycles) survey(ctx context.Context, journal Recorder, r recoverer, now func() reading) error {
	var asked, offset event.Time
	ask := func() Running {
		l.clock.observe(now())
		asked = l.clock.now
		list := journal.Running()
		l.clock.observe(now())
		offset = l.clock.journalOffset(list.Time, asked)
		return list
	}
	list := ask()
	var found []Found
	for n, again := 0, r != nil; again && n < maxSurveys; n++ {
		found = []Found{}
		for events := range slices.Chunk(l.questions(), maxSend) {
			some, err := r.Lookup(ctx, events)
			if err != nil {
				return err
			}
			found = append(found, some...)
		}
		before, was := list, offset
		list = ask()
		again = offset.Sub(was).Abs() > clockSlack || list.Unchecked != before.Unchecked || list.Behind != before.Behind ||
			!slices.Equal(list.Sandboxes, before.Sandboxes)
	}
	l.reconcile(list, asked, found)
	return nil
}

// reconcile takes the journal's list, which was asked for after that time, and its answers to the questions, if it can give them.
func (l *lifecycles) reconcile(list Running, asked event.Time, found []Found) {
	present := l.clock.journalOffset(list.Time, asked)
	l.clock.setPast(present, asked)
	l.past = past{lookedUp: found != nil, behind: list.Behind, incomplete: list.Incomplete, unchecked: list.Unchecked, offset: present, clock: list.Clock}
	l.past.maxLate = cmp.Or(time.Duration(list.MaxLateMS)*time.Millisecond, maxBackfill)
	l.past.reach = min(maxBackfill, l.past.maxLate)
	var history []*task
	for _, s := range l.ready {
		history = append(history, s.tasks...)
	}
	for i := range found {
		history[i].replay.Found = found[i]
	}
	for i := len(found) - 1; i > 0; i-- {
		dateByNext(history[i-1], history[i], &list)
	}
	earlier, up := present, steady(list.Up, present)
	if list.Unchecked && list.Down != event.Unset {
		earlier, up = joinBoots(list, history[:len(found)], present)
	}
	if found != nil && list.Unchecked && list.Down != event.Unset {
		l.clock.eras = []era{{until: up - 1, offset: earlier}}
	}
	if found != nil {
		l.clock.eras = append(l.clock.eras, era{asked, present, list.Clock})
	}
	if l.past.outage = (outage{steady(list.Down, earlier), up}); list.Down == event.Unset && up != 0 {
		l.past.outage.down = unknownDown // the journal is newer than the boot, and does not know when the machine went down
	}
	for _, o := range list.Earlier {
		l.past.earlier = append(l.past.earlier, outage{o.Down - earlier, o.Up - earlier})
	}
	for _, s := range l.ready {
		for _, t := range s.tasks {
			if found == nil {
				t.replay.when, _ = l.clock.locate(t.at, 0)
				continue
			}
			p, offset := t.replay, present
			if p.BeforeBoot {
				offset = earlier
			}
			p.when, p.savedBy = p.Time-offset, steady(p.MovedTo, offset)
			if p.savedBy != 0 && p.when > p.savedBy.Add(maxPrompt) { // by a fast clock that the journal has forgotten
				p.when = p.savedBy
			}
		}
		s.tasks, s.takeUp = inOrder(s.tasks, list.Up < list.Down), &takeUp{outage: l.past.outage}
	}
	for _, listed := range list.Sandboxes {
		if listed.Ended != event.Unset {
			l.takeListed(listed, earlier, list.Unchecked)
		} else {
			l.takeListed(listed, present, list.Unchecked)
		}
	}
	if list.Incomplete && l.past.dropped == nil && list.Down != event.Unset { // the last tracker was ending them at the outage
		l.past.dropped = &run{last: l.past.outage.down, step: l.interval()}
	}
	l.past.lastEvent, l.past.ordered = steady(list.LastEvent, present), list.Incomplete
	for _, s := range l.ready {
		l.lookAhead(s)
		if s.run == nil {
			l.takeUnlisted(s, earlier)
		}
	}
	for _, o := range list.Overtaken {
		if o.BeforeBoot {
			l.takeOvertaken(o, earlier)
		} else {
			l.takeOvertaken(o, present)
		}
	}
	for _, t := range history {
		if t.replay.Known || t.replay.passed { // the last tracker may have died before its repairs, or a later change may need some
			l.takeLater(l.sandboxes[t.Name], t.replay.Found)
		}
	}
}

// steady takes a time that may be unset.
func steady(t, offset event.Time) event.Time {
	if t == event.Unset {
		return 0
	}
	return t - offset
}

// joinBoots is for a clock that has not been checked since the boot, so that nothing says how long the machine was down.
// It returns an offset for the times from before the boot which puts them all just before it, and the boot's steady time.
func joinBoots(list Running, history []*task, present event.Time) (earlier, up event.Time) {
	last, first := list.Down, list.Up
	for _, s := range list.Sandboxes {
		last = max(last, s.Ended)
	}
	for _, t := range history {
		if f := t.replay; f.BeforeBoot && !f.TooOld {
			last = max(last, min(f.Time, cmp.Or(f.MovedTo, f.Time)))
		} else if !f.BeforeBoot {
			first = min(first, f.Time)
		}
	}
	up = first - present
	return last - up.Add(-time.Second), up
}

func (l *lifecycles) takeListed(listed Sandbox, offset event.Time, unchecked bool) {
	s, lease := l.turn(listed.Name), time.Duration(listed.LeaseMS)*time.Millisecond
	s.size, s.run = Size{listed.VCPUMilli, listed.MemoryMiB}, l.newRun(listed.Time-offset)
	s.takeUp = &takeUp{size: s.size, listed: true}
	s.listed, l.past.renewed = s.run.last, max(l.past.renewed, s.run.last)
	if s.sized.add(s.run.last); listed.LastEvent == event.Wake.String() {
		s.woken = s.run.last
	}
	if step := (lease / 3).Truncate(time.Microsecond); lease >= minLease {
		l.past.lease, s.run.step = lease, min(s.run.step, step)
		s.sized[0].first, s.sized[0].step = s.run.last.Add(-maxOvertaken.Truncate(step)), event.Time(step.Microseconds())
	}
	if ended := steady(listed.Ended, offset); ended != 0 {
		s.takeUp.outage = l.outageFrom(ended)
		// A full list may drop the sandbox before its stop comes.
		s.takeUp.stamps = !l.past.incomplete && (unchecked || !l.past.lookedUp)
	}
	if l.past.incomplete && (l.past.dropped == nil || s.run.last.Add(-s.run.step) > l.past.dropped.last) {
		l.past.dropped = &run{last: s.run.last.Add(-s.run.step), step: s.run.step}
	}
}

// outageAt is the first outage that had not ended by a time, or else the last.
func (l *lifecycles) outageAt(at event.Time) outage {
	if i := slices.IndexFunc(l.past.earlier, func(o outage) bool { return o.covers(at) }); i >= 0 {
		return l.past.earlier[i]
	}
	return l.past.outage
}

// outageFrom is the outage that ended a sandbox at that time.
func (l *lifecycles) outageFrom(ended event.Time) outage {
	o := l.outageAt(ended)
	if ended < o.down { // it was one that the journal cannot give
		return outage{ended, ended}
	}
	return outage{ended, o.up}
}

// takeUnlisted takes what the lookup says of a sandbox that only the history has.
func (l *lifecycles) takeUnlisted(s *tracked, earlier event.Time) {
	u, last := s.takeUp, s.tasks[len(s.tasks)-1]
	u.state = last.replay.State
	if u.ended = l.past.incomplete && last.replay.Ended != event.Unset; u.ended {
		u.outage = l.outageFrom(last.replay.Ended - earlier)
	}
	// If a later event went before its first renew, the next tracker would take a slow clock to have dated it.
	var old *task
	for _, t := range s.tasks {
		if t.replay.TooOld {
			old = t
		}
	}
	l.past.ordered = l.past.ordered || old != nil && !old.Step.stops()
}

// takeOvertaken takes the renews that overtook a saved stop, which are to be repaired for a take that they overtook too.
func (l *lifecycles) takeOvertaken(o Overtaken, offset event.Time) {
	s, since, last, lease := l.turn(o.Name), o.Since-offset, o.Time-offset, time.Duration(o.LeaseMS)*time.Millisecond
	if lease < minLease || last <= since || last > l.clock.now || len(s.sized.after(max(since, s.since), 1)) > 0 {
		return
	}
	step := event.Time((lease / 3).Microseconds())
	s.sized = append(s.sized, stride{last - (last-since)/step*step, last, step})
	s.listed, l.past.lease = last, max(l.past.lease, lease)
	for _, t := range s.tasks {
		if t.replay != nil && t.replay.when > since {
			t.replay.isNew = true
		}
	}
	if s.kept = l.clock.now.Add(maxOvertaken); s.run != nil {
		s.stale = s.run.last
	} else if !l.past.lookedUp { // the last tracker may have died between the stop and its voids
		s.unvoided = since
	}
}

// lookAhead notes for each change what the later ones say of it, and whether the history begins within the listed run.
func (l *lifecycles) lookAhead(s *tracked) {
	earliest, passed, within, retaken, stopped := l.clock.now, false, true, false, false
	for _, t := range slices.Backward(s.tasks) {
		p := t.replay
		earliest = min(earliest, p.when)
		if t.Step.stops() && !retaken { // only another stop ends its say
			passed = stopped
		}
		p.earliest, p.passed, passed = earliest, passed, passed || p.Known && t.Step != Meter // a meter can overtake it, as a renew can
		stopped = stopped || p.Known && t.Step.stops()
		p.retaken, retaken = retaken, retaken || t.Step.takes()
		if t.Step.takes() || t.Step.stops() {
			within = t.Step.stops()
		}
	}
	s.takeUp.runs = s.run != nil && len(s.tasks) > 0 && within
}
