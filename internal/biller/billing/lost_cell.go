package billing

import "github.com/larchpoint/plimsoll/internal/biller/billing/state"

// ChargesIn reports whether any sandbox whose last event came from a cell is charged beyond AsOf, even with no further event.
func (b *Book) ChargesIn(cell int) (bool, error) {
	defer b.Guard.Hold()()
	return b.store.Any(func(sb *state.Sandbox) bool {
		return sb.Settled > b.AsOf && sb.Tail.Kind != 0 && b.CellOf(&sb.Tail) == cell
	})
}
