package journal

import (
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/lineage"
	"github.com/larchpoint/plimsoll/internal/agent/journal/running"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/testing/memdisk"
)

func waitsForRetries(o *Options) { o.RetryWait = RetryWait }

// beDown lets time go by with no process, and then starts one.
func (r *rig) beDown(d time.Duration) {
	r.disk.Crash()
	r.now.Wall, r.now.Boot = r.now.Wall.Add(d), r.now.Boot+d
	r.reopen()
}

func (r *rig) reboot(d time.Duration) {
	r.options.BootID += "+"
	r.beDown(d)
}

func (r *rig) hold(ttl time.Duration) Hold {
	r.t.Helper()
	hold, err := r.Hold(ttl, r.now)
	r.must(err)
	r.do(r.NextHoldSync())
	if synced, err := r.HoldSynced(hold.Token); !synced {
		r.t.Fatalf("the hold is not synced: %v", err)
	}
	return hold
}

func about(kind event.Type, sandbox string, values ...event.Value) event.Event {
	return event.Event{Type: kind, Tenant: "acme", Sandbox: sandbox, Values: values}
}

func held(e event.Event, hold Hold) event.Event {
	e.Hold = hold.Token
	return e
}

func dated(e event.Event, t event.Time) event.Event {
	e.Time = t
	return e
}

func TestAfterAStartTheFloorWaitsForRetries(t *testing.T) {
	r := newRig(t, 1, waitsForRetries)
	r.beDown(10 * time.Second)
	r.pass(time.Second)
	r.pass(time.Second)
	if saved := r.save(dated(about(event.Claim, "a"), start+4e6))[0]; saved.Moved {
		t.Fatalf("a retry was moved to %v", saved.Time)
	}
	r.pass(time.Second)
	if r.floor != r.now.Wall.Add(-r.opt.Grace) {
		t.Fatalf("after the wait, the floor is %v behind", r.now.Wall.Sub(r.floor))
	}
}

func TestASlowStartLeavesTheWholeWaitForRetries(t *testing.T) {
	for name, down := range map[string]func(*rig, time.Duration){"crash": (*rig).beDown, "reboot": (*rig).reboot} {
		r := newRig(t, 1, waitsForRetries)
		down(r, 10*time.Second)
		r.now.Wall, r.now.Boot = r.now.Wall.Add(2*RetryWait), r.now.Boot+2*RetryWait
		r.NoteOpened(r.now)
		r.pass(time.Second)
		r.pass(time.Second)
		if saved := r.save(dated(about(event.Claim, "a"), start+4e6))[0]; saved.Moved {
			t.Fatalf("after a %s, a retry was moved to %v", name, saved.Time)
		}
		r.pass(time.Second)
		if r.floor != r.now.Wall.Add(-r.opt.Grace) {
			t.Fatalf("after a %s and the wait, the floor is %v behind", name, r.now.Wall.Sub(r.floor))
		}
	}
}

func TestACrashLoopCannotFreezeTheFloor(t *testing.T) {
	r := newRig(t, 1, waitsForRetries)
	var waited time.Duration
	for range 120 {
		r.beDown(500 * time.Millisecond)
		r.pass(500 * time.Millisecond)
		if r.awaitingRetries(r.now) {
			waited += time.Second
		} else if r.now.Wall.Sub(r.floor) > r.opt.Grace {
			t.Fatalf("with no wait, the floor is %v behind", r.now.Wall.Sub(r.floor))
		}
	}
	if waited <= RetryWait || waited > 2*RetryWait {
		t.Fatalf("it waited %v in two minutes", waited)
	}
}

func TestARefusalForWantOfRoomChangesNothing(t *testing.T) {
	r := newRig(t, 1, waitsForRetries, func(o *Options) { o.MaxBytes = 128 << 10 })
	r.save(noise(3)...)
	hold := r.hold(time.Minute)
	r.pass(10 * time.Second)
	events := withIDs("a", noise(2))
	events[0].Hold = hold.Token
	r.refuses(cell.JournalFull, events...)
	r.pass(10 * time.Second)
	r.land()
	if saved := r.save(events...)[0]; saved.Time != hold.Time || saved.Moved || saved.Duplicate || r.Holds(r.now) != 0 {
		t.Fatalf("the retry got %+v, and left %d holds", saved, r.Holds(r.now))
	}

	r.pass(time.Minute)
	late := dated(noise(1)[0], r.now.Wall)
	r.refuses(cell.JournalFull, noise(5)...)
	r.pass(2 * time.Second)
	r.land()
	if saved := r.save(late)[0]; saved.Moved {
		t.Fatalf("a retry with its own time was moved to %v", saved.Time)
	}
}

func TestP5AHoldOutlivesARestartUntilItsTTL(t *testing.T) {
	r := newRig(t, 1)
	used, lapsing := r.hold(time.Minute), r.hold(40*time.Second)
	for _, restart := range []func(time.Duration){r.beDown, r.reboot} {
		restart(10 * time.Second)
		r.pass(5 * time.Second)
		if holds := r.ListHolds(r.now); len(holds) != 2 || !slices.Contains(holds, lapsing) {
			t.Fatalf("the holds are %+v", holds)
		}
	}
	if saved := r.save(held(about(event.Reap, "a"), used))[0]; saved.Time != used.Time || saved.Moved {
		t.Fatalf("the held event got %+v", saved)
	}
	r.disk.Kill()
	r.reopen()
	if r.pass(9 * time.Second); r.floor != lapsing.Time || r.Holds(r.now) != 1 {
		t.Fatalf("the floor is %v, under %d holds", r.floor, r.Holds(r.now))
	}
	if r.pass(time.Second); r.floor <= lapsing.Time {
		t.Fatal("the hold outlived its ttl")
	}
}

func TestP9AHoldThatTheFloorLiftedKeepsItsTrueTime(t *testing.T) {
	for name, meanwhile := range map[string]func(*rig){
		"it is live":     func(*rig) {},
		"it has lapsed":  func(r *rig) { r.pass(2 * time.Minute) },
		"a second crash": func(r *rig) { r.disk.Kill(); r.reopen() },
	} {
		r := newRig(t, 1)
		r.pass(5 * time.Second)
		r.disk.Kill()
		r.reopen()
		taken, hold := r.Time(r.now), r.hold(time.Minute)
		if hold.Time <= taken {
			t.Fatalf("%s: the hold at %v was not lifted above %v", name, hold.Time, taken)
		}
		meanwhile(r)
		if r.floor < hold.Time {
			t.Errorf("%s: the floor went back to %v", name, r.floor)
		}
		e := held(about(event.Reap, "a"), hold)
		r.place(&e, new(r.ReadClocks(r.now)))
		if e.Time < hold.Time || e.ReportedTime != taken {
			t.Errorf("%s: placed at %v from %v, and the hold was taken at %v", name, e.Time, e.ReportedTime, taken)
		}
	}
}

func TestP5TheFloorPassesAHoldOnlyOnceItsEndIsSynced(t *testing.T) {
	for n, died := 0, true; died; n++ {
		r := newRig(t, uint64(n))
		r.Release(r.hold(time.Minute).Token)
		r.disk.DieAfter(n)
		for _, next := range []func() *Job{func() *Job { return nil }, r.NextHoldSync} {
			next().do()
			r.now.Wall, r.now.Boot = r.now.Wall.Add(time.Second), r.now.Boot+time.Second
			r.NextMark(r.now).do()
			r.Advance(r.now)
		}
		promised := r.floor
		if died = r.disk.Dead(); !died && promised <= start {
			t.Fatal("the floor never passed the hold")
		}
		r.beDown(0)
		if r.floor < promised {
			t.Fatalf("crash point %d: the floor went back from %v to %v", n, promised, r.floor)
		}
	}
}

func TestHoldsEndOnAFullDiskAndAtASeal(t *testing.T) {
	r := newRig(t, 1)
	released := r.hold(time.Minute)
	r.pass(time.Second)
	sealed := r.hold(time.Minute)
	r.disk.SetCapacity(r.disk.Used())
	r.Release(released.Token)
	if r.pass(10 * time.Second); r.floor != sealed.Time {
		t.Fatalf("the floor is %v", r.floor)
	}
	r.must(r.Seal())
	if r.beDown(0); r.Holds(r.now) != 0 {
		t.Fatal("a hold outlived the seal")
	}
}

func TestAHoldWhoseSyncFailsIsRefused(t *testing.T) {
	r := newRig(t, 1)
	hold, err := r.Hold(0, r.now)
	r.must(err)
	r.disk.SetHook(func(memdisk.Op, string) error { return syscall.ENOSPC })
	r.NextHoldSync().do()
	if _, err := r.HoldSynced(hold.Token); cell.CodeOf(err) != cell.JournalFull || r.Holds(r.now) != 0 {
		t.Fatalf("got %v, and %d holds", err, r.Holds(r.now))
	}
}

func TestAJournalThatWillRejoinAsksForARetry(t *testing.T) {
	r := newRig(t, 1)
	r.must(r.Seal())
	r.options.Rejoin = true
	r.beDown(0)
	r.refuses(cell.NotEnrolled, renews(1)...)
	r.must(r.Prepare(&lineage.Enrolment{}))
	r.must(r.Begin(7, 2, start, r.now))
	r.save(renews(1)...)
	r.must(r.Seal())
	r.refuses(cell.Sealed, renews(1)...)
}

func TestTheRunningSandboxesOutliveRestartsAndSegments(t *testing.T) {
	r := newRig(t, 1, func(o *Options) { o.Keep = 0 })
	vcpu := func(n int64) event.Value { return event.Value{Name: event.VCPUMilli, Amount: n} }
	r.save(
		about(event.Claim, "resized", vcpu(1000), event.Value{Name: event.LeaseMS, Amount: 30_000}),
		about(event.Claim, "woken", vcpu(500)), about(event.Hibernate, "woken"),
		about(event.Claim, "reused", vcpu(500)), about(event.Reap, "reused"),
		about(event.Claim, "raced"), about(event.Reap, "raced"), about(event.Renew, "raced"),
		about(event.Reap, "late"),
		about(event.Claim, "overtaken"), dated(about(event.Renew, "overtaken"), start+59), dated(about(event.Reap, "overtaken"), start+38),
	)
	r.pass(2 * time.Second)
	r.save(about(event.Renew, "resized", vcpu(2000)), about(event.Wake, "woken"), about(event.Claim, "reused"), dated(about(event.Claim, "late"), start-1))
	name := func(sandbox string) running.Name { return running.Name{Tenant: "acme", Sandbox: sandbox} }
	want := []Sandbox{
		{Name: name("resized"), LastEvent: "renew", Time: start + 2e6, VCPUMilli: 2000, LeaseMS: 30_000},
		{Name: name("reused"), LastEvent: "claim", Time: start + 2e6},
		{Name: name("woken"), LastEvent: "wake", Time: start + 2e6, VCPUMilli: 500},
	}
	for _, change := range []func(){
		func() {},
		func() { r.beDown(time.Second) },
		func() { r.land(); r.dropLanded(1 << 30); r.must(r.disk.SyncDir("/j")); r.beDown(time.Second) },
	} {
		if change(); !slices.Equal(r.Running().Sandboxes, want) {
			t.Fatalf("got  %+v\nwant %+v", r.Running().Sandboxes, want)
		}
	}
	if r.pass(30 * time.Second); r.Bytes() != 0 || len(r.Covered(r.now)) != 2 {
		t.Fatalf("with %d bytes of segments, these are covered: %+v", r.Bytes(), r.Covered(r.now))
	}
}

func TestLongNamesFillTheTableSooner(t *testing.T) {
	r := newRig(t, 1)
	claim := func(i int) event.Event { return about(event.Claim, fmt.Sprint(strings.Repeat("x", 51_000), i)) } // each counts for 100
	for i := range 1000 {
		r.save(claim(i))
	}
	r.refuses(cell.TooLarge, claim(1000))
}

func TestNoSandboxOutlivesAPowerCutJustAfterTheFirstEnrolment(t *testing.T) {
	r := &rig{t: t, disk: memdisk.New(1), now: clock.Now{Wall: start, Boot: time.Hour}, options: newRig(t, 1).options}
	r.options.FS = r.disk
	r.reopen()
	r.must(r.Begin(7, 1, start.Add(-time.Second), r.now))
	r.save(about(event.Claim, "a")) // before the first chore has written a mark
	r.reboot(time.Hour)
	if got := r.Running().Sandboxes; len(got) != 1 || got[0].Ended != start {
		t.Fatalf("got %+v", got)
	}
}

func TestNoSandboxOutlivesItsMachine(t *testing.T) {
	for _, tidy := range []bool{false, true} {
		r := newRig(t, 1)
		r.save(about(event.Claim, "a"), about(event.Claim, "b"), about(event.Claim, "c"), about(event.Claim, "d"))
		r.Disconnected()
		r.now.Wall, r.now.Boot = r.now.Wall.Add(time.Minute), r.now.Boot+time.Minute
		r.do(r.NextMark(r.now))
		firstEnd := r.now.Wall
		wantStop := func(at event.Time, events ...event.Event) {
			t.Helper()
			before := r.Saved().Seq
			saved := r.save(withIDs(events[0].Sandbox, events)...)[len(events)-1]
			shipped, _ := r.shipped(before)
			got, again := shipped[len(shipped)-1], r.save(events...)[len(events)-1]
			if saved.Moved != (at != r.now.Wall) || saved.Moved && got.ReportedTime != at || got.ClockFault ||
				again.Time != got.Time || saved.Time != got.Time || again.Moved != saved.Moved {
				t.Fatalf("%s was saved as %+v, retried as %+v and shipped as %+v; want it dated %v", got.Sandbox, saved, again, got, at)
			}
		}

		r.reboot(time.Hour)
		if got := r.Running(); got.LastAlive != firstEnd || got.Sandboxes[0].Ended != firstEnd {
			t.Fatalf("got %+v", got)
		}
		r.save(about(event.Claim, "e"))
		r.beDown(time.Second) // before any mark but that of the start
		r.pass(0)
		wantStop(firstEnd, about(event.Reap, "a"))
		wantStop(r.now.Wall, about(event.Wake, "b"), about(event.Reap, "b"))
		wantStop(r.now.Wall, about(event.Reap, "e"))
		r.save(about(event.Renew, "c"))
		if r.pass(time.Second); tidy {
			r.must(r.Trim(r.now))
		}
		r.pass(time.Second)
		secondEnd := r.now.Wall

		r.reboot(time.Hour)
		r.pass(0)
		wantStop(secondEnd, about(event.Hibernate, "c"))
		wantStop(firstEnd, about(event.Reap, "d"))
	}
}

// Covered lists the running sandboxes that are still being billed.
func (r *rig) Covered(now clock.Now) []Sandbox {
	return slices.DeleteFunc(r.Running().Sandboxes, func(s Sandbox) bool { return !s.Covered(r.Time(now)) })
}
