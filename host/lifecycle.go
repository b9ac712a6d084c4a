package host

import (
	"cmp"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
)

// lifecycles turns changes and the passing of time into events. It reads no clock and does no I/O, and
// clients/python/plimsoll/lifecycle.py is its twin. Two rules keep its bills right:
//
//   - Time is counted by the steady clock. Every time here is by that one, unless it is an event's.
//   - A sandbox's state moves only with the journal's answers. So a change that the journal already has,
//     or refuses, begins nothing, and an event that was not saved can be planned again.
type lifecycles struct {
	lease     time.Duration
	began     event.Time // the history is true of then
	clock     timeline
	given     repeats
	sandboxes map[Name]*tracked
	ready     []*tracked // those that may have something to save, in turn
	unsure    []*tracked // those that wait for the journal's list
	asking    []*tracked // those that wait for a lookup of their first change
	past      past
}

func newLifecycles(lease time.Duration, now reading) *lifecycles {
	l := &lifecycles{lease: lease, began: now.steady, sandboxes: map[Name]*tracked{}}
	l.clock.observe(now)
	return l
}

// task is a change that waits to be saved.
type task struct {
	Change
	at       event.Time // as it was given
	located  event.Time // when it happened, if only the journal knows the clock that dated it
	beyond   event.Time // by how much it was after that, if the earlier boot's era has no room for it
	asks     bool       // it has yet to be looked up
	known    bool       // a lookup has found it saved
	dated    bool       // one has given its true time, by a checked clock
	replies  []reply    // for a take: what Alive has said since it was queued
	queued   event.Time // when it was recorded
	id       string
	exact    bool          // the id covers its amounts
	repeat   bool          // this tracker was given it before
	replay   *replay       // if it is from the history
	unheeded bool          // its caller has stopped waiting, and will not hear of a refusal
	tried    bool          // an append that failed may have saved it
	aged     error         // the refusal of a stop that grew too old in the queue
	lease    time.Duration // to try in place of the tracker's
	done     func(error)
}

// tracked is a sandbox that runs, or has something to save.
type tracked struct {
	Name
	tasks         []*task
	size          Size
	run           *run
	takeUp        *takeUp       // until its history has been saved
	sized         strides       // the times of its latest events that gave a size
	stale         event.Time    // those after this give a wrong one
	since         event.Time    // its latest change
	turned        event.Time    // its latest take or stop, if one is known
	voided        event.Time    // those between its stop and this have no lease
	unvoided      event.Time    // a stop that is saved, and whose voids may not be
	listed        event.Time    // the time that the journal's list gave it
	lease         time.Duration // the longest of the earlier trackers' events that a lookup gave
	woken         event.Time    // no wake that a tracker made by itself is later
	resumed       event.Time    // how far it has been woken and renewed for the change that waits; see outlived
	proven        event.Time    // the latest such change
	kept          event.Time    // until then, though it has stopped, as a take may come that its renews overtook too
	waits         event.Time    // in a crowd, the time of the next thing that it has to save, if that is known
	ready, unsure bool
}

// run is a stay that the journal knows of.
type run struct {
	last    event.Time    // of its latest event
	step    time.Duration // a third of that event's lease
	changed event.Time    // its latest change
	shift   event.Time    // by how much the journal corrected that
	began   event.Time    // when the tracker learnt of it
	seen    event.Time    // Alive said yes, or the history did
	dead    event.Time    // it has said no since then
	back    event.Time    // and then yes again
	lapse   event.Time    // the last evidence before the no
	tried   event.Time    // its latest renew in an append that failed, and may have saved it

	later    []reply // what it has said since back, while that renew waits for the journal
	doubtful bool    // its take may be an old one, given again
	dated    bool    // as its latest change was, so a later time in the list is that of the journal's own corrections

	beforeOutage, ended bool // see crossOutage
}

// reply is what Alive said. A yes shows life when it was asked, and a no shows death only by when it answered.
type reply struct {
	at    event.Time
	alive bool
}

// returning reports whether the renew that follows a no and a yes has yet to be saved.
func (r *run) returning() bool { return r.dead != 0 && r.back != 0 }

// hear takes Alive's replies in order, as far as the journal has followed them.
func (r *run) hear() {
	for ; len(r.later) > 0 && !r.returning(); r.later = r.later[1:] {
		switch said := r.later[0]; {
		case !said.alive && r.dead == 0:
			r.dead, r.back, r.lapse = said.at, 0, max(r.seen, r.last)
		case said.alive && r.dead != 0:
			r.back = said.at
		case said.alive:
			r.seen = said.at
		}
	}
}

// step is an event, and what follows from the journal's answer: a result, or a refusal.
type step struct {
	event event.Event
	void  *event.Event // is saved with it, or neither is
	at    event.Time
	basis
	task   *task
	renews *run
	done   func(Saved, error)
}

func (l *lifecycles) interval() time.Duration { return (l.lease / 3).Truncate(time.Microsecond) }

func (l *lifecycles) newRun(last event.Time) *run {
	return &run{last: last, changed: last, step: l.interval(), began: l.clock.now}
}

// turn gives a sandbox a turn to save what it has.
func (l *lifecycles) turn(name Name) *tracked {
	s := l.sandboxes[name]
	if s == nil {
		s = &tracked{Name: name}
		l.sandboxes[name] = s
	}
	if !s.ready {
		s.ready, l.ready = true, append(l.ready, s)
	}
	return s
}

// record queues a change that has passed Check. Unless it returns an error, done gets the result.
func (l *lifecycles) record(c Change, done func(error)) (*task, error) {
	t := &task{Change: c, at: event.TimeOf(c.At), queued: l.clock.now, done: done}
	t.asks = l.past.lookedUp && l.isEarlier(t.at)
	if err := l.given.identify(t); err != nil {
		return nil, err
	}
	if s := l.sandboxes[c.Name]; (s == nil || s.run == nil && len(s.tasks) == 0) && t.needsRun() {
		l.given.forget(t.id)
		return nil, errNotRunning(t)
	}
	s := l.turn(c.Name)
	s.tasks = append(s.tasks, t)
	return t, nil
}

// needsRun reports whether the change would begin a stay that it must not, were its sandbox stopped.
func (t *task) needsRun() bool { return !t.Step.takes() && !t.Step.stops() && !t.repeat }

func errNotRunning(t *task) error {
	return cell.Errorf(cell.Invalid, "sandbox %q is not running, so it cannot have a %s", t.Sandbox, t.Step)
}

// due lists the sandboxes that are to be renewed if they are alive, and forgets those that are no longer kept.
func (l *lifecycles) due() (names []Name) {
	for name, s := range l.sandboxes {
		r := s.run
		if r == nil && !s.ready && !s.unsure && s.kept <= l.clock.now {
			delete(l.sandboxes, name)
		}
		turn := s.lastTurn()
		if turn != nil && turn.Step.takes() && s.takeUp == nil && l.clock.now >= turn.nextQuestion(l.interval()) {
			names = append(names, name)
		}
		if r == nil || turn != nil || s.takeUp != nil || s.unsure {
			continue
		}
		next := r.last.Add(r.step)
		if r.seen >= next { // that renew waits for the journal
			next = r.seen.Add(r.step)
		}
		if n := len(r.later); n > 0 && r.later[n-1].alive {
			next = r.later[n-1].at.Add(r.step)
		} else if n == 0 && r.returning() {
			next = r.back.Add(r.step)
		}
		if l.clock.now >= next {
			names = append(names, name)
		}
	}
	return names
}

// lastTurn returns the last take or stop that waits to be saved, or nil. What Alive says is about the run that follows it.
func (s *tracked) lastTurn() *task {
	for _, t := range slices.Backward(s.tasks) {
		if !t.repeat && !t.needsRun() {
			return t
		}
	}
	return nil
}

// nextQuestion is when Alive is to be asked about the run that a waiting take begins.
func (t *task) nextQuestion(interval time.Duration) event.Time {
	if n := len(t.replies); n > 0 && !t.replies[n-1].alive {
		return 0
	} else if n > 0 {
		return t.replies[n-1].at.Add(interval)
	}
	return t.queued.Add(interval)
}

// heard takes an answer of Alive, which was asked after that time.
func (l *lifecycles) heard(name Name, asked event.Time, alive bool) {
	s, said := l.sandboxes[name], reply{l.clock.now, alive}
	if s == nil {
		return
	} else if alive {
		said.at = asked
	}
	switch turn, r := s.lastTurn(), s.run; {
	case turn != nil && turn.Step.takes() && asked > turn.queued:
		turn.replies = withReply(turn.replies, said)
	case r != nil && asked >= r.began:
		r.later = withReply(r.later, said)
		if r.hear(); alive {
			l.turn(name)
		}
	}
}

// withReply keeps the first no of a row, and the first and last yes.
func withReply(all []reply, said reply) []reply {
	switch n := len(all); {
	case said.alive && n > 1 && all[n-1].alive && all[n-2].alive:
		all[n-1] = said
	case said.alive || n == 0 || all[n-1].alive:
		all = append(all, said)
	}
	return all
}

// eventsOf begins with one event for each step.
func eventsOf(steps []step) []event.Event {
	events := make([]event.Event, len(steps))
	for i := range steps {
		if events[i] = steps[i].event; steps[i].void != nil {
			events = append(events, *steps[i].void)
		}
	}
	return events
}

// answer takes the results of steps that were saved, or the refusal of one.
func answer(steps []step, saved []Saved, refusal error) {
	for i, s := range steps {
		var result Saved
		if i < len(saved) {
			result = saved[i]
		}
		s.done(result, refusal)
	}
}

// failed takes steps that may or may not have been saved.
func failed(steps []step) {
	for _, s := range steps {
		if s.task != nil {
			s.task.tried = true
		} else if s.renews != nil {
			s.renews.tried = max(s.renews.tried, s.at)
		}
	}
}

// next returns the first thing that a sandbox has to save.
func (l *lifecycles) next(s *tracked, limit int) []step {
	if s.unsure {
		return nil
	}
	if s.run != nil {
		s.run.hear()
	}
	if s.unvoided != 0 {
		if steps := l.voids(s, s.unvoided, limit); len(steps) > 0 {
			return steps
		}
		s.unvoided = 0
	}
	if steps := l.repairs(s, limit); len(steps) > 0 {
		return steps
	}
	if s.takeUp != nil {
		if steps := l.takeUp(s, limit); len(steps) > 0 {
			return steps
		}
	}
	for len(s.tasks) > 0 && s.tasks[0].needsRun() && s.run == nil {
		l.finish(s, errNotRunning(s.tasks[0]))
	}
	if len(s.tasks) > 0 && s.tasks[0].asks {
		s.unsure, l.asking = true, append(l.asking, s)
		return nil
	}
	if steps := l.crossOutage(s, limit); len(steps) > 0 {
		return steps
	}
	if len(s.tasks) > 0 {
		if steps := l.leadUp(s, s.tasks[0], limit); len(steps) > 0 {
			return steps
		}
		return []step{l.change(s, s.tasks[0])}
	}
	if s.run == nil {
		return nil
	}
	return l.renewsHeard(s, limit)
}

// renewsHeard returns the renews that Alive's replies call for.
func (l *lifecycles) renewsHeard(s *tracked, limit int) []step {
	r := s.run
	if steps := l.renews(s, r.seen, limit); len(steps) > 0 || !r.returning() {
		return steps
	}
	return []step{l.renew(s, r.back)} // with none for the time in which it was not alive
}

// locate finds the time that a change of the sandbox was given.
func (l *lifecycles) locate(s *tracked, change *task) (t, dated event.Time) {
	r, at := s.run, change.at
	if change.located != 0 {
		return change.located, at
	}
	if r == nil {
		return l.clock.locate(at, 0)
	}
	t, dated = l.clock.locate(at, r.changed)
	if (t < r.changed || t > l.clock.now) && r.changed <= t+r.shift && t+r.shift <= l.clock.now {
		t += r.shift
	}
	return t, dated
}

// leadUp returns what must be saved before a change.
func (l *lifecycles) leadUp(s *tracked, t *task, limit int) []step {
	r := s.run
	if t.repeat || t.known || r == nil {
		return nil
	}
	if r.tried > r.last { // the change may have to take those back, or repair them
		if steps := slices.DeleteFunc(l.renewsHeard(s, limit), func(renew step) bool { return renew.at > r.tried }); len(steps) > 0 {
			return steps
		}
	}
	at, _ := l.locate(s, t)
	at = min(at, l.clock.now)
	if r.returning() && r.back <= at && (!t.Step.takes() || at > r.back.Add(l.lease)) { // it was the same run that came back
		return l.renewsHeard(s, limit)
	}
	if steps := l.beforeLate(s, t, at, limit); len(steps) > 0 {
		return steps
	}
	again := t.Step.takes() && r.lapse != 0 && at > r.lapse && (r.dead != 0 || at <= r.back.Add(l.lease))
	if again || t.Step == Start { // the name is used again, and nobody said when it stopped
		at = min(at, r.seen)
	}
	if steps := l.renews(s, min(at, cmp.Or(r.dead, at)), limit); len(steps) > 0 || !again {
		return steps
	}
	return []step{l.gone(s, r.lapse)}
}

// change returns the event of a sandbox's first change.
func (l *lifecycles) change(s *tracked, t *task) step {
	at, dated := l.locate(s, t)
	if t.aged != nil {
		stop := l.oldStop(s, at)
		stop.done = func(Saved, error) { l.apply(s, t, at); l.finish(s, t.lost(t.aged)) }
		return stop
	}
	e := t.eventOf(s.size, cmp.Or(t.lease, l.leaseAt(s, at)))
	e.Time = dated
	change := l.withoutOverrun(s, step{event: e, at: at, task: t}, at)
	change.done = func(saved Saved, err error) { l.answered(s, t, at, change.event.Time != t.at, saved, err) }
	return change
}

// eventOf takes the size that the sandbox had before the change.
func (t *task) eventOf(size Size, lease time.Duration) event.Event {
	if t.Step.sizes() {
		size = t.Size
	}
	e := t.event(size, lease)
	e.ID = t.id
	return e
}

// answered takes the journal's answer to a sandbox's first change, which happened at that time.
func (l *lifecycles) answered(s *tracked, t *task, at event.Time, redated bool, saved Saved, err error) {
	l.clock.answered()
	if cell.CodeOf(err) == cell.IDConflict { // the same change under another lease, or another change
		switch {
		case t.repeat || t.exact || len(t.Meters) == 0 || redated:
			saved, err, t.tried = Saved{Duplicate: true}, nil, t.tried && redated
		case t.lease == 0 && l.past.lease != 0 && l.past.lease != l.lease:
			t.lease = l.past.lease
			return
		default:
			l.finish(s, errOtherAmounts(&t.Change))
			return
		}
	}
	// It was in time when it was recorded, so it has happened, though the journal can no longer take it.
	news := !t.repeat && at >= t.queued.Add(-l.past.maxLate)
	if cell.CodeOf(err) == cell.Invalid && news && (t.tried || l.clock.now.Sub(t.queued) > maxPrompt) {
		if t.Step.stops() && s.run != nil && at >= s.run.changed {
			t.aged = err
			return
		}
		l.apply(s, t, at)
		l.finish(s, t.lost(err))
		return
	}
	// A duplicate may have been saved by this tracker, in an append that failed.
	maybe := saved.Duplicate && t.tried && !t.repeat && (s.run == nil || at >= s.run.changed || s.since != 0 && at >= s.since)
	if err == nil && !saved.Duplicate || maybe || t.unheeded && err != nil && news {
		l.apply(s, t, at)
		placed := t.located != 0 && l.clock.joined() && at <= l.clock.eras[0].until // the list has only where a slow clock put it
		late, doubtful := saved.Moved && !placed && l.clock.now.Sub(at).Abs() > maxPrompt, maybe && t.Step.takes()
		if s.run != nil && !s.unsure && (late || doubtful) {
			s.unsure, s.run.doubtful, l.unsure = true, doubtful, append(l.unsure, s)
		} else if s.run == nil && late && !l.past.lookedUp { // only the list says when it was, and what overtook it
			s.unsure, l.unsure = true, append(l.unsure, s)
		}
	}
	l.finish(s, err)
}

// lost is what to tell the caller of a change that grew too old in the queue. All of it takes effect but its meters.
func (t *task) lost(refusal error) error {
	if len(t.Meters) == 0 {
		return nil
	}
	return refusal
}

// finish takes a sandbox's first change off its queue.
func (l *lifecycles) finish(s *tracked, err error) {
	t := s.tasks[0]
	s.tasks[0], s.tasks = nil, s.tasks[1:]
	if err != nil && !t.repeat {
		l.given.refuse(t, s.tasks)
	}
	if t.done != nil {
		t.done(err)
	}
}

// apply takes a change that is news to the journal.
func (l *lifecycles) apply(s *tracked, t *task, at event.Time) {
	if at > l.clock.now.Add(maxPrompt) { // the journal does not let it keep such a time
		at = l.clock.now
	}
	l.noteOutlived(s, t, at)
	if t.Step.takes() || t.Step.stops() {
		s.turned = at
	}
	if s.since = at; t.Step.sizes() && (t.Size != s.size || s.voided != 0 || s.run == nil) {
		s.size, s.stale, s.voided = t.Size, at, 0
	}
	if t.Step.stops() {
		if s.run != nil && len(s.sized.after(at, 1)) > 0 {
			s.kept = l.clock.now.Add(maxOvertaken)
		}
		s.run = nil
		return
	}
	if s.run == nil {
		s.run = l.newRun(at)
		s.run.beforeOutage = t.replay == nil
	}
	r := s.run
	r.changed, r.shift, r.dated, r.later = at, 0, t.dated, append(r.later, t.replies...)
	l.extend(s, at)
	l.bridge(s, t, at)
	if at < l.began && at == r.last && l.past.lease != 0 { // the last tracker may have saved it in a copy of the journal, under its lease
		r.step = min(r.step, (l.past.lease / 3).Truncate(time.Microsecond))
	}
	if r.dead == 0 || t.Step.takes() && at >= r.lapse {
		r.dead, r.lapse = 0, 0
	} else {
		r.lapse = max(r.lapse, at)
	}
}

// maxPrompt is how far from the present a change may be dated, and be taken at its word though it was moved.
const maxPrompt = 5 * time.Second

// relist takes the journal's list, which was asked for after that time. It has the true time of a
// change that the journal corrected, and shows whether a take that it had already is still in force.
func (l *lifecycles) relist(list Running, asked event.Time) {
	offset, listed := l.clock.journalOffset(list.Time, asked), map[Name]event.Time{}
	for _, s := range list.Sandboxes {
		if listed[s.Name] = s.Time - offset; s.Ended != event.Unset && l.clock.joined() {
			listed[s.Name] = l.steadyOf(s.Time, true)
		}
	}
	for _, s := range l.unsure {
		l.turn(s.Name)
		last, found := listed[s.Name]
		switch r := s.run; {
		case r == nil:
		case found && last.Sub(r.changed).Abs() <= clockSlack: // a full list may have dropped all that was later
		case found && !r.dated && last.Sub(r.last).Abs() > clockSlack:
			r.shift, r.last, r.changed = last-r.last, last, last
			s.sized, s.stale = strides{{first: last, last: last}}, 0
		case !found && r.doubtful && !list.Incomplete:
			s.run = nil
		}
	}
	for _, o := range list.Overtaken {
		if s := l.sandboxes[o.Name]; s != nil && slices.Contains(l.unsure, s) && !o.BeforeBoot && (!l.clock.joined() || o.Since-offset > l.clock.eras[0].until) {
			if since := o.Since - offset; s.run == nil && !l.past.lookedUp && since.Sub(s.since).Abs() > clockSlack {
				s.since, s.turned, s.unvoided = since, since, since
			}
			l.takeOvertaken(o, offset)
		}
	}
	for _, s := range l.unsure {
		s.unsure = false
	}
	l.unsure = nil
}
