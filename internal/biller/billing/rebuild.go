package billing

import (
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing/fold"
	"github.com/larchpoint/plimsoll/internal/biller/billing/rules"
	"github.com/larchpoint/plimsoll/internal/biller/billing/state"
	"github.com/larchpoint/plimsoll/internal/biller/billing/upgrade"
)

// The summaries of format 2 were made by other rules. They have no names, keep each cell apart, and do
// not say whether a take was a claim, which terms a stay gave itself, or that a stop came before a
// renew. The cells' logs do. So when such a Book is revised, all that they retain from before
// State.Since goes to the archive as steps. A summary then counts only for what the logs have dropped.

// Rebuild archives the cells' events from before the upgrade, if a round that begins at a time needs them.
// It must come before that round. If it reports true, the Book should be saved first: the cells may drop
// those events, and the round could then not be billed again in the same way.
func (b *Book) Rebuild(start event.Time) (rebuilt bool, err error) {
	if b.UpgradedCells == 0 || b.Rebuilt || !b.revisesAt(start) {
		return false, nil
	}
	defer b.Guard.Hold()()
	for cell := range b.UpgradedCells {
		err := upgrade.ArchiveLog(b.store, b.Since, func(visit func(fold.Batch) bool) error {
			return b.Reread(cell, event.Unset, Filter{Before: b.Since}, visit)
		})
		if err != nil {
			return false, err
		}
	}
	b.Rebuilt = true
	return true, nil
}

// wasJoined reports whether release 0.2 may have charged a name that is being revised by steps that it never
// saved. It made those for the names that may still run and had been in several cells.
func (w *worker) wasJoined() bool {
	if !w.book.Disjoint {
		return false
	}
	cells := map[int]bool{}
	for i := range w.steps {
		if s := &w.steps[i]; s.Place < w.book.Since {
			cells[w.book.CellOf(s)] = true
		}
	}
	runsOn := func(c rules.Cover) bool { return c.To > w.book.Since }
	return len(cells) > 1 && (slices.ContainsFunc(w.before.Covers, runsOn) || slices.ContainsFunc(w.after.Covers, runsOn))
}

// doubtUnjoined has the first whole window after a revision say so, if the logs lacked events whose leases may outlast the upgrade.
func (b *Book) doubtUnjoined() {
	if b.Unjoined && b.AsOf > b.FormerUntil {
		const detail = "a cell had dropped events whose leases may outlast the upgrade; such a sandbox is charged as release 0.1 last knew it, " +
			"and in both cells if it had moved between them"
		b.totals.unresolved[Unresolved{For: b.Since, Reason: BeforeHistory, Detail: detail}] = true
		b.Unjoined = false
	}
}

// doubtSummaries records a name as unresolved if what it is charged rests on what only a summary says.
func (w *worker) doubtSummaries(sb *state.Sandbox, arrivals []fold.Arrival, verdict *rules.Verdict) {
	if !slices.ContainsFunc(w.steps, func(s rules.Step) bool { return s.Place < w.book.Since }) {
		return
	}
	recent := func(s rules.Step) bool {
		return s.Flags&rules.Summary != 0 && s.Last()+max(s.Reach(), rules.AssumedLease) > w.book.Since
	}
	if w.revising && slices.ContainsFunc(w.steps, recent) {
		w.lacksLog.Store(true)
	}
	var covers []rules.Cover
	for _, c := range verdict.Covers {
		if w.revising && c.To > w.book.Since || c.From < w.End && c.To > w.Start {
			covers = append(covers, c)
		}
	}
	if len(covers) > 0 && (w.coverTwice(covers, verdict) || slices.ContainsFunc(w.steps, func(s rules.Step) bool { return w.misleads(&s, covers) })) {
		w.unresolve(sb, arrivals, w.book.Since-1, BeforeHistory)
	}
}

// coverTwice reports whether stays from before the upgrade cover a name in two cells at once, unless each
// cell still had its claim. Either the closed windows have charged one sandbox twice, or nothing says
// whether there are two.
func (w *worker) coverTwice(covers []rules.Cover, verdict *rules.Verdict) bool {
	old := slices.DeleteFunc(slices.Clone(covers), func(c rules.Cover) bool { return verdict.Stays[c.Stay].From >= w.book.Since })
	return slices.ContainsFunc(old, func(c rules.Cover) bool {
		beside := func(d rules.Cover) bool {
			return d.Cell != c.Cell && max(c.From, d.From, w.book.Since) < min(c.To, d.To)
		}
		claimed := func(s rules.Step) bool {
			return isKnownClaim(&s) && s.Place < w.book.Since && w.book.CellOf(&s) == int(c.Cell)
		}
		return slices.ContainsFunc(old, beside) && !slices.ContainsFunc(w.steps, claimed)
	})
}

// isKnownClaim reports whether a step begins with a claim that is no guess. Release 0.2 made summaries
// of epoch 0 from the takes that it read again.
func isKnownClaim(s *rules.Step) bool {
	return s.Kind == event.Claim && (s.Flags&rules.Summary == 0 || s.Epoch == 0)
}

// misleads reports whether a step is a summary that may be wrong about some covers of its name.
func (w *worker) misleads(s *rules.Step, covers []rules.Cover) bool {
	if s.Flags&rules.Summary == 0 || w.former && !w.revising {
		return false
	}
	given, heard := uint8(0), false
	for i := range w.steps {
		if later := &w.steps[i]; later.Flags&(rules.Summary|rules.StandIn) == 0 && later.Place >= s.Place {
			if isKnownClaim(later) && w.book.CellOf(later) == w.book.CellOf(s) {
				return false
			}
			given, heard = given|later.Given, heard || later.Host == s.Host && later.Place < w.book.Since
		}
	}
	runs := s.Stop == 0 && !rules.IsStop(s.Kind) && s.Until+s.Reach() > w.book.Since
	lacksItsSize := func(c rules.Cover) bool { return !c.Sized() && s.Sized() && int(c.Cell) != w.book.CellOf(s) }
	return s.Flags&rules.Borrowed != 0 && s.Given&^given != 0 || slices.ContainsFunc(covers, lacksItsSize) ||
		w.revising && runs && !heard && !w.shard.Unnamed // its last event may have raced a stop
}

// history makes all the steps of a name into those that are judged. It overwrites them.
func (b *Book) history(steps []rules.Step, former bool) []rules.Step {
	return upgrade.Sources{Names: b.Names, Since: b.Since}.Reconcile(steps, former)
}
