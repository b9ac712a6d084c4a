package journal

import (
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/runs"
)

// ViewOf is View for an epoch's number. It is nil unless that is one of the earlier epochs.
func (j *Journal) ViewOf(epoch event.Epoch) *Journal {
	i := slices.IndexFunc(j.state.Past, func(p Past) bool { return p.Epoch == epoch })
	if i < 0 {
		return nil
	}
	return j.View(j.state.Past[i])
}

// source is some consecutive events that a branch carries.
type source struct {
	from *Journal
	runs.Range
	keep runs.Ranges
}

// sources lists all that a plan carries, in order.
func (j *Journal) sources(plan Plan) ([]source, error) {
	var all []source
	earlier := j.ViewOf(plan.Earlier.Epoch)
	for _, events := range plan.Earlier.Carry {
		if earlier == nil {
			return nil, ErrStalePlan
		}
		all = append(all, source{earlier, events, plan.Earlier.Keep})
	}
	for _, events := range plan.Carry {
		all = append(all, source{j, events, plan.Keep})
	}
	return all, nil
}

// nameCarried returns the table of a branch.
func (j *Journal) nameCarried(plan Plan) (runs.Table, error) {
	sources, err := j.sources(plan)
	var table runs.Table
	var count event.Seq
	for _, s := range sources {
		table = append(table, s.from.state.Enrolment.Runs.Select(runs.Ranges{s.Range}, count)...)
		count += s.Through - s.After
	}
	return table, err
}
