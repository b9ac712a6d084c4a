package billing

import (
	"errors"
	"math"
	"slices"
	"strings"
	"unsafe"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing/history"
	"github.com/larchpoint/plimsoll/internal/biller/billing/rules"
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
	for cell := range b.UpgradedCells {
		var failed error
		r := rereading{book: b, names: map[rereadName]*[]rules.Step{}}
		err := b.Reread(cell, event.Unset, Filter{Before: b.Since}, func(batch Batch) bool {
			if r.add(batch); r.bytes > b.MaxBytes/8 {
				failed = r.archive()
			}
			return failed == nil
		})
		if err == nil && failed == nil {
			failed = r.archive()
		}
		if err != nil || failed != nil {
			return false, errors.Join(err, failed)
		}
	}
	b.Rebuilt = true
	return true, nil
}

// rereading has the steps of one cell that have been read again, and are not yet archived.
type rereading struct {
	book  *Book
	names map[rereadName]*[]rules.Step
	bytes int64
	room  []event.Time
}

// rereadName is a sandbox in one journal.
type rereadName struct {
	host            uint32
	epoch           event.Epoch
	tenant, sandbox string
}

func (r *rereading) add(batch Batch) {
	const stepBytes, nameBytes = 2 * int64(unsafe.Sizeof(rules.Step{})), 150
	places, host := batch.Times, r.book.hostNumber(rules.Host{Cell: batch.Cell, Name: batch.Host})
	if len(batch.Moves) > 0 {
		r.room = placesOf(batch.Columns, r.room)
		places = r.room
	}
	byShape := make([]*[]rules.Step, len(batch.Shapes))
	for i, ref := range batch.Refs {
		shape := &batch.Shapes[ref]
		name := rereadName{host, batch.Epoch, shape.Tenant, shape.Sandbox}
		if byShape[ref] == nil {
			byShape[ref] = r.names[name]
		}
		if batch.Times[i] >= r.book.Since {
			if steps := byShape[ref]; steps != nil { // the last step cannot go on past this event
				(*steps)[len(*steps)-1].Flags |= rules.Reread
			}
			continue
		}
		if byShape[ref] == nil {
			name.tenant, name.sandbox = strings.Clone(name.tenant), strings.Clone(name.sandbox)
			byShape[ref] = new([]rules.Step)
			r.names[name] = byShape[ref]
			r.bytes += nameBytes + int64(len(name.tenant)+len(name.sandbox))
		}
		seq, steps := batch.FirstSeq+event.Seq(i), byShape[ref]
		s := rules.Step{Place: places[i], Before: places[i], Until: places[i], Seq: seq, LastSeq: seq, Host: host, Epoch: batch.Epoch, Kind: batch.Types[i]}
		if !rules.IsStop(s.Kind) {
			s.Terms = rules.TermsOf(shape.Sizes)
		} else if event.IsAssumed(shape.Labels) {
			s.Flags = rules.Assumed
		}
		if n := len(*steps); n == 0 || !(*steps)[n-1].Join(&s) {
			*steps = append(*steps, s)
			r.bytes += stepBytes
		}
	}
}

func (r *rereading) archive() error {
	b := r.book
	var room []byte
	for name, steps := range r.names {
		for i := range *steps {
			(*steps)[i].Flags |= rules.Reread
		}
		k := keyOf(name.tenant, name.sandbox)
		room = appendRecord(room[:0], &k, name.tenant, name.sandbox, b.encodeSteps(nil, *steps, 0))
		b.shards[k[0]].retired.add(history.AppendRecord(nil, k.locator(name.tenant), room))
	}
	clear(r.names)
	r.bytes = 0
	return b.archive()
}

func isReread(s rules.Step) bool { return s.Flags&rules.Reread != 0 }

// history makes all the steps that the Book has of a name into those that are judged, by the former
// rules or the present ones. It overwrites them.
func (b *Book) history(steps []rules.Step, former bool) []rules.Step {
	if former {
		steps = slices.DeleteFunc(steps, isReread)
	} else if slices.ContainsFunc(steps, isReread) {
		steps = b.dropFolded(b.trimSummaries(steps))
	}
	return rules.DropSplit(steps)
}

// dropFolded leaves each event once. Those between the last save of format 2 and the upgrade were both
// read again and folded, and format 2 may also have kept one as a straggler.
func (b *Book) dropFolded(steps []rules.Step) []rules.Step {
	isFolded := func(s *rules.Step) bool { return s.Flags&(rules.Reread|rules.Summary) == 0 && s.Place < b.Since }
	var folded []rules.Step
	steps = slices.DeleteFunc(steps, func(s rules.Step) bool {
		if isFolded(&s) {
			folded = append(folded, s)
		}
		return isFolded(&s)
	})
	has := func(s *rules.Step, kind event.Type, place event.Time) bool {
		return slices.ContainsFunc(folded, func(f rules.Step) bool {
			spans := !rules.IsStop(kind) && f.Seq <= s.Seq && s.Seq <= f.LastSeq
			isFirst := f.Kind == kind && f.Place == place && (f.Seq == s.Seq || kind == s.Stop)
			return f.Host == s.Host && f.Epoch == s.Epoch && (spans || isFirst || f.Stop == kind && f.StopAt == place)
		})
	}
	for range len(folded) {
		s := folded[0]
		if folded = folded[1:]; s.Renews > 0 || !has(&s, s.Kind, s.Place) || s.Stop != 0 && !has(&s, s.Stop, s.StopAt) {
			folded = append(folded, s)
		}
	}
	steps = slices.DeleteFunc(steps, func(s rules.Step) bool { return isReread(s) && has(&s, s.Kind, s.Place) })
	return append(steps, folded...)
}

// trimSummaries leaves of a name's summaries what the steps that were read again do not say. Doing
// so twice changes nothing.
func (b *Book) trimSummaries(steps []rules.Step) []rules.Step {
	var read []rules.Step
	first := event.Time(math.MaxInt64)
	for _, s := range steps {
		if isReread(s) {
			read, first = append(read, s), min(first, s.Place)
		}
	}
	kept := steps[:0]
	for _, s := range steps {
		if s.Flags&rules.Summary == 0 {
			kept = append(kept, s)
			continue
		}
		from, given := event.MaxTime, uint8(0)
		for i := range read {
			if read[i].Host == s.Host {
				from = min(from, read[i].Place)
			}
			if b.cellOf(&read[i]) == b.cellOf(&s) {
				given |= read[i].Given
			}
		}
		switch {
		case from > s.Last():
			kept = append(kept, s)
		case from > s.Place: // the log has the end of its stay
			s.Before, s.Until, s.Renews, s.Stop, s.StopAt = s.Place, s.Place, 0, 0, 0
			kept = append(kept, s)
		case s.Given&^given != 0: // the log has all of its stay, whose terms come from a stay that it has dropped
			at := first - margin
			s.Place, s.Before, s.Until, s.StopAt = at, at, at, at
			s.Kind, s.Renews, s.Stop = event.Claim, 0, event.Hibernate
			s.Flags |= rules.Borrowed
			kept = append(kept, s)
		}
	}
	return kept
}

func (b *Book) cellOf(s *rules.Step) int { return b.hosts.value(s.Host).Cell }

// reviseUnnamed revises the summaries whose names no log has, and drops those that have been named.
func (b *Book) reviseUnnamed(r *round) error {
	return b.work(r, 1, 0, func(w *worker, _ int) error {
		w.shard = &b.unnamed
		i := -1
		b.unnamed.keep(func(sb *sandbox) bool {
			if i++; r.named[i] || !r.bills(sb.tenant) {
				return !r.named[i]
			}
			steps := sb.appendSteps(nil)
			w.reviseVisitor(&visitor{steps: steps, charged: steps})
			return w.settle(sb, nil)
		})
		return nil
	})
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
			cells[w.book.cellOf(s)] = true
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
func (w *worker) doubtSummaries(sb *sandbox, arrivals []arrival, verdict *rules.Verdict) {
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
			return isKnownClaim(&s) && s.Place < w.book.Since && w.book.cellOf(&s) == int(c.Cell)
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
			if isKnownClaim(later) && w.book.cellOf(later) == w.book.cellOf(s) {
				return false
			}
			given, heard = given|later.Given, heard || later.Host == s.Host && later.Place < w.book.Since
		}
	}
	runs := s.Stop == 0 && !rules.IsStop(s.Kind) && s.Until+s.Reach() > w.book.Since
	lacksItsSize := func(c rules.Cover) bool { return !c.Sized() && s.Sized() && int(c.Cell) != w.book.cellOf(s) }
	return s.Flags&rules.Borrowed != 0 && s.Given&^given != 0 || slices.ContainsFunc(covers, lacksItsSize) ||
		w.revising && runs && !heard && !w.shard.unnamed // its last event may have raced a stop
}
