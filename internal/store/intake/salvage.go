package intake

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/clue"
	"github.com/larchpoint/plimsoll/internal/format/entry"
	"github.com/larchpoint/plimsoll/internal/format/runs"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/store/checked"
	"github.com/larchpoint/plimsoll/internal/store/consensus"
	"github.com/larchpoint/plimsoll/internal/store/draft"
	"github.com/larchpoint/plimsoll/internal/store/enrol"
	"github.com/larchpoint/plimsoll/internal/store/ledger"
)

// A life that went back lands again the events that were cut off, with their names, times and clues. It makes
// one pass over them before it hears any host or operator, and more as they are needed. It keeps two invariants:
//
//  1. No event lands before an earlier one of its host that a journal may yet send. So a host stops at its
//     first event that the damage took, and all that lands before a loss has the epoch and seq that it had.
//  2. An event is kept until it has landed. If its epoch is declared lost first, it lands under a new one, as
//     a damaged journal's do. The ledger lists the kept events, so whichever replica leads then waits for them.
//
// Each step is judged by the ledger, so a new term can begin them again.

// reviewEvery is how often the leader looks for kept events that need wait no longer.
const reviewEvery = 100 * time.Millisecond

// salvage is what one term knows of the kept events.
type salvage struct {
	epochs     []*salvaged // by host and epoch, until nothing is left to do for them
	byID       map[event.Producer]*salvaged
	hosts      map[string]*newcomers // of those epochs
	level      int                   // that the earlier life had reached
	passing    bool
	search     search
	mostKeys   int // in one search
	reviewedAt time.Duration
}

type salvaged struct {
	*wire.GivenUpEpoch
	keptEvents
	earlier  *salvaged        // of the same host
	branch   *ledger.Producer // takes over when the producer is lost
	rest     runs.Ranges      // the events of the branch
	due      bool             // in this pass
	began    event.Seq        // what had landed before it
	readable event.Seq        // a pass could not land the event after this
	sought   event.Seq        // the last whose retries the search looks for
}

// keptEvents is those of one epoch, by the names and seqs that they had.
type keptEvents struct {
	table    runs.Table
	saved    runs.Ranges
	producer *ledger.Producer
}

// stepFirstPass reports whether it has taken a step, which needs an entry of its own.
func (c *Core) stepFirstPass(d *draft.Draft, note []byte, parts consensus.Salvage) bool {
	if s := c.term.salvage; s != nil {
		return s.passing && c.stepPass(d, s, parts)
	}
	s := c.loadSalvage(d, note)
	for _, e := range s.epochs { // each takes the last names that it had
		p := e.producer
		if tail := e.table.From(p.Seq); !p.Left() && !p.Closed && (!slices.Equal(tail, p.Runs.From(p.Seq)) || e.Naming.MaxSkewMs > p.MaxSkewMS) {
			d.Name(p, &wire.Naming{Runs: tail.Wire(), MaxSkewMs: e.Naming.MaxSkewMs})
		}
	}
	c.markDue(s)
	s.passing = true
	return true
}

// stepKept is stepFirstPass for the time after that, when hosts are heard too.
func (c *Core) stepKept(d *draft.Draft, note []byte, parts consensus.Salvage) bool {
	s := c.term.salvage
	switch {
	case parts == nil:
		return false
	case s == nil:
		c.loadSalvage(d, note)
	case s.passing:
		return c.stepPass(d, s, parts)
	case s.search.stage == reading:
		c.stepSearch(d, s, parts)
	case d.Now.Boot-s.reviewedAt >= reviewEvery:
		s.reviewedAt = d.Now.Boot
		if s.passing = c.markDue(s); !s.passing {
			return c.release(d, s, parts)
		}
	}
	return false
}

func (c *Core) loadSalvage(d *draft.Draft, note []byte) *salvage {
	s := &salvage{byID: map[event.Producer]*salvaged{}, hosts: map[string]*newcomers{}, mostKeys: maxWatchedKeys, level: wire.LevelOf(noteOf(note).Level)}
	for _, known := range givenUpIn(note) {
		if p := d.Head.Producer(draft.ProducerOf(known.Enrolled)); known.Naming != nil && p != nil {
			e := &salvaged{GivenUpEpoch: known, keptEvents: keptEvents{tableOf(known.Naming), runs.RangesOf(known.Saved), p}, readable: runs.End}
			e.findBranch(d.Head)
			s.byID[p.Producer] = e
		}
	}
	s.epochs = slices.SortedFunc(maps.Values(s.byID), func(a, b *salvaged) int { return a.producer.Compare(b.producer.Producer) })
	for i, e := range s.epochs {
		if i > 0 && s.epochs[i-1].producer.Host == e.producer.Host {
			e.earlier = s.epochs[i-1]
		}
	}
	s.watchNewcomers(d.Head)
	c.term.salvage = s
	return s
}

// shared is the last event that the ledger calls by the name that it had. A copy of the journal may have renamed the rest.
func (e keptEvents) shared() event.Seq { return e.table.Shared(e.producer.Runs) }

// unlanded is the kept events that have not landed under their own epoch.
func (e keptEvents) unlanded() runs.Ranges {
	return e.saved.Without(runs.Between(0, min(e.producer.Seq, e.shared())))
}

func (e keptEvents) branchID() []byte {
	return fmt.Appendf(nil, "%s%d %d", ledger.KeptPrefix, e.producer.Epoch, e.producer.Seq)
}

// findBranch follows the loss of e's epoch.
func (e *salvaged) findBranch(head *ledger.Ledger) {
	if e.producer.State != wire.State_STATE_LOST {
		return
	}
	e.rest, e.due, e.readable = e.unlanded(), false, runs.End
	for _, other := range head.Epochs(e.producer.Host) {
		// An earlier recovery may have listed other events.
		if bytes.Equal(other.Enrolled.JournalId, e.branchID()) && slices.Equal(other.Runs, e.table.Select(e.rest, 0)) {
			e.branch = other
		}
	}
}

// listKept has the ledger list the events that a pass has left.
func (s *salvage) listKept(d *draft.Draft) (changed bool) {
	list := new(wire.Kept)
	for _, e := range s.epochs {
		if p, seqs := e.producer, e.unlanded(); !p.Left() && len(seqs) > 0 {
			names := e.table.From(min(p.Seq, e.shared()))
			list.Epochs = append(list.Epochs, &wire.KeptEpoch{Host: p.Host, Epoch: uint32(p.Epoch), Runs: names.Wire(), Seqs: seqs.Wire()})
		}
	}
	if changed = !proto.Equal(list, &wire.Kept{Epochs: d.Head.Kept()}); changed {
		draft.Must(d.Control(&wire.Control{Change: &wire.Control_Kept{Kept: list}}))
	}
	return changed
}

// branchOff comes with the loss of p, on any leader. It enrols an epoch that holds the watermark for the kept events.
func (c *Core) branchOff(d *draft.Draft, p *ledger.Producer) {
	at := slices.IndexFunc(d.Head.Kept(), func(k *wire.KeptEpoch) bool { return k.Host == p.Host && event.Epoch(k.Epoch) == p.Epoch })
	if at < 0 || c.isPastRecovery(p) {
		return
	}
	listed := d.Head.Kept()[at]
	kept := keptEvents{tableOf(&wire.Naming{Runs: listed.Runs}), runs.RangesOf(listed.Seqs), p}
	rest := kept.unlanded()
	owes := kept.table.Names(rest).Without(d.Head.Landed(p.Host))
	if delete(owes, runs.Repeats); len(owes) == 0 {
		return
	}
	_, err := d.Enrol(&wire.Notice{
		Kind: wire.NoticeKind_NOTICE_ENROLLED, Host: p.Host, Epoch: uint32(enrol.EpochAbove(d, p.Host, 0)), JournalId: kept.branchID(), Floor: int64(p.Bound),
		Branch: &wire.Branch{Epoch: uint32(p.Epoch), Seq: uint64(rest[0].After)},
		Naming: &wire.Naming{Runs: kept.table.Select(rest, 0).Wire(), Closed: true, Owes: owes.Wire(), MaxSkewMs: p.MaxSkewMS},
	})
	draft.Must(err)
	if s := c.term.salvage; s != nil && s.byID[p.Producer] != nil {
		s.byID[p.Producer].findBranch(d.Head)
	}
}

// next returns the epoch under which kept events may land now, and those events by the seqs that they had.
// A journal that is connected sends its own.
func (c *Core) next(e *salvaged) (*ledger.Producer, runs.Ranges) {
	p := e.producer
	if b := e.branch; b != nil && !b.Left() {
		var events runs.Ranges
		var before event.Seq
		for _, r := range e.rest {
			if after, through := max(b.Seq, before), min(b.Limit, before+r.Through-r.After); after < through {
				events.Add(r.After+after-before, r.After+through-before)
			}
			before += r.Through - r.After
		}
		return b, events.Through(e.readable)
	}
	if p.Left() || c.attended(p) {
		return p, nil
	}
	last := min(e.saved.Reach(p.Seq), e.shared(), p.Limit, e.readable)
	if p.Closed {
		last = min(last, p.Runs.Find(p.Owes).Reach(p.Seq))
	}
	return p, runs.Between(p.Seq, max(last, p.Seq))
}

func (c *Core) attended(p *ledger.Producer) bool {
	at := c.term.presence[p.Producer]
	return at != nil && len(at.sessions) > 0
}

// markDue chooses the epochs of the next pass, and reports whether there are any.
func (c *Core) markDue(s *salvage) (some bool) {
	for _, e := range s.epochs {
		under, events := c.next(e)
		e.due, e.began = len(events) > 0 && !c.mustWait(e) || c.mayEnd(e), under.Seq
		some = some || e.due
	}
	return some
}

// mustWait reports whether an earlier epoch of e's host lacks events that only its journal can send.
func (c *Core) mustWait(e *salvaged) bool {
	for e = e.earlier; e != nil; e = e.earlier {
		if p := e.producer; !c.hasMovedOn(p) {
			if _, events := c.next(e); e.Partial || p.Seq+events.Count() < event.Seq(e.Seq) {
				return true
			}
		}
	}
	return false
}

func (c *Core) hasMovedOn(p *ledger.Producer) bool { return p.Left() || c.isPastRecovery(p) }

// isPastRecovery reports whether p's bound is past all that was saved before the recovery.
func (c *Core) isPastRecovery(p *ledger.Producer) bool {
	return p.Bound > max(c.id.Began, c.id.Published).Add(draft.LeadOf(p))
}

// release gives up the parts if no epoch can have a use for them. It reports whether that has added to the entry.
func (c *Core) release(d *draft.Draft, s *salvage, parts consensus.Salvage) bool {
	s.epochs = slices.DeleteFunc(s.epochs, func(e *salvaged) bool {
		if e.branch != nil {
			return e.branch.Left()
		}
		return c.hasMovedOn(e.producer) || len(e.unlanded()) == 0 && !e.complete()
	})
	needed := map[string]bool{}
	for _, e := range s.epochs {
		needed[e.producer.Host] = true
	}
	maps.DeleteFunc(s.hosts, func(host string, _ *newcomers) bool { return !needed[host] })
	if len(s.epochs) > 0 {
		parts.Keep()
		return false
	}
	parts.Done()
	return s.listKept(d)
}

// stepPass reports whether it has taken a step.
func (c *Core) stepPass(d *draft.Draft, s *salvage, parts consensus.Salvage) bool {
	for len(d.Entry.Batches) == 0 {
		data, more := parts.Next()
		if !more {
			c.endPass(d, s)
			c.release(d, s, parts)
			s.listKept(d)
			return true
		}
		if data == nil {
			return false
		}
		var part wire.Entry
		draft.Must(proto.Unmarshal(data, &part))
		for _, b := range part.Batches {
			if e := s.byID[event.Producer{Host: b.Host, Epoch: event.Epoch(b.Epoch)}]; e != nil && e.due && !c.awaitsSearch(s, e, b, &part) {
				c.landAgain(d, e, b, &part)
			}
		}
	}
	return true
}

// landAgain lands as much of an old batch as follows what has landed.
func (c *Core) landAgain(d *draft.Draft, e *salvaged, old *wire.Landing, part *wire.Entry) {
	p, events := c.next(e)
	oldFirst := event.Seq(old.FirstSeq)
	switch {
	case len(events) == 0 || c.mustWait(e):
		e.due = false
		return
	case events[0].After+1 < oldFirst: // a part could not be read
		e.readable = events[0].After
		return
	case events[0].After+1 >= oldFirst+event.Seq(old.Count):
		return
	}
	clues, err := clue.In(part, e.producer.Producer, oldFirst, int(old.Count))
	skip := int(events[0].After + 1 - oldFirst)
	count := min(int(old.Count)-skip, int(events[0].Through-events[0].After))
	b := &checked.Batch{Batch: &wire.Batch{
		FirstSeq: uint64(p.Seq + 1), SumBefore: uint64(p.Sum), Count: old.Count, Sum: old.Sum, Block: old.Block, Bound: old.Bound,
		Clues: clues.Wire(events[0].After+1, count),
	}}
	if err == nil && (p == e.branch || count < int(old.Count)) {
		err = b.Narrow(skip, count)
	}
	if err != nil || checked.NewChecker(p.Producer, c.id.Window).Check(b) != nil || b.Earliest < p.Bound {
		return
	}
	if n := c.term.salvage.beforeRepeat(p.Host, b); n < count {
		e.readable = events[0].After + event.Seq(n)
		c.landAgain(d, e, old, part)
		return
	}
	landing := entry.Landing{Host: []byte(p.Host), Epoch: p.Epoch, FirstSeq: p.Seq + 1, Count: b.Count, Sum: event.Sum(b.Sum), Block: b.Block, Bound: p.Bound}
	if !p.Closed {
		landing.Bound = max(p.Bound, event.Time(b.Bound))
	}
	if d.Land(p, &landing, b.Clues, b.Windows) != nil {
		return
	}
	d.Raise(part.LevelAfter())
	d.Entry.AllKeyed = part.AllKeyed // the entry has no batch of another part
	c.warnRivals(p, b)
}

// complete reports whether an epoch that had closed or retired has all its events, and has yet to do so again.
// A loss is for an operator to repeat.
func (e *salvaged) complete() bool {
	p, hadEnded := e.producer, e.Naming.Closed || e.State == wire.State_STATE_RETIRED
	return hadEnded && !p.Left() && !p.Closed && p.Seq == event.Seq(e.Seq) && e.shared() >= p.Seq
}

func (c *Core) mayEnd(e *salvaged) bool { return e.complete() && !c.attended(e.producer) }

func (c *Core) endPass(d *draft.Draft, s *salvage) {
	s.passing = false
	d.Raise(s.level)
	for _, e := range s.epochs {
		if p, events := c.next(e); e.due && !s.hosts[p.Host].waits && len(events) > 0 && p.Seq == e.began {
			e.readable = events[0].After
		}
		switch p := e.producer; {
		case !c.mayEnd(e):
		case e.Naming.Closed:
			d.Name(p, &wire.Naming{Runs: p.Runs.From(p.Seq).Wire(), Closed: true, Owes: e.Naming.Owes})
		default:
			d.Retire(p)
		}
	}
	for _, e := range s.epochs {
		c.term.registrar.RetireSettled(d, e.producer.Host)
	}
	s.advanceSearch(d)
}
