package billdb

import (
	"iter"
	"slices"

	"github.com/larchpoint/plimsoll/internal/biller/billing"
)

// The stream of bills wants the adjustments of a few neighbouring rows at a time, of which a return brings millions. So those for
// one window are put in the order of their tenants' sheets, and each row of table adjustment_sheets says which sheets it spans.
const (
	adjustmentsPerSheet = 256
	// adjustmentsAtOnce is how many are put in order together.
	adjustmentsAtOnce = 32 * adjustmentsPerSheet
)

// adjustmentSheet is some adjustments for one window, whose tenants are on the sheets from first to last.
type adjustmentSheet struct {
	own         []*billing.Line
	first, last int64
}

// dealAdjustments yields the sheets of some for one window. Each is valid until the next. It is safe for concurrent use, and
// must follow the dealing of the rows, which adds their tenants.
func (d *directory) dealAdjustments(some []billing.Adjustment) iter.Seq[adjustmentSheet] {
	sheets := make([]int32, len(some))
	for i := range some {
		var known bool
		if sheets[i], known = d.find(some[i].Tenant); !known {
			sheets[i] = d.added[some[i].Tenant]
		}
	}
	order, _ := groupBySheet(sheets, int(slices.Max(sheets))+1)
	return func(yield func(adjustmentSheet) bool) {
		own := make([]*billing.Line, min(len(some), adjustmentsPerSheet))
		for indices := range slices.Chunk(order, adjustmentsPerSheet) {
			for n, i := range indices {
				own[n] = &some[i].Line
			}
			if !yield(adjustmentSheet{own[:len(indices)], int64(sheets[indices[0]]), int64(sheets[indices[len(indices)-1]])}) {
				return
			}
		}
	}
}
