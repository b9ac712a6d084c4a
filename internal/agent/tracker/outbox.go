package tracker

import (
	"cmp"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal"
	"github.com/larchpoint/plimsoll/internal/agent/journal/trackerid"
)

// MaxBatch is the most changes, or the most renews and notes, in one append.
const MaxBatch = 1000

// maxBatchEvents ends an append whose changes or notes bring many early notes with them.
const maxBatchEvents = 5 * MaxBatch

// appendMargin is how long an append may take to reach the journal, for a renew that is dated at its horizon.
const appendMargin = 3 * time.Second

type statementKind uint8

const (
	renewal statementKind = iota
	missingNote
	heardNote
	assumedReap
	guessedReap // see event.AtResume
	signNote
)

// statement is an event that no change asked for. A tracker can queue one for every sandbox at once, so it is kept small.
type statement struct {
	sandbox *sandbox
	terms   *sharedTerms // of a renew
	at      event.Time   // with no time, a renew is dated as far back as the journal allows, and an assumed reap must still hold when it is sent
	hints   *event.Hints
	after   uint32 // it waits until this many changes have left the queue, since any of them may be taken back
	tag     tag    // of a heard note's change, or of the change that a renew or doubt rests on
	kind    statementKind
	dropped bool // it was made while a change counted that has been taken back, or after a stop that has not
	sending bool
}

// outbox is what waits for the journal. Changes have a queue of their own, and take turns with the
// other queues, so a change never waits for more than one append of renews.
type outbox struct {
	pending queue[*Pending]
	byID    map[string]*Pending
	signs   queue[*statement] // go before the reports, as a renew takes its sandbox's breaks off the journal's list
	reports queue[*statement]

	batchLimit  int           // is halved while the journal refuses appends, to find the event at fault
	changesWent bool          // in the last append that the journal answered
	lastSaved   journal.Saved // the last new event that the journal has confirmed
	lastHints   *event.Hints
}

// Batch is one append. The caller must give the journal's answer to Settle before it asks for another.
type Batch struct {
	Events []event.Event

	changes    []outgoing
	statements *queue[*statement] // if it has no changes, the queue whose head it has
	count      int                // of those statements
}

// outgoing is a change in a Batch.
type outgoing struct {
	*Pending
	index     int  // of its event
	withDoubt bool // the doubt about the run that it replaces follows that event
	withHeard bool // its heard note follows too
}

// Mark stands for everything that was queued at some time.
type Mark struct{ changes, signs, reports uint64 }

// Mark returns the mark of all that is queued now.
func (c *Core) Mark() Mark { return Mark{c.pending.pushed(), c.signs.pushed(), c.reports.pushed()} }

// Reached reports whether the journal has answered for everything up to a mark.
func (c *Core) Reached(m Mark) bool {
	return c.pending.popped >= m.changes && c.signs.popped >= m.signs && c.reports.popped >= m.reports
}

// say queues a report.
func (c *Core) say(s *sandbox, kind statementKind, at Moment) *statement {
	report := &statement{sandbox: s, kind: kind, at: at.Time, hints: c.hintsOf(at), after: uint32(c.pending.pushed())}
	if len(s.changes) > 0 {
		report.tag = s.last().tag
	}
	c.reports.push(report)
	return report
}

// moveReports is for the first queued change, which is about to be taken back. The renews and doubts that rest on
// it go over to the change that the sandbox ran under until it was given. If that is nil, they are dropped.
func (c *Core) moveReports(s *sandbox, change tag, previous *known) {
	for _, report := range slices.Backward(c.reports.items) {
		switch {
		case c.isFree(report):
			return
		case report.sandbox != s || report.tag != change || report.kind != renewal && report.kind != missingNote:
		case previous != nil:
			report.tag, report.terms, report.dropped = previous.tag, previous.terms, false
		default:
			report.dropped, s.missing = true, false
		}
	}
}

func (c *Core) sayHeard(s *sandbox, change tag) {
	if c.mayHear(s, change) {
		c.say(s, heardNote, Moment{}).tag = change
	}
}

// mayHear reports whether a heard note for a change is safe. The note makes the change hold until the next saved
// change. So it is unsafe if the change that really came next is too old for the journal, and may never have been saved.
func (c *Core) mayHear(s *sandbox, change tag) bool {
	from, _ := s.around(change)
	return len(from) < 2 || from[1].at >= c.horizon()
}

// hintsOf lets the statements of one moment share their hints.
func (c *Core) hintsOf(at Moment) *event.Hints {
	if at.Uptime == (event.Uptime{}) {
		return nil
	}
	if c.lastHints == nil || c.lastHints.Uptime != at.Uptime {
		c.lastHints = &event.Hints{Uptime: at.Uptime}
	}
	return c.lastHints
}

// Next returns the next append, or nil if nothing waits. The append can have no events, if all of its statements were taken back.
func (c *Core) Next() *Batch {
	statements := &c.signs
	if statements.len() == 0 {
		statements = &c.reports
	}
	switch ready := statements.len() > 0 && c.isFree(statements.items[0]); {
	case ready && (c.changesWent || c.pending.len() == 0 || !c.started):
		return c.statementBatch(statements)
	case c.pending.len() > 0:
		return c.changeBatch()
	}
	return nil
}

// isFree reports whether the journal has answered for every change that was queued before a statement.
func (c *Core) isFree(s *statement) bool {
	return s.kind == signNote || int32(uint32(c.pending.popped)-s.after) >= 0
}

func (c *Core) changeBatch() *Batch {
	b := &Batch{}
	for _, p := range c.pending.items[:min(c.pending.len(), c.batchLimit)] {
		if len(b.Events) >= maxBatchEvents {
			break
		}
		if p.followsEqual {
			if len(b.changes) > 0 {
				break
			}
			c.recent.dropClaimed(&p.identity)
		}
		// While refusals split the history, its notes go apart. The changes that the journal has then cost no sync each.
		apart := p.history && c.batchLimit < MaxBatch
		heard := p.late && p.sandbox != nil && c.mayHear(p.sandbox, tagOf(p.id))
		out := outgoing{Pending: p, index: len(b.Events), withHeard: heard && !apart}
		out.withDoubt = p.replacesRun && c.canDate(p)
		b.changes, b.Events = append(b.changes, out), append(b.Events, c.eventOf(p))
		if p.hasReading {
			b.Events = append(b.Events, markOfEqualMeter(p))
		}
		if out.withDoubt { // a crash must not part a take from its doubt
			b.Events = append(b.Events, c.doubtEvent(p))
		}
		if heard {
			b.Events = c.appendEarlyHeard(b.Events, p.sandbox, tagOf(p.id), p.uptime, !c.mayUndoAssumedEnd(p))
		}
		if out.withHeard {
			b.Events = append(b.Events, c.heardEvent(p))
		}
	}
	return b
}

// heardEvent returns the heard note that follows a change in its append. For a recorded change, the journal leaves the note
// out if it has the change already. The note would otherwise overrule the assumed end of an old change's run.
func (c *Core) heardEvent(p *Pending) event.Event {
	note := statement{sandbox: p.sandbox, kind: heardNote, tag: tagOf(p.id)}
	if !p.history {
		note.hints = &event.Hints{WithPrevious: true}
	}
	return c.statementEvent(&note)
}

func (c *Core) eventOf(p *Pending) event.Event {
	e, own := p.event, p.own
	e.Hints = &event.Hints{
		Uptime: p.uptime, Deduced: p.bareTime || p.deduced, WasInTime: p.aged,
		DerivedID: p.bareStop || !p.named && (p.history || p.step.Stops()), Rounded: p.history,
		Former: p.former, MustRepeat: p.mustRepeat && !p.bareStop, MustBeLast: p.mustBeLast && (p.named || !p.tried),
	}
	if e.Tracked {
		e.Change, e.Tracker = tagOf(p.id).String(), c.cfg.Name
	}
	if p.sandbox != nil {
		own, e.Hints.Follows = p.sandbox.sureTerms(p.known()), c.follows(p)
		e.Hints.MayEndEarlierRun = p.step.Stops() && !p.sandbox.onlyResizedAfter(p.event.Time, tagOf(p.id))
	}
	if p.step.Sizes() {
		own.fill(&e, c.cfg.Lease)
	}
	if e.Dimensions == nil && len(p.event.Values) > 0 {
		e.Dimensions = p.event.Dimensions
	}
	if p.bareStop {
		if p.named && len(e.Values) > 0 { // its own id stays free for its meters
			e.ID = trackerid.WithoutMeters(e.ID)
		}
		e.Values, e.Hints.Ageless = nil, true
	}
	return e
}

func (c *Core) statementBatch(from *queue[*statement]) *Batch {
	b := &Batch{statements: from}
	head := from.items[:min(from.len(), c.batchLimit)]
	b.Events = make([]event.Event, 0, len(head))
	for _, s := range head {
		if !c.isFree(s) || len(b.Events) >= maxBatchEvents {
			break
		}
		b.count++
		if s.sending = true; s.dropped || c.isOverruled(s) || s.kind == assumedReap && s.at == event.Unset && !s.sandbox.isLeftOut() {
			continue
		}
		if s.kind == heardNote {
			b.Events = c.appendEarlyHeard(b.Events, s.sandbox, s.tag, event.Uptime{}, false)
		}
		b.Events = append(b.Events, c.statementEvent(s))
	}
	return b
}

// isOverruled reports whether a statement is a renew that a change has overtaken, and that must not be saved.
// A renew of the change's very time would be placed after the change and its heard note, and so would undo the change.
// A renew from after a stop changes no bill, but would put the sandbox back on the journal's list, for a later tracker to take up.
func (c *Core) isOverruled(renew *statement) bool {
	s := renew.sandbox
	if renew.kind == renewal && renew.at == event.Unset { // the horizon may have passed the next change while it waited
		from, _ := s.around(renew.tag)
		return len(from) > 1 && from[1].at <= c.earliestRenew()
	}
	if renew.kind != renewal || len(s.changes) == 0 || c.clockWasWrong {
		return false
	}
	last := s.last()
	if last.has(unsaved) || last.tag == renew.tag {
		return false
	}
	return renew.at == last.at || renew.at > last.at && !s.runs
}

// earliestRenew is the time that a renew gets if it has none.
func (c *Core) earliestRenew() event.Time { return c.horizon().Add(appendMargin) }

func (c *Core) statementEvent(s *statement) event.Event {
	name := s.sandbox.name()
	e := event.Event{Type: event.Note, Tenant: name.Tenant, Sandbox: name.Sandbox, Time: s.at, Tracked: true, Tracker: c.cfg.Name, Hints: s.hints}
	switch s.kind {
	case renewal:
		e.Type, e.Time = event.Renew, cmp.Or(s.at, c.earliestRenew())
		s.terms.fill(&e, c.cfg.Lease)
	case assumedReap:
		e.Type, e.Labels = event.Reap, []event.Label{{Name: event.AssumedLabel, Text: "true"}}
	case guessedReap:
		e.Type, e.Labels = event.Reap, []event.Label{{Name: event.AssumedLabel, Text: event.AtResume}}
	case missingNote:
		e.Note = event.Missing
	case heardNote:
		e.Note, e.Change = event.Heard, s.tag.String()
	case signNote:
		e.Note = event.Sign
	}
	return e
}
