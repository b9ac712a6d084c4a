package enrol

import (
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/runs"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/store/ledger"
)

// A backup of a journal can have the events of a run, and yet no record that the run began. The backup then names those events as
// if the previous run had gone on. Either the backup or the original may land the events first. The cell tells the other journal
// where the events would have landed, and that journal compares them with its own.

// aliases lists where the present epoch's unlanded events may have landed under other names.
func (a *admission) aliases() (all []*wire.Stretch) {
	own, epochs := a.present.table, a.draft.Head.Epochs(a.hello.Host)
	unlanded := a.present.saved().Without(own.Find(a.landed))
	if len(unlanded) == 0 {
		return nil
	}
	add := func(p *ledger.Producer, s runs.Stretch) {
		for _, r := range runs.Between(s.After, s.Through).Within(unlanded) {
			all = append(all, &wire.Stretch{
				Epoch: uint32(p.Epoch), After: uint64(r.After), Through: uint64(r.Through), LandedAfter: uint64(s.OtherAfter + r.After - s.After),
			})
		}
	}
	claims := append(slices.Clone(a.earlier), a.present)
	for _, c := range claims { // the journal may be the original
		for _, overrun := range c.table.Overruns(a.landed) {
			for _, p := range epochs {
				for _, s := range overrun.Match(p.Runs, p.Seq) {
					named := c.table.Select(runs.Between(s.After, s.Through), s.OtherAfter)
					for _, carried := range own.Match(named, s.OtherAfter+(s.Through-s.After)) {
						add(p, carried)
					}
				}
			}
		}
	}
	names := own.Names(unlanded)
	for _, p := range epochs { // or the backup
		for _, overrun := range p.Runs.Overruns(names) {
			for _, s := range own.Match(overrun, p.Seq) {
				add(p, s)
			}
		}
		if named, count := continuation(claims, p); count > 0 {
			for _, s := range own.Match(named, min(count, p.Seq)) {
				add(p, s)
			}
		}
	}
	return all
}

// landedAs returns the cell's names for the epoch's landed events, from the first event that the journal names differently. It returns
// nil unless the journal has at least as many events. The journal can then tell from their checksum whether the events are its own.
func (c *claim) landedAs() runs.Table {
	p := c.producer
	if p == nil || c.Copy || p.Left() || p.Closed || p.Seq > event.Seq(c.Saved) {
		return nil
	}
	if shared := c.table.Shared(p.Runs); c.table[0].After <= shared && shared < p.Seq {
		return p.Runs.Select(runs.Between(shared, p.Seq), shared)
	}
	return nil
}

// continuation returns the journal's names for the first events of p, if p is another journal's branch from one of this journal's
// epochs. After a restart at that branch, no table has both runs. The events of the present run are never misnamed.
func continuation(claims []*claim, p *ledger.Producer) (named runs.Table, count event.Seq) {
	branch := p.Enrolled.Branch
	parent := slices.IndexFunc(claims, func(c *claim) bool { return branch != nil && c.Epoch == branch.Epoch })
	if parent < 0 || slices.ContainsFunc(claims, func(c *claim) bool { return p.Is(c.producer) }) {
		return nil, 0
	}
	c, after := claims[parent], event.Seq(branch.Seq)
	present := c.table.Of(claims[len(claims)-1].table.Tip())
	inherited := runs.Between(after, max(after, min(event.Seq(c.Saved), present.Before(after))))
	return c.table.Select(inherited, 0), inherited.Count()
}
