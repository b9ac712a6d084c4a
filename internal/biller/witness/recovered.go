package witness

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing/fold"
)

// A recovered cell lands again what its survivor lacked, and no longer shows when those events were due. Only the database that
// had closed their windows knows which of them it has billed, and where. Any other would bill them in other rows, twice or never.

// lostCuts returns those that span a window, each from the start of its first. The one that ends last comes first, so that
// a refusal names a remedy for them all.
func lostCuts(t cell.Testimony, window time.Duration) (spans []cell.LostCuts) {
	for _, lost := range t.LostCuts() {
		if lost.From = lost.From.Window(window); lost.From < lost.To.Window(window) {
			spans = append(spans, lost)
		}
	}
	slices.SortFunc(spans, func(a, b cell.LostCuts) int { return cmp.Compare(b.To, a.To) })
	return spans
}

// CheckCuts refuses a database that is behind the windows that were closed under its ids, if the cell has lost their cuts.
// The times are its --from and its --accept-loss.
func CheckCuts(own Own, t cell.Testimony, first, accepted event.Time) error {
	closed := event.Unset
	for _, d := range t.Databases {
		if sharesIDs(d, own.Database) {
			closed = max(closed, d.ClosedThrough)
		}
	}
	for _, lost := range lostCuts(t, own.Window) {
		if to := min(lost.To.Window(own.Window), closed); accepted < to && fold.CloseAt(own.CloseAt).CutsIn(max(lost.From, first, own.ClosedThrough), to) {
			return fmt.Errorf("it was recovered, and no longer shows which events the windows up to %v were closed with at the cutoff, so late usage could be billed twice or never: "+
				"restore a backup from after then, or give --accept-loss %[1]v to close them again all the same", to)
		}
	}
	return nil
}

// checkCuts is CheckCuts for a new database that takes over from one whose windows closed in this way.
func (n *Newcomer) checkCuts(changes fold.CloseAt) error {
	if len(changes) == 0 {
		return nil
	}
	for _, c := range n.Cells {
		window := time.Duration(c.Status.WindowSeconds) * time.Second
		for _, lost := range lostCuts(c.Testimony, window) {
			if to := lost.To; n.From < to && n.AcceptLoss < to.Window(window) && changes.CutsIn(max(lost.From, n.From-1), to.Window(window)) {
				return fmt.Errorf("cell %s was recovered, and only the earlier database knows which late events it has billed at the cutoff, so they could be billed twice or never: "+
					"let that one, or a backup of it, close the windows through %v, and give that time or its later end as --from. To go on all the same, give --accept-loss %v",
					c.Status.Cell, (to - 1).Window(window).Add(window), to.Window(window))
			}
		}
	}
	return nil
}

// mayHaveClosedAt returns the changes of the database that the newcomer takes over from. If every cell may have forgotten its
// latest, in a recovery without its bills, the newcomer's own flag is the only sign of how it went on.
func (n *Newcomer) mayHaveClosedAt(other cell.Database) fold.CloseAt {
	remembers := func(c Heard) bool { return c.Published <= other.HeardAt || c.BilledThrough != event.Unset }
	if !n.AtCutoff || slices.ContainsFunc(n.Cells, remembers) {
		return other.CloseAt
	}
	change, _ := fold.CloseAt(other.CloseAt).Next(other.Frontier, true)
	return cell.MergeCloseAt(other.CloseAt, []cell.CloseAtChange{change})
}

// LacksBilled reports whether a window that a recovered cell has sealed with a loss may once have been billed with more.
// The testimony must be about that window. Another digest alone does not show that, since a window that was closed at the cutoff grows.
func LacksBilled(t cell.Testimony, m cell.Manifest) bool {
	return m.End <= t.BilledThrough && !t.BilledLanded && (t.BilledDigest == nil || *t.BilledDigest != m.Digest)
}
