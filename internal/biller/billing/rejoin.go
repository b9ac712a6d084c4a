package billing

import (
	"maps"
	"slices"
	"strings"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing/rules"
)

// Format 2 billed each cell apart. Its summaries have no names, and do not say whether a take was a
// claim, so they cannot tell a sandbox that moved between cells from two that share a name. The
// cells' logs can. So before the first slice after an upgrade, the takes and stops of whatever may
// still run are read again, and each name that has been in several cells becomes one sandbox.

const (
	// markEpoch is that of a take or stop that was read again. It is ordered before the summary that restates it.
	markEpoch = 0
	// lookBack is how much of the logs is read before the oldest cover. All that is retained could take hours.
	lookBack = 24 * rules.AssumedLease
)

// rejoined is a name that may still run, and its takes and stops from before the upgrade.
type rejoined struct {
	tenant, name string
	summaries    []int // in Book.unnamed
	marks        []rules.Step
}

// rejoin names the unnamed sandboxes that have been in several cells, and moves them to their shards.
func (b *Book) rejoin() error {
	unnamed := b.unnamed.sandboxes
	found, oldest := map[key]*rejoined{}, b.oldestCovers()
	for cell := range b.UpgradedCells {
		retained := b.Since
		err := b.Reread(cell, slices.Min(oldest)-lookBack, Filter{}, func(batch Batch) bool {
			retained = min(retained, b.gatherMarks(found, batch))
			return true
		})
		if err != nil {
			return err
		}
		b.Unjoined = b.Unjoined || retained > oldest[cell]
	}
	named := make([]bool, len(unnamed))
	for _, k := range slices.SortedFunc(maps.Keys(found), func(x, y key) int { return slices.Compare(x[:], y[:]) }) {
		r := found[k]
		steps := r.marks
		for _, i := range r.summaries {
			steps = unnamed[i].appendSteps(steps)
		}
		r.correctKinds(steps[len(r.marks):])
		if !slices.ContainsFunc(steps, func(s rules.Step) bool { return b.cellOf(&s) != b.cellOf(&steps[0]) }) {
			continue
		}
		sb := sandbox{key: k, tenant: b.tenantNumber(r.tenant), claimed: true, settled: event.MaxTime, horizon: b.Since + margin}
		sb.setText(r.name, nil)
		sb.setSteps(steps)
		b.shards[k[0]].add(sb)
		for _, i := range r.summaries {
			named[i] = true
		}
	}
	i := -1
	b.unnamed.keep(func(*sandbox) bool {
		i++
		return !named[i]
	})
	b.Disjoint = false
	return nil
}

// oldestCovers returns for each cell the place of the earliest event whose lease outlasts the upgrade.
func (b *Book) oldestCovers() []event.Time {
	oldest := slices.Repeat([]event.Time{b.Since}, b.UpgradedCells)
	var steps []rules.Step
	for i := range b.unnamed.sandboxes {
		steps = b.unnamed.sandboxes[i].appendSteps(steps[:0])
		for _, s := range steps {
			if s.Stop == 0 && !rules.IsStop(s.Kind) && s.Until+s.Reach() > b.Since {
				oldest[b.cellOf(&s)] = min(oldest[b.cellOf(&s)], s.Until)
			}
		}
	}
	return oldest
}

// correctKinds replaces what the upgrade guessed of some summaries' takes.
func (r *rejoined) correctKinds(summaries []rules.Step) {
	for i := range summaries {
		s := &summaries[i]
		for _, mark := range r.marks {
			if mark.Host == s.Host && mark.Place == s.Place && rules.IsTake(mark.Kind) && rules.IsTake(s.Kind) {
				s.Kind = mark.Kind
			}
		}
	}
}

func (b *Book) cellOf(s *rules.Step) int { return b.hosts.value(s.Host).Cell }

// gatherMarks adds a batch's takes and stops from before the upgrade to their names, if those may
// still run. It returns the batch's earliest place.
func (b *Book) gatherMarks(found map[key]*rejoined, batch Batch) (earliest event.Time) {
	places := batch.Times
	if len(batch.Moves) > 0 {
		places = placesOf(batch.Columns, nil)
	}
	for i, kind := range batch.Types {
		if kind == event.Renew || batch.Times[i] >= b.Since {
			continue
		}
		shape := &batch.Shapes[batch.Refs[i]]
		k := keyOf(shape.Tenant, shape.Sandbox)
		if found[k] == nil {
			summaries := b.findUnnamed(shape.Tenant, shape.Sandbox)
			if len(summaries) == 0 {
				continue
			}
			found[k] = &rejoined{tenant: strings.Clone(shape.Tenant), name: strings.Clone(shape.Sandbox), summaries: summaries}
		}
		mark := rules.Step{
			Place: places[i], Before: places[i], Until: places[i], Kind: kind, Flags: rules.Summary,
			Host: b.hostNumber(rules.Host{Cell: batch.Cell, Name: batch.Host}), Epoch: markEpoch,
		}
		mark.Seq = event.Seq(len(found[k].marks) + 1) // a host's epochs are as one journal here
		mark.LastSeq = mark.Seq
		if rules.IsTake(kind) {
			mark.Terms = rules.TermsOf(shape.Sizes)
		}
		found[k].marks = append(found[k].marks, mark)
	}
	if len(places) == 0 {
		return event.MaxTime
	}
	return slices.Min(places)
}

// doubtUnjoined has the first window after an upgrade say so, if rejoin could not read far enough back.
func (b *Book) doubtUnjoined() {
	if b.Unjoined && b.AsOf == b.Since+b.length {
		const detail = "a cell had dropped events whose leases outlast the upgrade; a sandbox that had moved between cells may be charged in both"
		b.totals.unresolved[Unresolved{For: b.Since, Reason: BeforeHistory, Detail: detail}] = true
	}
}

// doubtSummaries records a name as unresolved if stays from before the upgrade cover it in two cells
// at once, unless each cell still had its claim. Either the closed windows have charged one sandbox
// twice, or nothing says whether there are two.
func (w *worker) doubtSummaries(sb *sandbox, arrivals []arrival, verdict *rules.Verdict) {
	var old []rules.Cover
	for _, c := range verdict.Covers {
		if c.From < w.End && c.To > w.Start && verdict.Stays[c.Stay].From < w.book.Since {
			old = append(old, c)
		}
	}
	for _, c := range old {
		beside := func(d rules.Cover) bool { return d.Cell != c.Cell && max(c.From, d.From) < min(c.To, d.To) }
		claimed := func(s rules.Step) bool {
			return s.Epoch == markEpoch && s.Kind == event.Claim && w.book.cellOf(&s) == int(c.Cell)
		}
		if slices.ContainsFunc(old, beside) && !slices.ContainsFunc(w.steps, claimed) {
			w.unresolve(sb, arrivals, w.book.Since-1, BeforeHistory)
			return
		}
	}
}
