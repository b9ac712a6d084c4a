package journal

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/running"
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

// unlisted is about how many sandboxes may still be running whose names the list has lost.
func (j *Journal) unlisted(now clock.Now) int {
	j.attend(now)
	return j.sandboxes.Unlisted((now.Boot - j.attendance.since).Milliseconds())
}

// Unfinished counts the sandboxes that may still be running, and names a few, with so many characters of a sandbox and of
// a tenant. A lease that has run out shows nothing unless the journal could have taken a renew all that time.
func (j *Journal) Unfinished(now clock.Now, sandboxChars, tenantChars int) (count int, names []string) {
	unlisted := j.unlisted(now)
	t, attended := j.Time(now), (now.Boot - j.attendance.since).Milliseconds()
	var listed []running.Name
	for s := range j.sandboxes.Leased {
		if s.Covered(t) || attended < s.LeaseMS {
			listed = append(listed, s.Name)
		}
	}
	slices.SortFunc(listed, running.Name.Compare)
	if names = nameSome(listed, sandboxChars, tenantChars); unlisted > 0 && len(names) < mostNamed {
		names = append(names, "some that the list has lost")
	}
	return len(listed) + unlisted, names
}

// mostNamed limits the sandboxes that a message names.
const mostNamed = 10

func nameSome(all []running.Name, sandboxChars, tenantChars int) (names []string) {
	for _, s := range all[:min(len(all), mostNamed)] {
		names = append(names, fmt.Sprintf("%.*q of %.*q", sandboxChars, s.Sandbox, tenantChars, s.Tenant))
	}
	return names
}

// CheckUnclaimed fails if a copy leaves sandboxes that its original took, and that are still being billed. They have died
// if the copy is a restored backup, and run on if it is a clone, so the copy cannot reap them.
func (j *Journal) CheckUnclaimed(now clock.Now) error {
	unclaimed := j.sandboxes.Unclaimed(j.Time(now))
	if len(unclaimed) == 0 {
		return nil
	}
	return fmt.Errorf("this journal is a copy, and has not reaped the sandboxes that its original went on to take (%d): %s; "+
		"if the original is gone, reap them from another host, or they are billed to the end of their leases", len(unclaimed), strings.Join(nameSome(unclaimed, 200, 200), ", "))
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
