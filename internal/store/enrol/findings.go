package enrol

import (
	"maps"
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/runs"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/store/ledger"
)

// findings tells the journal what the cell knows about the events of one epoch. It uses the journal's own seqs.
func (a *admission) findings(c *claim) *wire.Findings {
	head, bills := a.draft.Head, a.draft.Head.Bills()
	f := &wire.Findings{
		Life: a.draft.Cell.Life, Watermark: int64(head.Watermark()), Landed: c.table.Find(a.landed).Wire(),
		Published: int64(a.draft.Cell.Published), SealedBefore: int64(a.draft.Cell.Published.Window(a.draft.Cell.Window)), Unconfirmed: head.Unconfirmed(),
		HasConfirmed: a.hasConfirmed,
	}
	if bills.Before != event.Unset {
		f.BilledBefore, f.IncompleteFrom, f.Billed = int64(bills.Before), int64(bills.IncompleteFrom), c.table.Find(bills.Names).Wire()
		f.BilledFrom, f.LostBefore = int64(bills.From), int64(event.Time(head.Life().GetPublishedBefore()).Window(a.draft.Cell.Window))
	}
	// The list of held tenants may be long, and a journal that has landed all the billed windows has no use for it.
	caughtUp := c.agrees() && c.producer.Seq == event.Seq(c.Saved) && c.producer.Bound >= bills.Before
	if bills.Before != event.Unset && !caughtUp {
		f.Held = bills.Held
		for _, before := range slices.Sorted(maps.Keys(bills.Partly)) {
			f.PartlyBilled = append(f.PartlyBilled, &wire.PartlyBilled{LandedBefore: int64(before), Events: c.table.Find(bills.Partly[before]).Wire()})
		}
		for _, number := range slices.Sorted(maps.Keys(bills.Earlier)) {
			group := bills.Earlier[number]
			if events := c.table.Find(group.Names); len(events) > 0 {
				f.PartlyBilled = append(f.PartlyBilled, &wire.PartlyBilled{Events: events.Wire(), Except: group.Except})
			}
		}
	}
	f.Words = head.Words(a.hello.Host, c.Epoch)
	for _, p := range head.Epochs(a.hello.Host) {
		f.Forked = f.Forked || p.Enrolled.Branch != nil
		for _, run := range p.ForkedRuns {
			if c.table.Has(runs.ID(run)) && !slices.Contains(f.ForkedRuns, run) {
				f.ForkedRuns = append(f.ForkedRuns, run)
			}
		}
		for _, s := range c.table.Match(p.Runs, p.Seq) {
			first, last := p.Checksums(s.OtherAfter, s.OtherAfter+(s.Through-s.After))
			f.Stretches = append(f.Stretches, &wire.Stretch{
				Epoch: uint32(p.Epoch), After: uint64(s.After), Through: uint64(s.Through), LandedAfter: uint64(s.OtherAfter),
				First: first, Last: last,
			})
		}
		if b := a.oldBranch(c, p); b != nil {
			f.OldBranches = append(f.OldBranches, b)
		}
	}
	if c == a.present {
		f.Earlier, f.Aliases = a.earlierFindings(), a.aliases()
		f.LandedAs = c.landedAs().Wire()
	}
	return f
}

// earlierFindings describes the missing events of the journal's earlier epochs, which a new epoch may carry.
func (a *admission) earlierFindings() []*wire.EarlierFindings {
	var all []*wire.EarlierFindings
	for _, c := range a.earlier {
		if missing := c.table.Find(a.missing(c)); len(missing) > 0 {
			all = append(all, &wire.EarlierFindings{Epoch: c.Epoch, Missing: missing.Wire(), Findings: a.findings(c)})
		}
	}
	return all
}

// oldBranch describes p if release 0.1 began it with an event whose name the journal has, and is otherwise nil.
func (a *admission) oldBranch(c *claim, p *ledger.Producer) *wire.OldBranch {
	branch := p.Enrolled.Branch
	if branch == nil || p.Enrolled.Naming != nil || p.Is(c.producer) {
		return nil
	}
	parent := a.draft.Head.Producer(event.Producer{Host: p.Host, Epoch: event.Epoch(branch.Epoch)})
	if parent == nil {
		return nil
	}
	firstName := runs.Between(event.Seq(branch.Seq), event.Seq(branch.Seq)+1)
	first := c.table.Find(runs.Set{runs.Derived(parent.Enrolled.JournalId, ""): firstName})
	if len(first) == 0 {
		return nil
	}
	run := runs.Derived(p.Enrolled.JournalId, "")
	return &wire.OldBranch{Epoch: uint32(p.Epoch), After: uint64(first[0].After), Run: uint64(run), Landed: uint64(p.Landed()[run].Count())}
}
