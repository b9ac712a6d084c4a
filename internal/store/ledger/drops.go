package ledger

import "time"

// HadAllConfirmed reports whether this life of the cell has found that it has every event which p's journal had confirmed.
// From then on the journal confirms only events that land. p may have left.
func (l *Ledger) HadAllConfirmed(p *Producer) bool {
	return p.Droppable != nil && p.Droppable.Life == l.life.GetId()
}

// FenceAfter is the silence after which p may be dropped. It is zero if time alone must never remove p. A closed
// epoch is never dropped, because it is in the minimum only for saved events that have yet to land.
func (l *Ledger) FenceAfter(p *Producer) time.Duration {
	if !l.HadAllConfirmed(p) || p.Closed || p.Left() {
		return 0
	}
	return time.Duration(p.Droppable.FenceAfterMs) * time.Millisecond
}
