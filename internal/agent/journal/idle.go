package journal

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// stoodStill is four rounds of a driver's upkeep. After a longer silence the process was paused.
const stoodStill = 2 * time.Second

// attendance is since when, on the boot-time clock, a caller could always have saved a renew.
type attendance struct {
	unbroken    bool
	since, seen time.Duration
	time        event.Time // when it was seen. A correction of this can show a pause that the other clock left out.
}

func (j *Journal) attend(now clock.Now) {
	a, t := &j.attendance, j.Time(now)
	if !a.unbroken || max(now.Boot-a.seen, t.Sub(a.time)) > stoodStill {
		a.since = now.Boot
	}
	a.unbroken, a.seen, a.time = j.Refusal() == nil, now.Boot, t
}

// Unfinished lists the sandboxes that may still be running. A lease that has run out shows nothing
// unless the journal could have taken a renew all that time.
func (j *Journal) Unfinished(now clock.Now) []Sandbox {
	j.attend(now)
	t, attended := j.Time(now), (now.Boot - j.attendance.since).Milliseconds()
	return slices.DeleteFunc(j.sandboxes.List(), func(s Sandbox) bool { return !s.Covered(t) && attended >= s.LeaseMS })
}

// Busy gives a Conflict while an event is still to come that a sealed journal would refuse. It does not
// know of a claim that waits for its sync, so Flush must come before the check that a seal follows.
func (j *Journal) Busy(now clock.Now) error {
	const mostNamed = 10
	if running := j.Unfinished(now); len(running) > 0 {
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
