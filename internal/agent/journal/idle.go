package journal

import (
	"fmt"
	"strings"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// Busy gives a Conflict while an event is still to come that a sealed journal would refuse. It does not
// know of a claim that waits for its sync, so Flush must come before the check that a seal follows.
func (j *Journal) Busy(now clock.Now) error {
	const mostNamed = 10
	if running := j.Covered(now); len(running) > 0 {
		var names []string
		for _, s := range running[:min(len(running), mostNamed)] {
			names = append(names, fmt.Sprintf("%.200q of %.200q", s.Sandbox, s.Tenant))
		}
		return cell.Errorf(cell.Conflict, "sandboxes are still running (%d), and would be billed to the end of their leases: %s", len(running), strings.Join(names, ", "))
	}
	if holds := j.Holds(now); holds > 0 {
		return cell.Errorf(cell.Conflict, "holds are still open (%d)", holds)
	}
	return nil
}
