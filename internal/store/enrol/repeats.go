package enrol

import (
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/runs"
)

// noteRepeats notes the events that the journal has found to be retries since their epochs were closed. Neither those epochs
// nor their debts need wait for such events. Every hello repeats the finding, so the log need not have it.
func (a *admission) noteRepeats() {
	for _, c := range a.earlier {
		seqs := c.table.Of(runs.Repeats).Through(event.Seq(c.Saved))
		if len(seqs) == 0 {
			continue
		}
		// Marking events as repeats leaves their earlier span in the table, so the table without the marks gives their former names.
		former := slices.DeleteFunc(slices.Clone(c.table), func(span runs.Span) bool { return span.Run == runs.Repeats }).Names(seqs)
		for _, p := range a.draft.Head.Members(a.hello.Host) {
			var names runs.Set
			switch {
			case p.Is(c.producer) && p.Closed:
				names = p.Runs.Names(seqs)
			case p.IsDebt() && p.Enrolled.Branch.GetEpoch() == c.Epoch:
				names = p.Owes
			default:
				continue
			}
			if a.repeats[p.Producer] == nil {
				a.repeats[p.Producer] = runs.Set{}
			}
			a.repeats[p.Producer].AddAll(names.Without(names.Without(former)))
		}
	}
}
