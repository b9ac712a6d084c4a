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
	drops       int
	droppedBy   time.Duration // the list had dropped so many
}

func (j *Journal) attend(now clock.Now) {
	a, t := &j.attendance, j.Time(now)
	if !a.unbroken || max(now.Boot-a.seen, t.Sub(a.time)) > stoodStill {
		a.since = now.Boot
	}
	if drops := j.sandboxes.Drops(); drops != a.drops {
		a.drops, a.droppedBy = drops, now.Boot
	}
	a.unbroken, a.seen, a.time = j.Refusal() == nil, now.Boot, t
}

// silenceMS is for how long the sandboxes that the list has dropped or lost are known to have gone without a renew.
// Their times are gone, so that counts from the last drop.
func (j *Journal) silenceMS(now clock.Now) int64 {
	j.attend(now)
	j.sandboxes.Lapse((now.Boot - j.attendance.since).Milliseconds())
	return (now.Boot - max(j.attendance.since, j.attendance.droppedBy)).Milliseconds()
}

// unlisted is about how many of those may still be running.
func (j *Journal) unlisted(now clock.Now) int { return j.sandboxes.Unlisted(j.silenceMS(now)) }

// Unfinished counts the sandboxes that may still be running, and names a few, with so many characters of a sandbox and of
// a tenant. A lease that has run out shows nothing unless the journal could have taken a renew all that time.
func (j *Journal) Unfinished(now clock.Now, sandboxChars, tenantChars int) (count int, names []string) {
	const mostNamed = 10
	unlisted := j.unlisted(now)
	t, attended := j.Time(now), (now.Boot - j.attendance.since).Milliseconds()
	listed := slices.DeleteFunc(j.sandboxes.Leased(), func(s Sandbox) bool { return !s.Covered(t) && attended >= s.LeaseMS })
	for _, s := range listed[:min(len(listed), mostNamed)] {
		names = append(names, fmt.Sprintf("%.*q of %.*q", sandboxChars, s.Sandbox, tenantChars, s.Tenant))
	}
	if unlisted > 0 && len(names) < mostNamed {
		names = append(names, "some that the list has lost, or has no room for")
	}
	return len(listed) + unlisted, names
}

// Busy gives a Conflict while an event is still to come that a sealed journal would refuse. It does not
// know of a claim that waits for its sync, so Flush must come before the check that a seal follows.
func (j *Journal) Busy(now clock.Now) error {
	if count, names := j.Unfinished(now, 200, 200); count > 0 {
		return cell.Errorf(cell.Conflict, "sandboxes are still running (%d), and would be billed to the end of their leases: %s", count, strings.Join(names, ", "))
	}
	if holds := j.Holds(now); holds > 0 {
		return cell.Errorf(cell.Conflict, "holds are still open (%d)", holds)
	}
	return nil
}

// ExpectsRetries gives a Conflict until callers have had time to retry what the journal could not take, as that may be a claim.
func (j *Journal) ExpectsRetries(now clock.Now) error {
	if j.attend(now); now.Boot-j.attendance.since < j.opt.RetryWait {
		return cell.Errorf(cell.Conflict, "the journal has only just begun to take events, and some may yet be retried")
	}
	return nil
}
