package intake

import (
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/runs"
)

// noteRepeats takes the events that the journal has found to be retries since their epochs were closed. Neither those
// epochs nor the debts for them need wait. Every hello says so again, so the leader's memory will do.
func (a *admission) noteRepeats() {
	for _, c := range a.earlier {
		seqs := c.table.Of(runs.Repeats).Through(event.Seq(c.Saved))
		if len(seqs) == 0 {
			continue
		}
		// A renaming leaves the span that it cuts, which so gives their former names.
		former := slices.DeleteFunc(slices.Clone(c.table), func(span runs.Span) bool { return span.Run == runs.Repeats }).Names(seqs)
		for _, p := range a.draft.Head.Members(a.hello.Host) {
			var names runs.Set
			switch {
			case p == c.producer && p.Closed:
				names = p.Runs.Names(seqs)
			case p.IsDebt() && p.Enrolled.Branch.GetEpoch() == c.Epoch:
				names = p.Owes
			default:
				continue
			}
			at := a.term.presenceOf(p)
			if at.repeats == nil {
				at.repeats = runs.Set{}
			}
			at.repeats.AddAll(names.Without(names.Without(former)))
		}
	}
}
