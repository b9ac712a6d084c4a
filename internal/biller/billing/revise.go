package billing

import (
	"cmp"
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing/fold"
	"github.com/larchpoint/plimsoll/internal/biller/billing/history"
	"github.com/larchpoint/plimsoll/internal/biller/billing/ident"
	"github.com/larchpoint/plimsoll/internal/biller/billing/rules"
	"github.com/larchpoint/plimsoll/internal/biller/billing/state"
)

// A Book takes its own verdict on a name's steps for what has been charged. So one that an earlier
// release saved goes on by the former rules, up to State.FormerUntil. There it is revised, in a round
// of no length: each name is judged as it was charged and as it is now, and the difference becomes
// adjustments. A tenant is revised when its own billing reaches that time.

// The editions of the rules. A state of format 3 has none.
const (
	movesEdition = 1 // of release 0.3; the former rules are those before it
	// Edition 2 adds rules 10 to 13, which bear only on events that an earlier release cannot have read.
	// In edition 3, meters begin no stay on any host. What edition 2 charged for such a stay is not refunded.
	edition = 3
)

// ChangeRules marks the state as an earlier release's. Its database has closed every tenant's windows
// through one time, and no tenant's beyond another.
func (s *State) ChangeRules(closedThrough, latest event.Time) {
	s.Edition, s.FormerUntil, s.Unjoined = edition, max(closedThrough, latest, s.AsOf), false
	s.Disjoint = s.Disjoint && s.FormerUntil > s.Since
}

// former reports whether the former rules hold for a tenant that has been billed up to a time.
func (s *State) former(reached event.Time) bool {
	return s.Edition < movesEdition || s.FormerUntil != event.Unset && reached <= s.FormerUntil
}

// revisesAt reports whether the tenants that have been billed up to a time are revised there.
func (s *State) revisesAt(t event.Time) bool { return t == s.FormerUntil && s.former(t) }

// revise does that for the tenants of a round that begins at FormerUntil.
func (b *Book) revise(next *round) error {
	if err := b.store.Archive(); err != nil {
		return err
	}
	r := b.newRound(&fold.Slice{Start: next.Start, End: next.Start}, next.totals, next.party)
	r.revising, r.former = true, true
	runs, inMemory := b.store.Runs, map[ident.Key]bool{}
	for i := range b.store.Shards {
		if err := b.reviseShard(r, &b.store.Shards[i], inMemory); err != nil {
			return err
		}
	}
	if err := b.reviseArchive(r, runs, inMemory); err != nil {
		return err
	}
	if err := b.reviseUnnamed(r); err != nil {
		return err
	}
	b.Unjoined = b.Unjoined || r.lacksLog.Load()
	return b.refund(r)
}

// reviseShard revises a shard's sandboxes, and notes their keys.
func (b *Book) reviseShard(r *round, sh *state.Shard, revised map[ident.Key]bool) error {
	had := sh.HeldBytes()
	if err := b.store.Fetch(sh); err != nil {
		return err
	}
	w := b.workers[0]
	sh.Keep(state.SkipNone, func(sb *state.Sandbox) bool {
		if r.bills(sb.Tenant) {
			revised[sb.Key] = true
			w.waitForRevision(sh, sb.Clone())
		}
		return !r.bills(sb.Tenant)
	})
	if err := b.serveVisitors(r); err != nil {
		return err
	}
	return b.store.Fit(sh, had)
}

func (w *worker) waitForRevision(sh *state.Shard, sb state.Sandbox) {
	sb.Whole = sb.Whole && !w.book.Rebuilt
	w.waiting = append(w.waiting, &visitor{Sandbox: sb, shard: sh, steps: sb.AppendSteps(nil), need: past})
}

// reviseArchive revises the names that only some runs have, in batches.
func (b *Book) reviseArchive(r *round, runs []history.Run, inMemory map[ident.Key]bool) error {
	const batch = 32 << 10
	var found []state.Record
	err := b.eachName(runs, r.party, func(name state.Record) error {
		if !inMemory[name.Key] && b.needsRevision(name.Steps, r.Start) {
			found = append(found, state.Record{Key: name.Key, Tenant: name.Tenant, Name: name.Name})
		}
		if len(found) < batch {
			return nil
		}
		defer func() { found = found[:0] }()
		return b.reviseNames(r, found)
	})
	if err != nil {
		return err
	}
	return b.reviseNames(r, found)
}

// needsRevision reports whether an archived name may be charged otherwise now, or has to wait in memory.
func (b *Book) needsRevision(steps []rules.Step, now event.Time) bool {
	if slices.ContainsFunc(steps, func(s rules.Step) bool { return s.Flags&(rules.Reread|rules.Summary) != 0 }) {
		return true
	}
	w := b.workers[0]
	w.before.Former, w.after.Former, w.after.Unlabelled = true, false, b.FormerUntil
	steps = rules.DropSplit(steps)
	before, after := w.before.Bill(steps), w.after.Bill(steps)
	hasSummaries := b.UpgradedCells > 0 && (after.NeedsPast || after.MayRepeat && after.Stays[0].From < b.Since+state.Margin)
	return hasSummaries || len(after.Inexact)+len(w.before.Unconfirmed()) > 0 || after.Undecided >= now || !slices.Equal(before.Covers, after.Covers) || !slices.Equal(before.Charged, after.Charged)
}

// reviseNames fetches some names from the archive, and revises them.
func (b *Book) reviseNames(r *round, names []state.Record) error {
	var had [ident.Shards]int64
	for i := range b.store.Shards {
		had[i] = b.store.Shards[i].HeldBytes()
	}
	w := b.workers[0]
	for _, found := range names {
		sb := state.Sandbox{Key: found.Key, Tenant: b.TenantNumber(found.Tenant), Horizon: max(r.Start, b.Since+state.Margin)}
		sb.SetText(found.Name, nil)
		w.round, w.arrivals = r, w.arrivals[:0]
		w.takeUnnamed(&sb)
		w.waitForRevision(&b.store.Shards[sb.Key[0]], sb)
	}
	if err := b.serveVisitors(r); err != nil || len(names) == 0 {
		return err
	}
	err := b.work(r, ident.Shards, 0, func(w *worker, i int) error {
		w.shard = &b.store.Shards[i]
		if err := b.store.Fetch(w.shard); err != nil {
			return err
		}
		w.retireDormant(b.MaxDormant / ident.Shards)
		return b.store.Fit(w.shard, had[i])
	})
	if err == nil && b.store.RetiredBytes() > b.MaxBytes/16 {
		err = b.store.Archive()
	}
	return err
}

// eachName visits each name of a party that some runs have, with all their steps for it.
func (b *Book) eachName(runs []history.Run, p party, visit func(state.Record) error) error {
	var names []state.Record
	for _, span := range b.locatorsOf(p) {
		err := history.EachLocator(b.Pages, runs, span[0], span[1], func(bodies [][]byte) error {
			names = names[:0]
			for _, body := range bodies {
				found, err := b.store.ReadRecord(body)
				if err != nil {
					return err
				}
				if at := slices.IndexFunc(names, func(r state.Record) bool { return r.Key == found.Key }); at >= 0 {
					names[at].Steps = append(names[at].Steps, found.Steps...)
				} else if found.Name != "" && p.bills(b.TenantNumber(found.Tenant)) {
					names = append(names, found)
				}
			}
			for _, name := range names {
				if err := visit(name); err != nil {
					return err
				}
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// locatorsOf returns the first and last locators of ranges that have a party's names, and do not overlap.
func (b *Book) locatorsOf(p party) (spans [][2]int64) {
	if !p.onlyListed {
		return [][2]int64{{0, history.End}}
	}
	for tenant, listed := range p.listed {
		if listed {
			first, last := ident.TenantLocators(b.Tenants.Value(uint32(tenant)))
			spans = append(spans, [2]int64{first, last})
		}
	}
	slices.SortFunc(spans, func(x, y [2]int64) int { return cmp.Compare(x[0], y[0]) })
	return slices.Compact(spans)
}

// reviseVisitor is rebill for a round that revises.
func (w *worker) reviseVisitor(v *visitor) need {
	w.steps = append(w.steps[:0], v.steps...)
	if len(w.before.Bill(v.charged).Inexact)+len(w.after.Bill(w.steps).Inexact) > 0 {
		return hiddenRenews
	}
	w.noteUnread(v)
	return nothing
}
