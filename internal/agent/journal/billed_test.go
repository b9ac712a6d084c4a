package journal

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/running"
	"github.com/larchpoint/plimsoll/internal/biller/billing/naive"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// billOf returns what the rules charge a sandbox, and whether they list it.
func (r *rig) billOf(sandbox string) (charged time.Duration, listed bool) {
	var events []naive.Event
	r.must(r.Walk(0, func(first event.Seq, _ int, c *event.Columns) error {
		for i, e := range c.All() {
			if e.Sandbox == sandbox {
				events = append(events, naive.Event{Producer: r.Producer(), Seq: first + event.Seq(i), Event: e.Clone()})
			}
		}
		return nil
	}))
	v := naive.Rules(events)
	for _, c := range v.Covers {
		charged += c.To.Sub(c.From)
	}
	return charged, len(v.Unwatched)+len(v.Undated)+len(v.Guessed)+len(naive.GuessedPlaces(events)) > 0
}

func (r *rig) wantBill(sandbox string, want time.Duration, wantListed bool) {
	r.t.Helper()
	if got, listed := r.billOf(sandbox); got != want || listed != wantListed {
		r.t.Errorf("%s is charged %v, want %v; listed: %v", sandbox, got, want, listed)
	}
}

func plainEvent(kind event.Type, sandbox string, lease time.Duration) event.Event {
	e := event.Event{Type: kind, Tenant: "t", Sandbox: sandbox}
	if lease > 0 {
		e.Values = []event.Value{{Name: event.LeaseMS, Amount: lease.Milliseconds()}}
	}
	return e
}

// rebootSoon has the machine off for a minute.
func (r *rig) rebootSoon() {
	r.NoteAlive(r.now)
	r.must(r.Close())
	r.now.Wall, r.now.Boot, r.options.BootID = r.now.Wall.Add(time.Minute), 10*time.Second, r.options.BootID+"+"
	r.reopen()
	r.pass(0)
}

func TestBug5034ARebootEndsTheChargeThoughNoEventFollows(t *testing.T) {
	r := newLevelled(t, cell.HighestLevel)
	r.save(plainEvent(event.Claim, "s", 10*time.Minute))
	r.pass(2 * time.Second)
	r.rebootSoon()
	r.pass(10 * time.Minute)
	var wrong error
	if charged, _ := r.billOf("s"); charged != 2*time.Second {
		wrong = fmt.Errorf("2s are charged as %v", charged)
	}
	testkit.KnownBug(t, 5034, wrong)
}

func TestBug5112SandboxesThatARebootEndedMakeRoom(t *testing.T) {
	r := newLevelled(t, cell.HighestLevel)
	claims := make([]event.Event, running.MaxSandboxes)
	for i := range claims {
		claims[i] = plainEvent(event.Claim, fmt.Sprint(i), 0)
	}
	r.save(claims...)
	r.pass(2 * time.Second)
	r.refuses(cell.TooLarge, plainEvent(event.Claim, "new", 0))
	r.rebootSoon()
	r.save(plainEvent(event.Claim, "new", 0))
	if listed := r.Running().Sandboxes; !slices.ContainsFunc(listed, func(s running.Sandbox) bool { return s.Sandbox == "new" }) {
		t.Errorf("the new sandbox is not among the %d that are listed", len(listed))
	}
}

func TestBug5023AStepBackAfterACrashKeepsTheOrderOfUptimes(t *testing.T) {
	for _, step := range []time.Duration{400 * time.Millisecond, 2 * time.Second} {
		r := newLevelled(t, cell.HighestLevel)
		r.pass(10 * time.Second)
		r.elapse(100 * time.Millisecond)
		change := func(kind event.Type, tag string) event.Event {
			e := r.withUptime(plainEvent(kind, "short", map[event.Type]time.Duration{event.Claim: time.Minute}[kind]))
			e.Tracked, e.Change = true, tag
			return e
		}
		r.save(change(event.Claim, "000000000001"))
		r.disk.Kill()
		r.elapse(200 * time.Millisecond)
		r.now.Wall = r.now.Wall.Add(-step)
		end := change(event.Reap, "000000000002")
		r.elapse(10 * time.Second)
		r.reopen()
		r.pass(0)
		r.save(end)
		r.wantBill("short", 0, false)
	}
}

func TestBug5033AnUptimeOfTheLastBootOutweighsAQuickReboot(t *testing.T) {
	r := newLevelled(t, cell.HighestLevel)
	r.pass(time.Minute)
	r.must(r.Close())
	r.elapse(time.Second)
	claim := r.withUptime(plainEvent(event.Claim, "s", time.Minute))
	r.now.Wall, r.now.Boot, r.options.BootID = r.now.Wall.Add(4*time.Second), 2*time.Second, "next"
	r.reopen()
	r.pass(0)
	if r.save(claim); r.Running().Sandboxes[0].Ended != claim.Time {
		t.Errorf("the list is %+v", r.Running().Sandboxes)
	}
}

func TestBug3305ASuspensionIsFreeWithNoTracker(t *testing.T) {
	r := newLevelled(t, cell.HighestLevel)
	r.save(plainEvent(event.Claim, "s", time.Minute))
	r.pass(2 * time.Second)
	r.NoteAlive(r.now)
	r.elapse(10 * time.Second)
	r.now.Suspended = 10 * time.Second
	r.NoteAlive(r.now)
	r.elapse(2 * time.Second)
	r.save(plainEvent(event.Reap, "s", 0))
	var wrong error
	if charged, _ := r.billOf("s"); charged != 4*time.Second {
		wrong = fmt.Errorf("4s are charged as %v", charged)
	}
	testkit.KnownBug(t, 3305, wrong)
}

func TestBug5036ATimeThatASlowClockShowedInAnAbsenceIsMarked(t *testing.T) {
	const slow = 7 * time.Second // the end is 8 s into the absence, by a clock that is 15 s slow
	for _, c := range []struct {
		name          string
		before, later time.Duration // than the absence's beginning, and than its end
		give          func(*event.Event)
		marks         int
	}{
		{name: "a bare time", before: slow, marks: 1},
		{name: "a tracker's change", before: slow, give: func(e *event.Event) { e.Tracked, e.Change = true, "000000000001" }, marks: 1},
		{name: "a tracker's sign", before: slow, give: func(e *event.Event) { e.Type, e.Note, e.Tracked = event.Note, event.Sign, true }},
		{name: "a request that the agent's end cut off", before: 900 * time.Millisecond},
		{name: "long after the absence", before: slow, later: 6 * time.Minute},
	} {
		t.Run(c.name, func(t *testing.T) {
			r := newLevelled(t, cell.HighestLevel)
			r.save(plainEvent(event.Claim, "s", 0))
			r.pass(10 * time.Second)
			end := dated(plainEvent(event.Reap, "s", 0), r.now.Wall.Add(-c.before))
			if c.give != nil {
				c.give(&end)
			}
			r.beDown(10 * time.Second)
			r.pass(c.later)
			r.save(end)
			r.wantGuessed(c.marks)
		})
	}
}
