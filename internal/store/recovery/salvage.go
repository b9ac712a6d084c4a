package recovery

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

// reviewEvery is how often the leader looks for kept events that need wait no longer.
const reviewEvery = 100 * time.Millisecond

// salvage is what one term of a leader knows about the kept events.
type salvage struct {
	// epochs has the epochs for which something may be left to do, by host and epoch.
	epochs []*salvaged
	// byID has every epoch of the note whose names are known, including those that have been dropped from the list above.
	byID map[event.Producer]*salvaged
	// hosts has an entry for the host of each of epochs.
	hosts map[string]*newcomers
	// level is the level that the earlier life had reached.
	level int
	// passing is true during a pass over the parts.
	passing bool
	search  search
	// reviewedAt is the boot time at which the leader last looked for events that can land.
	reviewedAt time.Duration
}

// salvaged is the progress of one epoch of the earlier life.
type salvaged struct {
	*wire.GivenUpEpoch
	keptEvents
	earlier  *salvaged        // the previous epoch of the same host, or nil
	branch   *ledger.Producer // the epoch that takes over once producer has been declared lost, or nil
	rest     runs.Ranges      // the seqs that the events of branch had in the earlier life
	due      bool             // whether the present pass lands events of this epoch
	began    event.Seq        // the last seq that had landed when the present pass began
	readable event.Seq        // no pass tries to go beyond this seq, since one has failed to land the next event
	sought   event.Seq        // the last event whose retries the present search looks for
}

// keptEvents is the kept events of one epoch, by the names and seqs that they had in the earlier life.
type keptEvents struct {
	table    runs.Table       // the name of each seq
	saved    runs.Ranges      // the seqs that the parts have
	producer *ledger.Producer // the epoch's row in the head ledger
}

// StepFirstPass takes the next step of the pass that comes before any host is heard. It reports whether it has taken
// a step. If it has, d must take nothing else.
func (r *Salvager) StepFirstPass(d *draft.Draft, note []byte, parts consensus.Salvage) bool {
	if s := r.salvage; s != nil {
		return s.passing && r.stepPass(d, s, parts)
	}
	s := r.loadSalvage(d, note)
	for _, e := range s.epochs { // each epoch takes the last names that it had in the earlier life
		p := e.producer
		if tail := e.table.From(p.Seq); !p.Left() && !p.Closed && (!slices.Equal(tail, p.Runs.From(p.Seq)) || e.Naming.MaxSkewMs > p.MaxSkewMS) {
			d.Name(p, &wire.Naming{Runs: tail.Wire(), MaxSkewMs: e.Naming.MaxSkewMs})
		}
	}
	r.markDue(d, s)
	s.passing = true
	return true
}

// StepKept is StepFirstPass for the time after the first pass, when hosts are heard too. parts is nil if none are kept.
func (r *Salvager) StepKept(d *draft.Draft, note []byte, parts consensus.Salvage) bool {
	s := r.salvage
	switch {
	case parts == nil:
		return false
	case s == nil:
		r.loadSalvage(d, note)
	case s.passing:
		return r.stepPass(d, s, parts)
	case s.search.stage == reading:
		r.stepSearch(d, s, parts)
	case d.Now.Boot-s.reviewedAt >= reviewEvery:
		s.reviewedAt = d.Now.Boot
		if s.passing = r.markDue(d, s); !s.passing {
			return r.release(d, s, parts)
		}
	}
	return false
}

func (r *Salvager) loadSalvage(d *draft.Draft, note []byte) *salvage {
	s := &salvage{byID: map[event.Producer]*salvaged{}, hosts: map[string]*newcomers{}, level: wire.LevelOf(noteOf(note).Level)}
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
	r.salvage = s
	return s
}

// shared is the last event that the ledger calls by its earlier name. A copy of the journal may have renamed the later events.
func (e keptEvents) shared() event.Seq { return e.table.Shared(e.producer.Runs) }

// unlanded is the kept events that have not landed under their own epoch.
func (e keptEvents) unlanded() runs.Ranges {
	return e.saved.Without(runs.Between(0, min(e.producer.Seq, e.shared())))
}

func (e keptEvents) branchID() []byte {
	return fmt.Appendf(nil, "%s%d %d", ledger.KeptPrefix, e.producer.Epoch, e.producer.Seq)
}

// findBranch looks for the epoch that has taken over e's events, if e's own epoch has been declared lost.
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

// listKept has the ledger list the kept events that have yet to land. It reports whether that has added to the entry.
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

// branchOff follows the loss of p, on any leader, whether or not that leader has the parts. It enrols an epoch
// that holds the watermark for p's kept events.
func (r *Salvager) branchOff(d *draft.Draft, p *ledger.Producer) {
	at := slices.IndexFunc(d.Head.Kept(), func(k *wire.KeptEpoch) bool { return k.Host == p.Host && event.Epoch(k.Epoch) == p.Epoch })
	if at < 0 || isPastRecovery(d, p) {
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
	if s := r.salvage; s != nil && s.byID[p.Producer] != nil {
		s.byID[p.Producer].findBranch(d.Head)
	}
}

// next returns the epoch under which kept events may land now, and those events by their earlier seqs. It returns no
// events while the journal is connected, since the journal then sends its own.
func (r *Salvager) next(e *salvaged) (*ledger.Producer, runs.Ranges) {
	p := e.producer
	if b := e.branch; b != nil && !b.Left() {
		var events runs.Ranges
		var before event.Seq
		for _, seqs := range e.rest {
			if after, through := max(b.Seq, before), min(b.Limit, before+seqs.Through-seqs.After); after < through {
				events.Add(seqs.After+after-before, seqs.After+through-before)
			}
			before += seqs.Through - seqs.After
		}
		return b, events.Through(e.readable)
	}
	if p.Left() || r.leader.Attended(p) {
		return p, nil
	}
	last := min(e.saved.Reach(p.Seq), e.shared(), p.Limit, e.readable)
	if p.Closed {
		last = min(last, p.Runs.Find(p.Owes).Reach(p.Seq))
	}
	return p, runs.Between(p.Seq, max(last, p.Seq))
}

// markDue chooses the epochs of the next pass, and reports whether there are any.
func (r *Salvager) markDue(d *draft.Draft, s *salvage) (some bool) {
	for _, e := range s.epochs {
		under, events := r.next(e)
		e.due, e.began = len(events) > 0 && !r.mustWait(d, e) || r.mayEnd(e), under.Seq
		some = some || e.due
	}
	return some
}

// mustWait reports whether an earlier epoch of e's host lacks events that only its journal can send.
func (r *Salvager) mustWait(d *draft.Draft, e *salvaged) bool {
	for e = e.earlier; e != nil; e = e.earlier {
		if p := e.producer; !hasMovedOn(d, p) {
			if _, events := r.next(e); e.Partial || p.Seq+events.Count() < event.Seq(e.Seq) {
				return true
			}
		}
	}
	return false
}

func hasMovedOn(d *draft.Draft, p *ledger.Producer) bool { return p.Left() || isPastRecovery(d, p) }

// isPastRecovery reports whether p's bound is past all that was saved before the recovery.
func isPastRecovery(d *draft.Draft, p *ledger.Producer) bool {
	return p.Bound > max(d.Cell.Began, d.Cell.Published).Add(draft.LeadOf(p))
}

// release gives up the parts if no epoch can have a use for them, and otherwise keeps them for another pass. It reports
// whether it has added to the entry.
func (r *Salvager) release(d *draft.Draft, s *salvage, parts consensus.Salvage) bool {
	s.epochs = slices.DeleteFunc(s.epochs, func(e *salvaged) bool {
		if e.branch != nil {
			return e.branch.Left()
		}
		return hasMovedOn(d, e.producer) || len(e.unlanded()) == 0 && !e.complete()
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

// stepPass lands the next part that has events which are due, or ends the pass. It returns false while it waits for a part to be read.
func (r *Salvager) stepPass(d *draft.Draft, s *salvage, parts consensus.Salvage) bool {
	for len(d.Entry.Batches) == 0 {
		data, more := parts.Next()
		if !more {
			r.endPass(d, s)
			r.release(d, s, parts)
			s.listKept(d)
			return true
		}
		if data == nil {
			return false
		}
		var part wire.Entry
		draft.Must(proto.Unmarshal(data, &part))
		for _, b := range part.Batches {
			if e := s.byID[event.Producer{Host: b.Host, Epoch: event.Epoch(b.Epoch)}]; e != nil && e.due && !r.awaitsSearch(s, e, b, &part) {
				r.landAgain(d, e, b, &part)
			}
		}
	}
	return true
}

// landAgain lands as much of an old batch as follows what has landed.
func (r *Salvager) landAgain(d *draft.Draft, e *salvaged, old *wire.Landing, part *wire.Entry) {
	p, events := r.next(e)
	oldFirst := event.Seq(old.FirstSeq)
	switch {
	case len(events) == 0 || r.mustWait(d, e):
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
	if err == nil && (p.Is(e.branch) || count < int(old.Count)) {
		err = b.Narrow(skip, count)
	}
	if err != nil || checked.NewChecker(p.Producer, d.Cell.Window).Check(b) != nil || b.Earliest < p.Bound {
		return
	}
	if n := r.salvage.beforeRepeat(p.Host, b); n < count {
		e.readable = events[0].After + event.Seq(n)
		r.landAgain(d, e, old, part)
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
	r.leader.Salvaged(p, b)
}

// complete reports whether an epoch that had closed or retired in the earlier life has all its events again, and has yet to close
// or retire in this life. An epoch that had been declared lost is left for an operator to declare lost again.
func (e *salvaged) complete() bool {
	p, hadEnded := e.producer, e.Naming.Closed || e.State == wire.State_STATE_RETIRED
	return hadEnded && !p.Left() && !p.Closed && p.Seq == event.Seq(e.Seq) && e.shared() >= p.Seq
}

func (r *Salvager) mayEnd(e *salvaged) bool { return e.complete() && !r.leader.Attended(e.producer) }

// endPass closes or retires the epochs that are complete, and notes where the pass could get no further.
func (r *Salvager) endPass(d *draft.Draft, s *salvage) {
	s.passing = false
	d.Raise(s.level)
	for _, e := range s.epochs {
		if p, events := r.next(e); e.due && !s.hosts[p.Host].waits && len(events) > 0 && p.Seq == e.began {
			e.readable = events[0].After
		}
		switch p := e.producer; {
		case !r.mayEnd(e):
		case e.Naming.Closed:
			d.Name(p, &wire.Naming{Runs: p.Runs.From(p.Seq).Wire(), Closed: true, Owes: e.Naming.Owes})
		default:
			d.Retire(p)
		}
	}
	for _, e := range s.epochs {
		r.leader.RetireSettled(d, e.producer.Host)
	}
	s.advanceSearch(d)
}
