package journal

import (
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/lineage"
	"github.com/larchpoint/plimsoll/internal/format/runs"
)

// ViewOf is View for an epoch's number. It is nil unless that is one of the earlier epochs.
func (j *Journal) ViewOf(epoch event.Epoch) *Journal {
	i := slices.IndexFunc(j.state.Past, func(p lineage.Past) bool { return p.Epoch == epoch })
	if i < 0 {
		return nil
	}
	return j.View(j.state.Past[i])
}

// source is the events of one epoch that a branch carries.
type source struct {
	from         *Journal
	events, keep runs.Ranges
}

// sources lists all that a plan carries, in order.
func (j *Journal) sources(plan lineage.Plan) ([]source, error) {
	var all []source
	if len(plan.Earlier.Carry) > 0 {
		earlier := j.ViewOf(plan.Earlier.Epoch)
		if earlier == nil {
			return nil, ErrStalePlan
		}
		all = append(all, source{earlier, plan.Earlier.Carry, plan.Earlier.Keep})
	}
	return append(all, source{j, plan.Carry, plan.Keep}), nil
}

// nameCarried returns the table of a branch.
func (j *Journal) nameCarried(plan lineage.Plan) (runs.Table, error) {
	sources, err := j.sources(plan)
	var table runs.Table
	var count event.Seq
	for _, s := range sources {
		table = append(table, s.from.state.Enrolment.Runs.Select(s.events, count)...)
		count += s.events.Count()
	}
	return table, err
}
