package tracker

import (
	"cmp"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal"
	"github.com/larchpoint/plimsoll/internal/agent/journal/running"
)

// past is what a tracker keeps of the journal's list, and its progress through the history.
type past struct {
	// listed has the sandboxes that an earlier tracker left running. After Start it has only those that the history left out.
	listed       map[Name]*listing
	breaks       []*knownBreak // the reboots and suspensions, oldest first
	breaksSeen   int           // counts those, with any that have been dropped
	lastEvent    event.Time    // the latest time that the journal had saved
	booted       event.Time    // when the present boot began, or Unset
	level        int           // the cell's, when the tracker last read the list
	incomplete   bool          // the list may lack some sandboxes
	mayLackRuns  bool          // so it may, or another journal of the host may have run some
	heldSigns    heldSigns
	held         []*Pending          // resizes of the history that lie in no known run
	breaksBefore map[tag]int32       // for the changes of the history that a break followed: how many had come before
	strays       map[Name][]*Pending // those that still did at its end
	early        earlyAnswers
	ranIfNamed   map[*sandbox]Moment // for a last change that was too old for the journal: the renew that stands for it
	started      bool
	ties         map[tie]Step // the changes of the history that may repeat one which was undone; see ties.go
	flaw         *Pending     // the first change of the history that was refused, for any reason but its age
	lastAssumed  Moment       // of the last call of assumeEnd, or else the tracker's beginning
	hasAssumed   bool         // there has been such a call
	// shortestLease is the least of this tracker's lease and those of the listed sandboxes.
	shortestLease time.Duration
	// lastSaves is kept only if the clock had been wrong when the tracker began. It says where the journal has
	// the last known change of each sandbox, by the hash of the name, unless this tracker saved that change.
	lastSaves map[uint64]savePlace
}

// listing is what the journal's list says of one sandbox.
type listing struct {
	terms    terms
	time     event.Time        // of its last event
	changed  event.Time        // of its last take or resize, if the list knows that, or else of its last event
	began    running.ChangeSum // of its last take or stop
	lease    time.Duration     // of that event
	breaks   int               // how many of the last breaks came after that time
	foreign  bool              // no tracker began it, so it is left alone unless the daemon names it or the history has it
	wentOn   bool              // the history has a change from before its breaks
	replaced bool              // the history begins with a new start, so the listed run ended at an unknown time
	stopped  bool              // this tracker has saved a stop of the sandbox
	assumed  bool              // that stop is only assumed
}

func newListing(s *journal.Sandbox) *listing {
	own := terms{Size: Size{s.VCPUMilli, s.MemoryMiB}, sizes: s.Sizes.List(), dimensions: s.Dimensions.List(), listed: true}
	return &listing{terms: own, began: s.Began, time: s.Time, changed: cmp.Or(s.LastChange, s.Time), lease: time.Duration(s.LeaseMS) * time.Millisecond, breaks: s.Breaks, foreign: !s.Tracked}
}

func (c *Core) readList(list journal.Running) {
	c.listed, c.lastEvent = map[Name]*listing{}, list.LastEvent
	c.breaksBefore, c.shortestLease = map[tag]int32{}, c.cfg.Lease
	c.booted, c.lastAssumed, c.level = list.Up, c.began.Moment, list.Level
	c.early, c.ties = earlyAnswers{}, map[tie]Step{}
	c.ranIfNamed = map[*sandbox]Moment{}
	c.strays = map[Name][]*Pending{}
	c.incomplete, c.clockWasWrong = list.Incomplete, list.ClockWasWrong
	c.mayLackRuns = list.Incomplete || list.Behind || list.Recalled
	c.heldSigns = heldSigns{news: map[tag]bool{}, ended: map[tag]bool{}}
	if list.ClockWasWrong {
		c.lastSaves = map[uint64]savePlace{}
	}
	c.addBreaks(list.Breaks)
	for _, s := range list.Sandboxes {
		if s.Tracked && s.Tracker != c.cfg.Name {
			continue
		}
		// A step of the clock takes no time, so an event at its very moment may be on either side of it.
		if i := len(list.Breaks) - 1 - s.Breaks; i >= 0 && list.Breaks[i].Down.Sub(s.Time).Abs() <= time.Millisecond {
			s.Breaks++
		}
		l := newListing(&s)
		if c.listed[s.Name] = l; s.Tracked {
			c.shortestLease = min(c.shortestLease, max(l.lease, MinLease))
		}
	}
}

// unmentioned returns the listed sandboxes of which the history has said nothing so far.
func (c *Core) unmentioned() (names []Name) {
	for name, l := range c.listed {
		if s := c.get(name); !l.foreign && (s == nil || len(s.changes) == 0) {
			names = append(names, name)
		}
	}
	slices.SortFunc(names, func(a, b Name) int { return cmp.Or(cmp.Compare(a.Tenant, b.Tenant), cmp.Compare(a.Sandbox, b.Sandbox)) })
	return names
}

// Vouch takes the name of a sandbox that runs at the start, and must follow that sandbox's history. One that only the journal
// lists runs on with its last saved terms. Vouch reports whether the history or the journal knows the sandbox.
func (c *Core) Vouch(name Name) bool {
	if l := c.listed[name]; l != nil && l.stopped && !l.assumed && c.get(name) == nil {
		return true // the history has stopped it, and then more others than the table keeps
	}
	if c.takeListed(name) && !c.started {
		c.afterChange(c.get(name), false)
	}
	s := c.get(name)
	if s == nil || !slices.ContainsFunc(s.changes, func(k known) bool { return k.kind != event.Renew }) {
		return false
	}
	s.named = true
	return true
}

// VouchAnew is Vouch for a client that has outlived its agent, and so knows what runs even if the journal has been replaced.
// A sandbox that nothing else knows is renewed with no size, so the biller keeps its last.
func (c *Core) VouchAnew(name Name) {
	if s := c.get(name); !c.Vouch(name) && (s == nil || len(s.changes) == 0) {
		c.listed[name] = &listing{terms: terms{listed: true}}
		c.Vouch(name)
	}
}

// takeListed begins a sandbox's known changes with its listed run, if it has no known change.
func (c *Core) takeListed(name Name) bool {
	l := c.listed[name]
	if s := c.get(name); l == nil || s != nil && len(s.changes) > 0 {
		return false
	}
	s := c.getOrAdd(name)
	c.add(s, known{at: l.time, kind: event.Wake}, l.terms)
	if c.started {
		c.takeUp(s, l)
		c.afterChange(s, true)
	}
	return true
}

// datedByOrder returns a part of the history, with an uptime for each change that only its place among its sandbox's changes can date.
func (c *Core) datedByOrder(part []Change) []Change {
	if !c.clockWasWrong || c.cfg.KeepInOrder == nil {
		return part
	}
	part = slices.Clone(part)
	lives := map[Name][]*Change{}
	for i := range part {
		lives[part[i].Name] = append(lives[part[i].Name], &part[i])
	}
	for _, life := range lives {
		if len(life) == 1 {
			continue
		}
		readings := make([]journal.Reading, len(life))
		for i, change := range life {
			readings[i] = journal.Reading{Time: event.TimeOf(change.At), Uptime: change.Uptime}
		}
		c.cfg.KeepInOrder(readings)
		for i, change := range life {
			change.UptimeDeduced = change.UptimeDeduced || change.Uptime != readings[i].Uptime
			change.Uptime = readings[i].Uptime
		}
	}
	return part
}

// mention prepares for a change of the history. A history that has no take before the change begins within the listed run.
// A meter says nothing of any run.
func (c *Core) mention(change *Change) {
	if change.Step == Meter {
		return
	}
	// Saving the history moves the journal's list on, so the signs go first.
	l := c.listed[change.Name]
	if l != nil && l.breaks > 0 && !l.wentOn && c.countBreaks(Moment{event.TimeOf(change.At), change.Uptime}) >= l.breaks {
		c.signListed(c.getOrAdd(change.Name), l)
	}
	if !change.Step.Takes() {
		c.takeListed(change.Name)
		return
	}
	s := c.get(change.Name)
	if s == nil || len(s.changes) == 0 || !s.changes[0].isListedRun() {
		return
	}
	if !precedeTake(s.changes[1:], l, event.TimeOf(change.At)) {
		c.remove(s, 0)
	}
}

// precedeTake reports whether the first changes of a history belong to the listed run, and a take that follows them to a later run.
// Otherwise they have overtaken that take, or were refused for want of it. The listing may be nil.
func precedeTake(first []known, l *listing, take event.Time) bool {
	if i := slices.IndexFunc(first, func(k known) bool { return k.kind != event.Renew }); i >= 0 && first[i].kind.IsStop() {
		return first[i].at < take || i > 0 && first[i].at == take
	}
	return len(first) > 0 && first[0].at < take && (l == nil || first[0].at >= l.changed)
}

// Flaw returns the first change of the history that has been refused since the last call, or nil.
func (c *Core) Flaw() (p *Pending) {
	p, c.flaw = c.flaw, nil
	return p
}

// Start ends the history, for whose changes the journal should have answered by now. It signs the breaks that the
// listed sandboxes came through. If renew is set, it renews the sandboxes that Vouch has named, as of the tracker's
// beginning. It assumes the end of all the others, and returns their names. After an error it has done none of that.
func (c *Core) Start(renew bool) (ended []Name, err error) {
	if c.started {
		return nil, nil
	}
	if p := c.Flaw(); p != nil {
		return nil, p.Err
	}
	for tie, step := range c.ties {
		return nil, errConflict(tie.Sandbox, step, false)
	}
	c.releaseHeld(true)
	c.releaseSigns()
	c.started = true
	for _, s := range c.sorted() {
		if c.startSandbox(s, renew) {
			ended = append(ended, s.name())
		}
	}
	for _, name := range c.unmentioned() {
		c.abandon(name)
		ended = append(ended, name)
	}
	c.breaksBefore, c.early, c.ranIfNamed, c.heldSigns = nil, nil, nil, heldSigns{}
	return ended, nil
}

// startSandbox reports whether it has assumed the sandbox's end.
func (c *Core) startSandbox(s *sandbox, renew bool) (ended bool) {
	l := c.listed[s.name()]
	if l != nil && l.foreign { // its last event has no boot, so only a sign joins it to this tracker's events
		c.signs.push(&statement{sandbox: s, kind: signNote, at: l.time})
	}
	c.renewHistory(s)
	if l != nil && len(s.changes) > 0 {
		c.takeUp(s, l)
	}
	ended = c.isUnvouched(s)
	if at, found := c.ranIfNamed[s]; found && s.runs && !ended {
		c.say(s, renewal, at).terms = s.last().terms
	}
	switch {
	case ended:
		c.assumeDeath(s, l != nil)
	case s.runs && renew:
		c.sayRenew(s, c.began.Moment)
	}
	c.reportEarly(s)
	c.afterChange(s, !renew || ended || c.now.Steady-c.began.Steady > prompt)
	c.tidy(s)
	return ended
}

// isUnvouched reports whether the history has a sandbox running, and the daemon has neither named it nor said yes.
func (c *Core) isUnvouched(s *sandbox) bool { return s.runs && !s.named && !c.early.hasYes(s.name()) }

// takeUp goes on from the listed event of a sandbox that has known changes. The listing has then served its purpose.
func (c *Core) takeUp(s *sandbox, l *listing) {
	delete(c.listed, s.name())
	if !l.replaced && (l.wentOn || s.changes[0].isListedRun()) {
		c.signListed(s, l)
		c.renewListed(s, l)
	} else {
		c.signLastLease(s, l)
	}
	if !s.runs && !l.stopped { // the journal had the stop, and lists renews that overtook it
		c.assumeEnd(s, false)
	}
}

// signListed is for a listed run that went on until the history says otherwise. It signs the breaks since the listed event.
func (c *Core) signListed(s *sandbox, l *listing) {
	l.wentOn = true
	c.signBreaks(s, l.breaks)
}

// renewListed renews such a run at the end of each suspension since the listed event.
func (c *Core) renewListed(s *sandbox, l *listing) {
	// Under an unchecked clock the journal counts every break that may have followed.
	breaks := slices.DeleteFunc(slices.Clone(c.lastBreaks(l.breaks)), func(b *knownBreak) bool { return !b.Rebooted && b.Up < l.time.Add(-time.Millisecond) })
	c.renewAtResumes(s, breaks, &known{terms: &sharedTerms{terms: l.terms}})
}

// signLastLease is for a listed run that ended at an unknown time. The run is taken to have ended with its
// machine only if that went down within the run's last lease.
func (c *Core) signLastLease(s *sandbox, l *listing) {
	if n := min(l.breaks, len(c.breaks)); n > int(s.signed) {
		if b := c.breaks[len(c.breaks)-n]; b.Rebooted && b.Down <= l.time.Add(l.lease) {
			c.sign(s, b)
		}
	}
}

// abandon assumes the end of a listed sandbox of which the daemon has said nothing.
func (c *Core) abandon(name Name) {
	l := c.listed[name]
	if l.stopped {
		return
	}
	l.stopped, l.assumed = true, true
	s := c.getOrAdd(name)
	c.signLastLease(s, l)
	c.assumeEnd(s, c.cfg.Resumed && l.changed == l.time) // a client renews nothing while it waits for the answer to a change
	c.tidy(s)
}
