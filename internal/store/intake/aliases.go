package intake

import (
	"slices"

	"github.com/larchpoint/plimsoll/internal/format/runs"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/store/ledger"
)

// A backup can have a run's events and no word of that run, and so name them as if the run before had gone on.
// Either it or its original may land them first. The other is told where they would be, and compares them.

// aliases lists such places for the present epoch's events that have not landed.
func (a *admission) aliases() (all []*wire.Stretch) {
	own, epochs := a.present.table, a.draft.head.Epochs(a.hello.Host)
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
	for _, c := range append(slices.Clone(a.earlier), a.present) { // the journal may be the original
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
	}
	return all
}
