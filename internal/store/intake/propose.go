package intake

import (
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/entry"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/store/consensus"
	"github.com/larchpoint/plimsoll/internal/store/ledger"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

const (
	// Hosts send on a common beat, and one entry should take the whole burst. That has ended once
	// nothing has come for gatherLull. Its first batch waits gatherFor at most.
	gatherLull, gatherFor = 2 * time.Millisecond, 10 * time.Millisecond
	// The least time between entries that have requests, that have only bounds, that only move
	// the watermark of a cell with no producers, and that only tell the time.
	requestsEvery, boundsEvery, idleEvery, clockEvery = 4 * time.Millisecond, 25 * time.Millisecond, 200 * time.Millisecond, time.Second

	// Each entry has room for both kinds of traffic, so neither starves. A batch is never split,
	// so each kind may run over by one.
	entryLiveBytes, entryBacklogBytes = 1 << 20, 512 << 10
	// The same for each kind's block.Weight, since a reader decodes whole entries.
	entryWeight        = 8 << 20
	maxInFlightBytes   = 24 << 20
	maxInFlightEntries = 64

	// The clock in entries rises at most this many times faster than real time.
	maxClockSpeed = 4

	mostAfterNaming = 127 // which takes one byte
)

// draft is an entry being built. Every step in it has been taken on head.
//
// The steps are taken as they come, though replicas take all batches, then all namings, then all
// grants, then all notices. That gives the same result: batches are taken before requests, nothing follows a producer's
// leaving, a naming never follows its enrolment in one entry, and a fence affects neither.
type draft struct {
	flight
	head                      *ledger.Ledger
	entry                     *wire.Entry
	added                     []ledger.Window
	copied                    []copied
	liveBytes                 int
	liveWeight, backlogWeight int
	departureRuns             int
	now                       clock.Now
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
	c.tick(p.RoundTrip, now)
	if p.InFlightEntries < maxInFlightEntries && p.InFlightBytes < maxInFlightBytes {
		data = c.build(p, now)
		t.recent[0] += int64(len(data))
	}
	c.grant(now)
	return data, t.gathering(now) && t.boundsDue(now) || t.room == ample && (t.urgent || len(t.wanting) > 0) || len(t.requests) > 0
}

func (c *Core) build(p consensus.Pipeline, now clock.Now) []byte {
	t, index := c.term, p.NextIndex
	idle := now.Boot - t.proposedAt
	newLife := t.head.Life() == nil || t.head.Life().Id != c.id.Life
	overdue := idle >= clockEvery || idle >= idleEvery && len(t.head.Minimum()) == 0
	due := !t.gathering(now) && (t.boundsDue(now) || t.urgent && t.room == ample) ||
		idle >= requestsEvery && len(t.requests) > 0 ||
		t.room == ample && t.throttle.open(now.Boot) && slices.ContainsFunc(t.wanting, func(s *Session) bool { return c.offersBacklog(s, now) })
	if !newLife && !overdue && !due && p.Salvage == nil && p.Kept == nil {
		return nil
	}
	d := &draft{flight: flight{index: index, proposedAt: now.Boot}, head: t.head, now: now, entry: &wire.Entry{Version: wire.EntryVersion, Term: t.number}}
	if newLife { // alone, since it decides the floor of whoever enrols next
		t.beganLife = true
		d.raise(c.id.FoundedAt)
		if p.Salvage == nil { // otherwise the events that were cut off land again at their own levels first
			d.raise(wire.LevelOf(noteOf(p.GivenUp).Level))
		}
		c.enrolGivenUp(d, p.GivenUp)
		life := &wire.Life{Id: c.id.Life, Published: int64(c.id.Published)}
		if c.recovered() { // the ledger must know that, even if the survivor's log has no earlier life
			life.Published = max(life.Published, 1)
		}
		must(d.control(&wire.Control{Change: &wire.Control_BeginLife{BeginLife: life}}))
	} else if p.Salvage != nil {
		if !c.stepFirstPass(d, p.GivenUp, p.Salvage) && !overdue {
			return nil
		}
	} else if !c.stepKept(d, p.GivenUp, p.Kept) {
		if !overdue && !due {
			return nil
		}
		c.takeBatches(d)
		c.takeRequests(d)
		if !overdue && len(d.entry.Batches) == 0 && len(d.entry.Notices) == 0 && len(d.done) == 0 {
			return nil
		}
	}
	for _, w := range d.added {
		d.entry.Added = append(d.entry.Added, w.Wire())
	}
	d.entry.CellClock, d.entry.CommitLag = int64(t.pacedClock(d.entry, idle)), uint32(index-c.index)
	d.entry.Frontier = int64(c.nextFrontier(event.Time(d.entry.CellClock), now))
	d.entry.AfterNaming, t.afterNaming = t.afterNaming, min(t.afterNaming+1, mostAfterNaming)
	if len(d.entry.Namings) > 0 {
		t.afterNaming = 0
	}
	t.addRecaps(d)
	must(t.head.Close(index, d.entry, c.id.Window))
	data, err := proto.Marshal(d.entry)
	must(err)
	d.placeCopies(t.copies, data)
	t.flights, t.proposedAt = append(t.flights, d.flight), now.Boot
	return data
}

// boundsDue reports whether what is queued may have an entry, even if it is only bounds.
func (t *leaderTerm) boundsDue(now clock.Now) bool {
	return len(t.ready) > 0 && now.Boot-t.proposedAt >= t.boundsEvery()
}

// burst is the batches that have come since the last entry took any, with no lull among them.
type burst struct{ first, last time.Duration }

// gathering reports whether more of a burst is likely to come soon.
func (t *leaderTerm) gathering(now clock.Now) bool {
	return now.Boot-t.burst.last < gatherLull && now.Boot-t.burst.first < gatherFor
}

// noteArrival begins a burst or adds to it. Events that wait already are not made to wait again.
func (t *leaderTerm) noteArrival(now clock.Now) {
	if !t.urgent && (len(t.ready) == 0 || now.Boot-t.burst.last >= gatherLull) {
		t.burst.first = now.Boot
	}
	t.burst.last = now.Boot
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

// takeBatches takes live batches in order of arrival, and then backlog, oldest bound first.
func (c *Core) takeBatches(d *draft) {
	t := c.term
	for i, s := range t.ready {
		for !d.fullOfLive() && c.mayLand(s) && !s.queue[0].Backlog {
			c.take(d, s)
		}
		if d.fullOfLive() { // those that had their turn go to the back
			t.ready = append(t.ready[i+1:], t.ready[:i+1]...)
			break
		}
	}
	c.takeBacklog(d)
	t.urgent = false
	t.ready = slices.DeleteFunc(t.ready, func(s *Session) bool {
		s.ready = len(s.queue) > 0
		t.urgent = t.urgent || s.ready && !s.queue[0].Backlog && !c.tooFarAhead(s)
		return !s.ready
	})
}

func (d *draft) fullOfLive() bool {
	return d.liveBytes >= entryLiveBytes || d.liveWeight >= entryWeight
}

func (d *draft) fullOfBacklog() bool {
	return d.backlogBytes >= entryBacklogBytes || d.backlogWeight >= entryWeight
}

// take moves the first batch of s into the draft, or refuses the session.
func (c *Core) take(d *draft, s *Session) {
	b, p := c.term.dequeue(s), s.head
	if err := checkBlockLevel(b, d.head); err != nil {
		c.refuse(s, wire.RefusalKind_REFUSAL_BAD_BATCH, err)
		return
	}
	err := b.fits(s)
	if err == nil {
		err = b.granted(d.head, p)
	}
	if err == nil {
		err = c.admitAmongRivals(d, s, b)
	}
	if err != nil {
		c.refuse(s, wire.RefusalKind_REFUSAL_RESYNC, err)
		return
	}
	if !s.owns() {
		b.Bound = int64(p.Bound)
	}
	c.term.use(b.size())
	c.term.salvage.noteNewcomers(p, b)
	if b.Backlog {
		s.queuedBacklog -= int64(b.Load())
		d.backlogBytes, d.backlogEvents = d.backlogBytes+b.size(), d.backlogEvents+int(b.Count)
		d.backlogWeight += b.weight
	} else {
		d.liveBytes, d.liveWeight = d.liveBytes+b.size(), d.liveWeight+b.weight
	}
	if b.Count > 0 || event.Time(b.Bound) > p.Bound {
		landing := entry.Landing{Host: []byte(p.Host), Epoch: p.Epoch, Bound: max(event.Time(b.Bound), p.Bound)}
		if b.Count > 0 {
			landing.FirstSeq, landing.Count = event.Seq(b.FirstSeq), b.Count
			landing.Sum, landing.Block, d.entry.AllKeyed = event.Sum(b.Sum), b.Block, true
		}
		if landing.Bound > p.Bound {
			d.risen = append(d.risen, s.presence)
		}
		must(d.head.Land(&landing))
		if b.Count > 0 && len(b.CopiedTo) > 0 {
			d.copied = append(d.copied, copied{len(d.entry.Batches), b.digest})
		}
		d.entry.Batches = append(d.entry.Batches, landing.Wire())
		d.addClues(p, b)
	}
	for _, w := range b.windows {
		d.added = ledger.Merge(d.added, w)
	}
	if b.Seal {
		d.retire(p)
	}
	if b.Count > 0 {
		c.retireSettled(d, p.Host)
	}
	if !b.bare() && !b.partial && (len(d.acks) == 0 || d.acks[len(d.acks)-1] != s) {
		d.acks = append(d.acks, s)
	}
}

func (d *draft) addClues(p *ledger.Producer, b *batch) {
	if b.Count > 0 && b.Clues != nil {
		d.entry.Clues = append(d.entry.Clues, &wire.LandingClues{Host: p.Host, Epoch: uint32(p.Epoch), FirstSeq: b.FirstSeq, Clues: b.Clues})
	}
}

func (b *batch) fits(s *Session) error {
	p := s.head
	switch {
	case p.Left():
		return fmt.Errorf("%v has left", p.Producer)
	case event.Seq(b.FirstSeq) != p.Seq+1:
		return fmt.Errorf("the batch starts at seq %d, and the next of %v is %d", b.FirstSeq, p.Producer, p.Seq+1)
	case !b.continues(p.Seq, p.Sum):
		return fmt.Errorf("the journal's events up to seq %d are not those that landed for %v", p.Seq, p.Producer)
	case p.Seq+event.Seq(b.Count) > p.Limit:
		return fmt.Errorf("a copy of the journal has landed event %d of %v under another epoch", p.Limit+1, p.Producer)
	case !s.owns() && (b.Seal || p.Seq+event.Seq(b.Count) > s.reach):
		return fmt.Errorf("the journal does not speak for %v beyond seq %d", p.Producer, s.reach)
	case b.earliest < p.Bound:
		return fmt.Errorf("the batch has an event at %v, and the bound of %v is %v", b.earliest, p.Producer, p.Bound)
	}
	return nil
}

func (d *draft) fence(p *ledger.Producer, by string) {
	if p.State == wire.State_STATE_LIVE {
		d.note(p, &wire.Notice{Kind: wire.NoticeKind_NOTICE_FENCED, By: clip(by)})
	}
}

// fenceIfIdle leaves it to the journal to say when, since only that knows what is running at its seal.
func (d *draft) fenceIfIdle(p *ledger.Producer, by string) {
	if p.State == wire.State_STATE_LIVE {
		d.note(p, &wire.Notice{Kind: wire.NoticeKind_NOTICE_FENCED, By: clip(by), IfIdle: true})
	}
}

// force fences p whatever is running there, even if it has been fenced with a condition.
func (d *draft) force(p *ledger.Producer, by string) {
	if d.fence(p, by); p.IfIdle {
		n := &wire.Notice{Kind: wire.NoticeKind_NOTICE_FENCED, Host: p.Host, Epoch: uint32(p.Epoch), By: clip(by)}
		d.head.Force(n)
		d.entry.Forced = append(d.entry.Forced, n)
	}
}

func (d *draft) retire(p *ledger.Producer) {
	d.fence(p, p.Host)
	d.note(p, &wire.Notice{Kind: wire.NoticeKind_NOTICE_RETIRED})
}

func (d *draft) note(p *ledger.Producer, n *wire.Notice) {
	n.Host, n.Epoch = p.Host, uint32(p.Epoch)
	must(d.head.Note(n))
	if p.Left() {
		n.Departure = d.departureOf(p)
	}
	d.entry.Notices = append(d.entry.Notices, n)
}

func (d *draft) control(c *wire.Control) error {
	if err := d.head.Control(c); err != nil {
		return err
	}
	d.entry.Controls = append(d.entry.Controls, c)
	return nil
}

// must is for steps that have already been checked.
func must(err error) {
	if err != nil {
		panic("intake: building an entry: " + err.Error())
	}
}
