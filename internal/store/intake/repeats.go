package intake

import (
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/runs"
)

// noteRepeats takes the events that the journal has found to be retries since their epochs were closed. Those
// epochs need not wait for them. Every hello says so again, so the leader's memory will do.
func (a *admission) noteRepeats() {
	for _, c := range a.earlier {
		p := c.producer
		if p == nil || !p.Closed || p.Left() {
			continue
		}
		var former runs.Table // a renaming leaves the span that it cuts
		for _, span := range c.table {
			if span.Run != runs.Repeats {
				former = append(former, span)
			}
		}
		if seqs := c.table.Of(runs.Repeats).Through(event.Seq(c.Saved)); len(seqs) > 0 && len(former) > 0 {
			at, names := a.tenure.presenceOf(p), p.Runs.Names(seqs)
			if at.repeats == nil {
				at.repeats = runs.Set{}
			}
			at.repeats.AddAll(names.Without(names.Without(former.Names(seqs))))
		}
	}
}
