package compare

import (
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal"
	"github.com/larchpoint/plimsoll/internal/format/runs"
	"github.com/larchpoint/plimsoll/internal/format/wire"
)

// oldBranch is an epoch that release 0.1 began with the events of another copy of this journal. They
// have the branch's names there, so only their contents show whether this copy has them too.
type oldBranch struct {
	epoch  event.Epoch
	run    runs.ID
	after  event.Seq // it has none of the journal's events up to here
	landed event.Seq // of its own run

	seqs    map[event.Fingerprint][]event.Seq // the journal's events after that
	seen    event.Seq                         // how many of its events the log has shown
	reached event.Seq                         // and the last of them
	matches []match                           // in order
}

// match says that some of the journal's events follow a seq of the branch.
type match struct {
	runs.Range
	landedAfter event.Seq
}

// chooseBranches leaves out each branch whose first event cannot be the journal's, as that has landed as itself.
func (c *Comparison) chooseBranches(all []*wire.OldBranch, checked runs.Ranges) {
	for _, b := range all {
		epoch, after := event.Epoch(b.Epoch), event.Seq(b.After)
		if after < c.saved && !checked.Has(after+1) && !slices.Contains(c.memory.foreign, epoch) {
			c.branches = append(c.branches, &oldBranch{epoch: epoch, run: runs.ID(b.Run), after: after, landed: event.Seq(b.Landed)})
		}
	}
}

func (b *oldBranch) index(j *journal.Journal, events runs.Ranges) error {
	b.seqs = map[event.Fingerprint][]event.Seq{}
	return eachFingerprint(j, events, func(seq event.Seq, f event.Fingerprint) { b.seqs[f] = append(b.seqs[f], seq) })
}

// last is the journal's last event that the branch has, or the one before its first.
func (b *oldBranch) last() event.Seq {
	if len(b.matches) == 0 {
		return b.after
	}
	return b.matches[len(b.matches)-1].Through
}

// match looks for each of a landing's events. A branch kept their order, and may have left some out.
func (b *oldBranch) match(first event.Seq, landed []event.Fingerprint) {
	for i, f := range landed {
		b.reached = first + event.Seq(i)
		if b.reached > b.landed {
			return
		}
		b.seen++
		next, _ := slices.BinarySearch(b.seqs[f], b.last()+1)
		if next < len(b.seqs[f]) {
			b.add(b.seqs[f][next], b.reached)
		}
	}
}

func (b *oldBranch) add(seq, landedSeq event.Seq) {
	if n := len(b.matches); n > 0 {
		m := &b.matches[n-1]
		if m.Through+1 == seq && m.landedAfter+(seq-m.After) == landedSeq {
			m.Through = seq
			return
		}
	}
	b.matches = append(b.matches, match{runs.Range{After: seq - 1, Through: seq}, landedSeq - 1})
}

// followBranches names the events that old branches have as those do. The events after the last take
// that branch's next names, as it may have yet to land them. A later comparison checks those.
func (c *Comparison) followBranches(branches []*oldBranch) []runs.Renaming {
	table := c.j.State().Enrolment.Runs
	var renamings []runs.Renaming
	var latest *oldBranch
	for _, b := range branches {
		for _, m := range b.matches {
			renamings = append(renamings, table.Renamings(m.Range, b.run, m.landedAfter)...)
		}
		mayGoOn := len(b.matches) > 0 || b.landed == 0
		if mayGoOn && (latest == nil || b.last() >= latest.last()) {
			latest = b
		}
	}
	if latest == nil {
		return nil
	}
	var named event.Seq
	if n := len(latest.matches); n > 0 {
		m := latest.matches[n-1]
		named = m.landedAfter + (m.Through - m.After)
	}
	rest := runs.Range{After: latest.last(), Through: min(table.RunEnd(latest.after+1), c.saved)}
	return append(renamings, table.Renamings(rest, latest.run, named)...)
}

// releasedEvents is those that release 0.1 saved. One run stands for all its copies of an epoch.
func releasedEvents(state journal.State) runs.Ranges {
	events := state.Enrolment.Runs.Of(runs.Derived(state.Enrolment.JournalID, ""))
	for _, past := range state.Past {
		events = events.With(state.Enrolment.Runs.Of(runs.Derived(past.Enrolment.JournalID, "")))
	}
	return events
}

// followsAGap reports whether release 0.1 carried an event to this epoch from beyond some that it left
// out. A twin that has those may have taken this epoch's names, and would call the event by a later one.
func followsAGap(state journal.State, seq event.Seq) bool {
	e := state.Enrolment
	released := e.Runs.Of(runs.Derived(e.JournalID, ""))
	return released.Has(seq) && seq <= state.Carried && len(e.Carry) > 1 && seq > e.Carry[0].Through-e.Carry[0].After
}
