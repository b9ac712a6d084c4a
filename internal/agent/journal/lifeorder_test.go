package journal

import (
	"fmt"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/stamp"
)

// The host boots slow and is cut off. The last event of each life is dated 8 s ahead of its clock.
func TestP9AnEventJustAheadOfASlowBootsClockFollowsThoseOfItsBoot(t *testing.T) {
	for _, life := range [][]event.Type{
		{event.Claim, event.Renew},
		{event.Claim, event.Renew, event.Renew},
		{event.Claim, event.Claim, event.Renew},
		{event.Claim, event.Claim, event.Reap},
		{event.Claim, event.Hibernate, event.Wake},
		{event.Claim, event.Hibernate, event.Hibernate, event.Wake},
	} {
		for _, how := range []string{"one by one", "in one append", "after a restart", "from the file"} {
			t.Run(fmt.Sprintf("%v %s", life, how), func(t *testing.T) {
				a := newAway(t, 1)
				a.keepUp(time.Hour)
				a.reboot(-10 * time.Minute)
				var events []event.Event
				for _, kind := range life[:len(life)-1] {
					if events = append(events, dated(about(kind, "sb"), a.now.Wall)); how != "in one append" {
						a.save(events...)
						events = nil
					}
					a.wait(2 * time.Second)
				}
				if how == "from the file" {
					a.must(a.sandboxes.Save(a.history.End()))
				}
				if how == "after a restart" || how == "from the file" {
					a.disk.Kill()
					a.reopen()
				}
				a.save(append(events, dated(about(life[len(life)-1], "sb"), a.now.Wall.Add(8*time.Second)))...)
				happened := a.truth
				a.wait(time.Minute)
				a.must(a.settle())
				a.wantLastBilledAt(happened)
			})
		}
	}
}

// The first claim is from before the reboot, so the reap can be that run's, and late.
func TestP9ALateStopBetweenTheTakesOfTwoBootsKeepsItsTime(t *testing.T) {
	for _, how := range []string{"saved in its boot", "saved in a slow boot", "saved late", "in one append"} {
		t.Run(how, func(t *testing.T) {
			a := newAway(t, 1)
			events := []event.Event{dated(about(event.Claim, "sb"), a.truth)}
			if how == "saved in its boot" {
				a.save(events...)
				events = nil
			}
			if a.keepUp(time.Hour); how == "saved in a slow boot" {
				a.reboot(-2 * time.Hour)
				a.save(about(event.Claim, "sb"))
				events = nil
			}
			if a.reboot(-10 * time.Minute); how == "saved late" {
				a.save(events...)
				events = nil
			}
			if events = append(events, about(event.Claim, "sb")); how != "in one append" {
				a.save(events...)
				events = nil
			}
			happened := a.now.Wall.Add(8 * time.Second)
			a.save(append(events, dated(about(event.Reap, "sb"), happened))...)
			a.wait(time.Minute)
			a.must(a.settle())
			a.wantLastBilledAt(happened)
		})
	}
}

// The claim has a right time. The next events are saved by a slow boot's clock and then shifted, and the last is 8 s ahead of that clock.
func TestP9AShiftForgetsNoTakeOrStop(t *testing.T) {
	for _, life := range [][]event.Type{
		{event.Renew, event.Renew},
		{event.Renew, event.Reap},
		{event.Hibernate, event.Wake},
		{event.Renew, event.Hibernate, event.Wake},
		{event.Hibernate, event.Hibernate, event.Wake},
		{event.Hibernate, event.Wake, event.Reap},
	} {
		t.Run(fmt.Sprintf("%d", life), func(t *testing.T) {
			a := newAway(t, 1)
			a.keepUp(time.Hour)
			a.save(about(event.Claim, "sb"))
			a.must(a.settle())
			a.land()
			landed := stamp.ShiftLimits{Landed: a.Saved()}
			a.reboot(-10 * time.Minute)
			for _, kind := range life[:len(life)-1] {
				a.save(dated(about(kind, "sb"), a.now.Wall))
				a.wait(2 * time.Second)
			}
			a.must(a.Settle(stamp.CellTime{Time: a.truth}, landed, a.now))
			a.save(dated(about(life[len(life)-1], "sb"), a.now.Wall.Add(8*time.Second)))
			a.wantLastBilledAt(a.truth)
		})
	}
}

// The renew's time is from before both takes, so it cannot be a late one of the first run.
func TestP9ATakeByASlowBootsClockHidesNoEarlierTake(t *testing.T) {
	for _, settled := range []bool{false, true} {
		a := newAway(t, 1)
		a.keepUp(time.Hour)
		a.save(about(event.Adopt, "sb"))
		a.land()
		landed := stamp.ShiftLimits{Landed: a.Saved()}
		a.reboot(-10 * time.Minute)
		a.save(dated(about(event.Adopt, "sb"), a.now.Wall))
		if a.wait(2 * time.Second); settled {
			a.must(a.Settle(stamp.CellTime{Time: a.truth}, landed, a.now))
		}
		a.save(dated(about(event.Renew, "sb"), a.now.Wall.Add(8*time.Second)))
		happened := a.truth
		a.wait(time.Minute)
		a.must(a.Settle(stamp.CellTime{Time: a.truth}, landed, a.now))
		a.wantLastBilledAt(happened)
	}
}

// A take that waits for a grant, or is retried, is overtaken by renews. The last event is 8 s ahead of a slow clock.
func TestP9RenewsThatOvertakeATakeDoNotHideIt(t *testing.T) {
	type step struct {
		kind       event.Type
		age, pause time.Duration
	}
	renew, claim, wake, hibernate := step{kind: event.Renew}, step{kind: event.Claim}, step{kind: event.Wake}, step{kind: event.Hibernate}
	for name, life := range map[string][]step{
		"it is dated before them":        {renew, renew, {kind: event.Claim, age: 5 * time.Second}, renew},
		"it is dated after them":         {renew, renew, wake, renew},
		"it never comes":                 {renew, hibernate},
		"a stop follows":                 {renew, claim, hibernate},
		"it is dated before its stop":    {claim, hibernate, {kind: event.Wake, age: 3 * time.Second}, renew, renew},
		"it is itself ahead":             {claim, hibernate, renew, renew, wake},
		"its stop is older than the lag": {claim, {kind: event.Hibernate, pause: 2 * time.Minute}, renew, renew, wake, renew},
	} {
		for _, how := range []string{"steady", "restarted", "shifted"} {
			t.Run(name+", "+how, func(t *testing.T) {
				a := newAway(t, 1)
				a.keepUp(time.Hour)
				if a.now.Wall = a.truth.Add(-time.Minute); how != "shifted" {
					a.must(a.settle())
				}
				for _, s := range life[:len(life)-1] {
					e := about(s.kind, "sb")
					if s.age > 0 {
						e = dated(e, a.truth.Add(-s.age))
					}
					a.save(e)
					a.wait(2*time.Second + s.pause)
				}
				if how == "restarted" {
					a.must(a.sandboxes.Save(a.history.End()))
					a.must(a.Close())
					a.reopen()
				}
				a.must(a.settle())
				a.save(dated(about(life[len(life)-1].kind, "sb"), a.now.Wall.Add(8*time.Second)))
				a.wantLastBilledAt(a.truth)
			})
		}
	}
}

// The sandbox is known only by a renew. Its take comes late, or the list may have forgotten it.
func TestP9ALateEventIsNotMovedByARenewThatCanHaveOvertakenIt(t *testing.T) {
	for _, kind := range []event.Type{event.Claim, event.Renew, event.Reap} {
		a := newAway(t, 1)
		a.keepUp(time.Hour)
		a.now.Wall = a.truth.Add(-10 * time.Minute)
		a.must(a.settle())
		if kind != event.Claim {
			a.sandboxes.Lacking = true
		}
		a.save(about(event.Renew, "sb"))
		late := a.now.Wall.Add(8 * time.Second)
		a.save(dated(about(kind, "sb"), late))
		a.wantLastBilledAt(late)
	}
}

// The stop can have overtaken a late take, or have ended nothing before a take that was dated ahead of the clock.
func TestP9ALateTakeKeepsItsTimeAfterAStopThatHasNoOther(t *testing.T) {
	a := newAway(t, 1)
	a.keepUp(time.Hour)
	a.now.Wall = a.truth.Add(-10 * time.Minute)
	a.must(a.settle())
	a.save(about(event.Reap, "sb"))
	late := a.now.Wall.Add(8 * time.Second)
	a.save(dated(about(event.Claim, "sb"), late))
	a.wantLastBilledAt(late)
}

// The wake is from just before the reboot, and is dated back from the slow clock.
func TestP9ALateTakeByASlowBootsClockIsFollowedByAStopJustAheadOfThatClock(t *testing.T) {
	for _, claimed := range []bool{false, true} {
		a := newAway(t, 1)
		if a.keepUp(2 * time.Hour); claimed {
			a.save(about(event.Claim, "sb"))
		}
		a.keepUp(time.Minute)
		a.reboot(-time.Hour)
		a.save(dated(about(event.Wake, "sb"), a.now.Wall.Add(-3*time.Second)))
		a.wait(3 * time.Second)
		a.save(dated(about(event.Hibernate, "sb"), a.now.Wall.Add(8*time.Second)))
		happened := a.truth
		a.wait(time.Minute)
		a.must(a.settle())
		a.wantLastBilledAt(happened)
	}
}

// With no claim, the wake can be the late take of the run that the hibernate ended, and the renews those of the next run.
func TestP9RenewsAfterAStopMoveALateTakeOnlyIfThatStopHasAnother(t *testing.T) {
	for _, claimed := range []bool{false, true} {
		a := newAway(t, 1)
		if a.keepUp(time.Hour); claimed {
			a.save(about(event.Claim, "sb"))
		}
		a.now.Wall = a.truth.Add(-10 * time.Minute)
		a.must(a.settle())
		a.save(dated(about(event.Hibernate, "sb"), a.now.Wall))
		a.wait(2 * time.Second)
		for range 4 {
			a.save(about(event.Renew, "sb"))
			a.wait(260 * time.Millisecond)
		}
		want := a.now.Wall.Add(88 * time.Second)
		if a.save(dated(about(event.Wake, "sb"), want)); claimed {
			want = a.truth
		}
		a.wantLastBilledAt(want)
	}
}
