package bills

import (
	"iter"
	"time"

	"github.com/larchpoint/plimsoll/event"
)

// Amendment is an adjustment that an operator has made with `plimsoll adjust`. It is a void if it has Void, an undo if it
// has Undoes, and otherwise a credit. It never changes.
type Amendment struct {
	ID     string `json:"id"`
	Tenant string `json:"tenant"`
	Reason string `json:"reason"`
	// By is the name in the operator's certificate. Without TLS, it is the caller's own word.
	By string `json:"by"`
	// Due is when the cell committed the amendment. The tenant's row for that window includes the Changes.
	Due    event.Time `json:"due,omitzero"`
	Void   *Void      `json:"void,omitzero"`
	Undoes string     `json:"undoes,omitzero"` // the ID of a void or a credit
	// Changes are what the amendment adds to earlier windows, in order. So those of a credit are negative.
	Changes []Change `json:"changes"`
}

// Void takes back what a sandbox was charged in [From, To).
type Void struct {
	Sandbox string     `json:"sandbox"`
	From    event.Time `json:"from"`
	To      event.Time `json:"to"`
	// TimeOnly says that the sandbox's meters stay charged.
	TimeOnly bool `json:"time_only,omitzero"`
	// Seen is how far the tenant's windows were closed when the amounts were worked out.
	Seen event.Time `json:"seen"`
}

// Change adds the same lines to each of some consecutive windows.
type Change struct {
	For     event.Time `json:"for_window_start"` // of the first
	Windows int        `json:"windows"`
	Lines   []Line     `json:"lines"`
}

// Adjustments yields what the amendment adds to each window, given the length of a window.
func (a *Amendment) Adjustments(window time.Duration) iter.Seq[Adjustment] {
	return func(yield func(Adjustment) bool) {
		for _, c := range a.Changes {
			for i := range c.Windows {
				if !yield(Adjustment{For: c.For.Add(time.Duration(i) * window), Lines: c.Lines}) {
					return
				}
			}
		}
	}
}

// AmendmentPage is a part of a cell's amendments, which are in the order of their commits.
type AmendmentPage struct {
	Amendments []*Amendment `json:"amendments"`
	// Total counts all that the cell has. Only a recovery, which gives the cell another Life, can take any away.
	Total int    `json:"total"`
	Life  uint64 `json:"life,string"`
	// LostBefore is set after a recovery. The cell may have lost amendments whose rows had closed by then.
	LostBefore event.Time `json:"lost_before,omitzero"`
}
