package intake

import (
	"fmt"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/entry"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/store/checked"
	"github.com/larchpoint/plimsoll/internal/store/consensus"
	"github.com/larchpoint/plimsoll/internal/store/draft"
	"github.com/larchpoint/plimsoll/internal/store/flow"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

const (
	// These are the least times between entries that have requests, that only move the watermark of a cell
	// with no producers, and that only tell the time.
	requestsEvery, idleEvery, clockEvery = 4 * time.Millisecond, 200 * time.Millisecond, time.Second

	// Each entry has room for draft.LiveBytes of live batches and for this much backlog, so neither starves.
	entryBacklogBytes = 512 << 10

	maxInFlightBytes   = 24 << 20
	maxInFlightEntries = 64

	// The clock in entries rises at most this many times faster than real time.
	maxClockSpeed = 4
)

// filling is a draft that takes hosts' batches, with what it has taken so far.
type filling struct {
	draft.Draft
	flight
	copied                    []copied
	liveBytes                 int
	liveWeight, backlogWeight int
}

// Propose implements consensus.App.
func (c *Core) Propose(p consensus.Pipeline, now clock.Now) (data []byte, soon bool) {
	t := c.term
	if t == nil || !p.CellClock.Valid() {
		return nil, false
	}
	t.cellClock, t.clocks, t.copies, t.woke = p.CellClock, p.Clocks, p.Copies, p.Woke
	t.levels = p.Levels
	t.gauge(p.Space-p.InFlightBytes, c.cfg.Reserve, now)
	t.pile, t.passed = c.measurePile(), c.countPassed()
	c.tick(p.RoundTrip, now)
	c.doubtSilences(now)
	c.endGenerations(now)
	if p.InFlightEntries < maxInFlightEntries && p.InFlightBytes < maxInFlightBytes {
		data = c.build(p, now)
		t.recent[0] += int64(len(data))
		t.lap.bytes += int64(len(data))
	}
	t.backlog.Grant(c.getsNoCredit, func(s *Session) { c.tell(s, nil, now) }, now)
	return data, t.burst.Gathering(now) && t.boundsDue(now) || t.room == ample && (t.urgent || t.backlog.Wanted()) || len(t.requests) > 0
}

func (c *Core) build(p consensus.Pipeline, now clock.Now) []byte {
	t, index := c.term, p.NextIndex
	idle := now.Boot - t.proposedAt
	newLife := t.head.Life() == nil || t.head.Life().Id != c.id.Life
	overdue := idle >= clockEvery || idle >= idleEvery && len(t.head.Minimum()) == 0
	due := !t.burst.Gathering(now) && (t.boundsDue(now) || t.urgent && t.room == ample && t.entryDue(idle)) ||
		t.requestsDue(idle) ||
		c.backlogDue(now) || c.nextSilent(now) != nil
	if !newLife && !overdue && !due && p.Salvage == nil && p.Kept == nil {
		return nil
	}
	f := &filling{flight: flight{index: index, proposedAt: now.Boot}, Draft: draft.Draft{
		Head: t.head, Entry: &wire.Entry{Version: wire.EntryVersion, Term: t.number}, Index: index, Cell: c.id, Now: now, CellClock: t.cellClock,
		ClockSettled: !t.clocks.Verdict().Unsettled(),
	}}
	d := &f.Draft
	if newLife {
		t.beganLife = true
		t.salvager.BeginLife(d, p.GivenUp, p.Salvage != nil)
	} else if p.Salvage != nil {
		if !t.salvager.StepFirstPass(d, p.GivenUp, p.Salvage) && !overdue {
			return nil
		}
	} else if !t.salvager.StepKept(d, p.GivenUp, p.Kept) {
		if !overdue && !due {
			return nil
		}
		c.takeBatches(f)
		c.takeRequests(f)
		c.dropSilent(d)
		if !overdue && len(d.Entry.Batches) == 0 && len(d.Entry.Notices) == 0 && len(d.Entry.Namings) == 0 && len(f.done) == 0 {
			return nil
		}
	}
	d.Entry.CellClock, d.Entry.CommitLag = int64(t.pacedClock(d.Entry, idle)), uint32(index-c.index)
	d.Entry.Frontier = int64(c.nextFrontier(event.Time(d.Entry.CellClock), now))
	d.Entry.Cutoff = int64(c.nextCutoff(event.Time(d.Entry.CellClock), now))
	data := t.series.Finish(d)
	f.placeCopies(t.copies, data)
	t.flights, t.proposedAt = append(t.flights, f.flight), now.Boot
	return data
}

// entryDue reports whether queued events may have an entry, this long after the last one. Those that did not fit in that one do not wait.
func (t *leaderTerm) entryDue(idle time.Duration) bool {
	return idle >= t.schedule.EventsEvery() || t.overflowed
}

// requestsDue reports whether the waiting requests may have an entry of their own, this long after the last one.
// A large cell changes grants all the time, so a few such changes wait for the next beat's events.
func (t *leaderTerm) requestsDue(idle time.Duration) bool {
	const few = 128
	if idle < requestsEvery || len(t.requests) == 0 {
		return false
	}
	return idle >= t.schedule.GrantsEvery() || len(t.requests) > few || slices.ContainsFunc(t.requests, func(r request) bool { return !r.ofGrants })
}

// boundsDue reports whether what is queued may have an entry, even if it is only bounds.
func (t *leaderTerm) boundsDue(now clock.Now) bool {
	return t.anyQueued() && now.Boot-t.proposedAt >= t.schedule.BoundsEvery()
}

// pacedClock is the cell clock, except that it neither falls nor leaps ahead. The watermark of a
// cell with no producers follows it, and so does retention. A host's bound shows that a leap is
// real, as after an outage of the whole cell. While the clocks disagree, only such bounds raise it.
func (t *leaderTerm) pacedClock(e *wire.Entry, idle time.Duration) event.Time {
	if t.clocks.Verdict().Unsettled() {
		idle = 0
	} else if t.head.Clock() == event.Unset {
		return t.cellClock
	}
	limit := max(t.head.Clock().Add(maxClockSpeed*idle), t.head.Floor())
	for _, b := range e.Batches {
		limit = max(limit, event.Time(b.Bound))
	}
	return max(t.head.Clock(), min(t.cellClock, limit))
}

func (t *leaderTerm) anyQueued() bool { return len(t.ready)+len(t.deferred) > 0 }

// takeBatches takes live batches in order of arrival, and then backlog, oldest bound first. However long the queue of
// live batches is, it looks only at those that it takes. The deferred sessions are few, as credit limits the backlog.
func (c *Core) takeBatches(d *filling) {
	t := c.term
	c.reviewDeferred()
	for len(t.ready) > 0 && !d.fullOfLive() {
		s := t.ready[0]
		t.ready[0], t.ready = nil, t.ready[1:]
		for !d.fullOfLive() && c.offersLive(s) {
			c.take(d, s)
		}
		c.relist(s)
	}
	c.takeBacklog(d)
	c.reviewDeferred()
	t.urgent = len(t.ready) > 0
	t.overflowed = t.urgent
}

func (c *Core) offersLive(s *Session) bool { return c.mayLand(s) && !s.queue[0].Backlog }

// relist puts a session that is in neither list at the back of the one where it belongs, if any.
func (c *Core) relist(s *Session) {
	t := c.term
	s.listed = len(s.queue) > 0
	s.isDeferred = s.listed && !c.offersLive(s)
	switch {
	case s.isDeferred:
		t.deferred = append(t.deferred, s)
		t.visitBy(s, 0)
	case s.listed:
		t.ready = append(t.ready, s)
	}
}

func (c *Core) reviewDeferred() {
	t := c.term
	deferred := t.deferred
	t.deferred = deferred[:0]
	for _, s := range deferred {
		c.relist(s)
	}
	clear(deferred[len(t.deferred):])
}

func (d *filling) fullOfLive() bool {
	return d.liveBytes >= draft.LiveBytes || d.liveWeight >= draft.MostWeight
}

func (d *filling) fullOfBacklog() bool {
	return d.backlogBytes >= entryBacklogBytes || d.backlogWeight >= draft.MostWeight
}

// take moves the first batch of s into the draft, or refuses the session.
func (c *Core) take(d *filling, s *Session) {
	b, p := c.term.dequeue(s), s.head
	if err := checkBlockLevel(b, d.Head); err != nil {
		c.refuse(s, wire.RefusalKind_REFUSAL_BAD_BATCH, err)
		return
	}
	err := checkFits(b, s)
	if err == nil {
		err = c.term.checkNumbered(b, s)
	}
	if err == nil {
		err = b.Granted(d.Head, p)
	}
	if err == nil {
		err = c.admitAmongRivals(&d.Draft, s, b)
	}
	if err != nil {
		c.refuse(s, wire.RefusalKind_REFUSAL_RESYNC, err)
		return
	}
	if !s.owns() {
		b.Bound = int64(p.Bound)
	}
	c.term.use(b.Size())
	c.term.salvager.NoteLanding(p, b)
	if b.Backlog {
		if s.account.Yields() && b.Count > 0 {
			c.term.cutter.tether.Land(&s.account.Turn, c.remainderOf(s), int(b.Count), d.Index, d.Now)
		}
		s.account.Dequeue(b.Load())
		d.backlogBytes, d.backlogEvents = d.backlogBytes+b.Size(), d.backlogEvents+int(b.Count)
		d.backlogWeight += b.Weight
	} else {
		d.liveBytes, d.liveWeight = d.liveBytes+b.Size(), d.liveWeight+b.Weight
	}
	if b.Count > 0 || event.Time(b.Bound) > p.Bound {
		landing := entry.Landing{Host: []byte(p.Host), Epoch: p.Epoch, Bound: max(event.Time(b.Bound), p.Bound)}
		if b.Count > 0 {
			landing.FirstSeq, landing.Count = event.Seq(b.FirstSeq), b.Count
			landing.Sum, landing.Block, d.Entry.AllKeyed = event.Sum(b.Sum), b.Block, true
		}
		if landing.Bound > p.Bound {
			d.risen = append(d.risen, s.presence)
		}
		if b.Count > 0 && len(b.CopiedTo) > 0 {
			d.copied = append(d.copied, copied{len(d.Entry.Batches), b.Digest})
		}
		draft.Must(d.Land(p, &landing, b.Clues, b.Windows))
		c.term.use(len(landing.Repeated))
		d.liveBytes += len(landing.Repeated)
	}
	if b.Seal {
		d.Retire(p)
	}
	if b.Count > 0 {
		c.term.registrar.RetireSettled(&d.Draft, p.Host)
	}
	if !b.Bare() && !b.Partial && (len(d.acks) == 0 || d.acks[len(d.acks)-1] != s) {
		d.acks = append(d.acks, s)
	}
}

// checkFits refuses a batch that does not continue its producer, or that the session may not land.
func checkFits(b *checked.Batch, s *Session) error {
	p := s.head
	switch {
	case p.Left():
		return fmt.Errorf("%v has left", p.Producer)
	case event.Seq(b.FirstSeq) != p.Seq+1:
		return fmt.Errorf("the batch starts at seq %d, and the next of %v is %d", b.FirstSeq, p.Producer, p.Seq+1)
	case !b.Continues(p.Seq, p.Sum):
		return fmt.Errorf("the journal's events up to seq %d are not those that landed for %v", p.Seq, p.Producer)
	case p.Seq+event.Seq(b.Count) > p.Limit:
		return fmt.Errorf("a copy of the journal has landed event %d of %v under another epoch", p.Limit+1, p.Producer)
	case !s.owns() && (b.Seal || p.Seq+event.Seq(b.Count) > s.seat.Reach):
		return fmt.Errorf("the journal does not speak for %v beyond seq %d", p.Producer, s.seat.Reach)
	case b.Earliest < p.Bound:
		return fmt.Errorf("the batch has an event at %v, and the bound of %v is %v", b.Earliest, p.Producer, p.Bound)
	}
	return nil
}

// offersBacklog reports whether the next batch of s is backlog that may land now.
func (c *Core) offersBacklog(s *Session, now clock.Now) bool {
	return c.mayLand(s) && s.queue[0].Backlog && !c.awaitsCopies(s.queue[0], now) && !c.awaitsBiller(s, now)
}

// takeBacklog fills the draft's share of backlog, oldest bound first.
func (c *Core) takeBacklog(d *filling) {
	t := c.term
	if !t.backlog.MayPropose(d.Now) {
		return
	}
	offers := func(s *Session) bool { return c.offersBacklog(s, d.Now) }
	var accounts []*flow.Account[*Session]
	for _, s := range t.deferred {
		if offers(s) {
			accounts = append(accounts, &s.account)
		}
	}
	for s := range flow.InOrder(accounts, offers) {
		c.take(d, s)
		if d.fullOfBacklog() {
			break
		}
	}
	t.backlog.Proposed(d.backlogBytes, d.Now)
}

// backlogDue reports whether some backlog could go into an entry now.
func (c *Core) backlogDue(now clock.Now) bool {
	t := c.term
	if t.room != ample || !t.backlog.MayPropose(now) {
		return false
	}
	return slices.ContainsFunc(t.deferred, func(s *Session) bool { return c.offersBacklog(s, now) })
}
