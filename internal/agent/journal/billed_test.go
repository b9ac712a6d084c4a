package journal

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/dedupe"
	"github.com/larchpoint/plimsoll/internal/agent/journal/running"
	"github.com/larchpoint/plimsoll/internal/agent/journal/stamp"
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

// rebootAfter lets the machine run on for a time that the journal does not see, and then has it off for a minute.
func (r *rig) rebootAfter(unseen func()) {
	r.NoteAlive(r.now)
	r.must(r.Close())
	unseen()
	r.now.Wall, r.now.Boot, r.options.BootID = r.now.Wall.Add(time.Minute), 10*time.Second, r.options.BootID+"+"
	r.reopen()
	r.pass(0)
}

// sayFarewells does what a producer does that has been open for some time, and returns how many notes were new.
func (r *rig) sayFarewells(open time.Duration) int {
	before := r.Saved().Seq
	for notes := r.Farewells(open, r.now); len(notes) > 0; notes = r.Farewells(open, r.now) {
		_, err := r.AppendCall(&Call{SaveUngranted: true}, notes, make([]dedupe.Saved, len(notes)), r.now)
		r.must(err)
		if r.Flush(); r.Saved().Seq-before > 2*running.MaxSandboxes {
			r.t.Fatalf("the notes never end: %+v", notes[0])
		}
	}
	return int(r.Saved().Seq - before)
}

func TestBug5034ARebootEndsTheChargeThoughNoEventFollows(t *testing.T) {
	for _, lease := range []time.Duration{0, 10 * time.Minute} {
		r := newLevelled(t, cell.HighestLevel)
		for _, name := range []string{"silent", "stopped", "renewed", "woken", "restored", "metered"} {
			r.save(plainEvent(event.Claim, name, lease))
		}
		r.save(claimFor("tracked", time.Minute, true), plainEvent(event.Claim, "lapsed", time.Second))
		r.pass(2 * time.Second)
		var late []event.Event
		r.rebootAfter(func() {
			r.elapse(5 * time.Second)
			late = []event.Event{r.withUptime(plainEvent(event.Reap, "stopped", 0)), r.withUptime(plainEvent(event.Renew, "renewed", lease))}
		})
		if r.sayFarewells(time.Second) > 0 || r.sayFarewells(FarewellWait) != 6 || len(r.Running().Sandboxes) != 8 {
			t.Fatalf("the notes are early, missing or too many, or the list is %v", r.Running().Sandboxes)
		}
		r.wantBill("silent", 2*time.Second, false)

		r.save(late...)
		meter := plainEvent(event.Renew, "metered", 0)
		meter.Values = []event.Value{{Name: "bytes", Amount: 1}}
		r.save(plainEvent(event.Wake, "woken", lease), plainEvent(event.Renew, "restored", lease), meter)
		r.pass(time.Second)
		r.save(plainEvent(event.Reap, "woken", 0), plainEvent(event.Reap, "restored", 0), plainEvent(event.Reap, "metered", 0))
		r.sayFarewells(FarewellWait)
		r.wantBill("stopped", 7*time.Second, false)
		r.wantBill("renewed", 7*time.Second, false)
		for _, name := range []string{"woken", "restored", "metered"} {
			r.wantBill(name, 3*time.Second, true) // as any first event after a reboot that no dated stop precedes
		}

		for _, end := range []func(){r.disk.Kill, func() { r.must(r.Close()) }, func() { r.powerOff(time.Minute); r.must(r.Close()) }} {
			end()
			r.reopen()
			if r.pass(0); r.sayFarewells(FarewellWait) > 0 {
				t.Error("a restart saves the notes again")
			}
		}
		r.sayFarewells(farewellDoubtWait)
		r.wantBill("silent", 2*time.Second, true)
		r.wantBill("stopped", 7*time.Second, false)
	}
}

func TestBug5802ARebootMarksNoSandboxThatOnlyHadMetersHere(t *testing.T) {
	r := newLevelled(t, cell.HighestLevel)
	r.save(about(event.Renew, "metered", event.Value{Name: "bytes", Amount: 1}), plainEvent(event.Renew, "leased", time.Hour))
	r.pass(2 * time.Second)
	r.rebootAfter(func() {})
	r.sayFarewells(FarewellWait)
	r.sayFarewells(farewellDoubtWait)
	r.wantBill("metered", 0, false)
	r.wantBill("leased", 2*time.Second, true)
}

func TestBug5034ACellAtLevel3GetsItsNotesOnlyOnceItIsUpgraded(t *testing.T) {
	r := newLevelled(t, cell.ThirdLevel)
	r.save(plainEvent(event.Claim, "s", time.Hour))
	r.pass(2 * time.Second)
	r.rebootAfter(func() {})
	if notes := r.sayFarewells(farewellDoubtWait); notes > 0 {
		t.Errorf("%d notes are saved, which release 0.6.0 cannot read", notes)
	}
	r.must(r.RaiseLevel(cell.FourthLevel))
	r.sayFarewells(FarewellWait)
	r.wantBill("s", 2*time.Second, false)
}

// Sandboxes outlive their agent. After each reboot their daemon says what it missed, late or never, and wakes some.
func TestBug5034OnlyTimeThatIsKnownToHaveRunIsCharged(t *testing.T) {
	for seed := range uint64(150) {
		r, random := newLevelled(t, cell.HighestLevel), rand.New(rand.NewPCG(seed, 0))
		ran, leases := map[string]time.Duration{}, map[string]time.Duration{}
		var running []string
		for boot := range 4 {
			for i := range 3 {
				name := fmt.Sprint(boot, i)
				running, leases[name] = append(running, name), time.Duration(random.IntN(2))*time.Hour
				r.save(plainEvent(event.Claim, name, leases[name]))
			}
			up := time.Duration(1+random.IntN(20)) * time.Second
			r.pass(up)
			var missed []event.Event
			var woken []string
			r.rebootAfter(func() {
				r.elapse(3 * time.Second)
				for _, name := range running {
					ran[name] += up
					kind := []event.Type{0, event.Renew, event.Reap, event.Hibernate}[random.IntN(4)]
					if kind != 0 {
						ran[name], missed = ran[name]+3*time.Second, append(missed, r.withUptime(plainEvent(kind, name, 0)))
					}
					if kind != event.Reap && random.IntN(3) == 0 {
						woken = append(woken, name)
					}
				}
			})
			for _, name := range woken {
				missed = append(missed, plainEvent(event.Wake, name, leases[name]))
			}
			for _, e := range missed {
				switch random.IntN(4) {
				case 0:
					r.sayFarewells(FarewellWait)
				case 1:
					r.must(r.Trim(r.now))
					r.disk.Kill()
					r.reopen()
					r.pass(0)
				}
				r.save(e)
			}
			r.sayFarewells(FarewellWait)
			running = woken
		}
		for _, name := range running {
			r.save(plainEvent(event.Reap, name, 0))
		}
		for name, want := range ran {
			if got, _ := r.billOf(name); got != want {
				t.Fatalf("seed %d: %v of %s are charged as %v", seed, want, name, got)
			}
		}
	}
}

func TestBug5112SandboxesThatARebootEndedMakeRoom(t *testing.T) {
	r := newLevelled(t, cell.HighestLevel)
	claims := make([]event.Event, running.MaxSandboxes)
	for i := range claims {
		claims[i] = plainEvent(event.Claim, fmt.Sprint(i), 0)
	}
	r.save(claims...)
	began := r.now.Wall
	r.pass(2 * time.Second)
	r.refuses(cell.TooLarge, plainEvent(event.Claim, "new", 0))
	r.rebootAfter(func() {})
	r.save(plainEvent(event.Claim, "new", 0))
	if listed := r.Running().Sandboxes; !slices.ContainsFunc(listed, func(s running.Sandbox) bool { return s.Sandbox == "new" }) {
		t.Errorf("the new sandbox is not among the %d that are listed", len(listed))
	}
	r.save(dated(plainEvent(event.Renew, "0", 0), began)) // it is forgotten, and is listed again with the same end
	if notes := r.sayFarewells(FarewellWait); notes != len(claims) {
		t.Errorf("%d notes are saved", notes)
	}
	r.wantBill("0", 2*time.Second, true) // as any first renew of a sandbox that the table has forgotten
	r.wantBill("1", 2*time.Second, false)
	r.wantBill("99999", 2*time.Second, false)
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

// passAwake is pass for a machine that has slept.
func (r *rig) passAwake(d time.Duration) {
	r.elapse(d)
	r.must(r.Settle(stamp.CellTime{Time: r.now.Wall}, stamp.ShiftLimits{}, r.now))
	r.do(r.NextMark(r.now))
	r.Advance(r.now)
}

// suspend has the machine sleep, some time after the journal's last look.
func (r *rig) suspend(after, d time.Duration) {
	r.NoteAlive(r.now)
	r.elapse(after + d)
	r.now.Suspended += d
}

// saveAwake does what a producer does for an append.
func (r *rig) saveAwake(events ...event.Event) {
	for tries := 0; r.HasSlept(r.now); tries++ {
		if tries > 3 {
			r.t.Fatalf("the notes never end: %+v", r.SuspensionNotes(r.now))
		}
		notes := r.SuspensionNotes(r.now)
		_, err := r.AppendCall(&Call{ByJournal: true, SaveUngranted: true}, notes, make([]dedupe.Saved, len(notes)), r.now)
		r.must(err)
		r.Flush()
	}
	if len(events) > 0 {
		r.save(events...)
	}
}

// Sandboxes renew in time, by a clock that stands still in a suspension. Some die in a power cut.
func TestBug3305ASuspensionIsFreeWithNoTracker(t *testing.T) {
	for seed := range uint64(100) {
		r, random := newLevelled(t, cell.HighestLevel), rand.New(rand.NewPCG(seed, 0))
		leases := map[string]time.Duration{"leased": 30 * time.Second, "unleased": 0}
		var ran time.Duration
		say := func(kind event.Type) {
			for _, name := range []string{"leased", "unleased"} {
				r.saveAwake(plainEvent(kind, name, leases[name]))
			}
		}
		say(event.Claim)
		for range 6 {
			for range random.IntN(3) {
				up, unseen := time.Duration(1+random.IntN(5))*time.Second, time.Duration(random.IntN(500))*time.Millisecond
				r.passAwake(up)
				r.suspend(unseen, []time.Duration{time.Second, 10 * time.Second, 2 * time.Hour}[random.IntN(3)])
				r.elapse(time.Second)
				r.NoteAlive(r.now)
				if ran += up + unseen + time.Second; random.IntN(3) == 0 {
					r.saveAwake()
					r.must(r.Trim(r.now))
					r.disk.Kill()
					r.reopen()
					r.passAwake(0)
				}
			}
			r.elapse(2 * time.Second)
			ran += 2 * time.Second
			say(event.Renew)
		}
		r.suspend(0, time.Hour)
		if seed%2 == 0 {
			r.elapse(time.Second)
			say(event.Reap)
		} else {
			r.saveAwake()
			r.elapse(time.Second)
			r.rebootAfter(func() { r.now.Suspended = 0 })
			r.sayFarewells(FarewellWait)
		}
		for name := range leases {
			if got, listed := r.billOf(name); got != ran+time.Second || listed {
				t.Fatalf("seed %d: %v of %s are charged as %v; listed: %v", seed, ran+time.Second, name, got, listed)
			}
		}
	}
}

func TestBug5804ASuspensionThatNoJournalSawFreesNoTimeThatRan(t *testing.T) {
	for _, ran := range []time.Duration{2 * time.Second, 20 * time.Second} {
		r := newLevelled(t, cell.HighestLevel)
		r.save(plainEvent(event.Claim, "s", time.Minute))
		r.must(r.Close())
		r.elapse(ran)
		end := r.withUptime(plainEvent(event.Reap, "s", 0))
		r.elapse(time.Hour)
		r.now.Suspended = time.Hour
		r.reopen()
		r.passAwake(0)
		r.saveAwake(end)
		r.wantBill("s", ran, true)
	}
}

// The machine sleeps early in the journal's absence, and the sandbox is resized after that.
func TestBug5969ASuspensionWithNoKnownPlaceGetsNoNote(t *testing.T) {
	r := newLevelled(t, cell.HighestLevel)
	r.save(plainEvent(event.Claim, "s", time.Hour))
	r.NoteAlive(r.now)
	r.must(r.Close())
	r.elapse(15 * time.Second)
	r.now.Suspended = 15 * time.Second
	resize := r.withUptime(plainEvent(event.Renew, "s", 0))
	resize.Values = []event.Value{{Name: event.VCPUMilli, Amount: 16}}
	r.elapse(20 * time.Second)
	r.reopen()
	r.passAwake(0)
	r.saveAwake(resize)
	r.passAwake(time.Second)
	r.saveAwake(plainEvent(event.Reap, "s", 0))
	if notes := r.SuspensionNotes(r.now); len(notes) > 0 {
		t.Errorf("the notes are %+v", notes)
	}
}

// sleepEarlyInAnAbsence has a daemon renew each second, also while the journal is closed. It returns what is charged, and what ran.
func sleepEarlyInAnAbsence(t *testing.T) (charged, ran time.Duration) {
	r := newLevelled(t, cell.HighestLevel)
	r.save(plainEvent(event.Claim, "s", 3*time.Second))
	r.NoteAlive(r.now)
	r.must(r.Close())
	r.elapse(15 * time.Second)
	r.now.Suspended = 15 * time.Second
	var queued []event.Event
	for range 20 {
		r.elapse(time.Second)
		queued = append(queued, r.withUptime(plainEvent(event.Renew, "s", 0)))
	}
	r.reopen()
	r.passAwake(0)
	r.saveAwake(queued...)
	r.passAwake(time.Second)
	r.saveAwake(plainEvent(event.Reap, "s", 0))
	r.backfill(r.SuspensionNotes(r.now)...)
	charged, _ = r.billOf("s")
	return charged, 21 * time.Second
}

func TestBug5961ASuspensionInWhichALeaseLapsedIsNotTakenOffTwice(t *testing.T) {
	if charged, ran := sleepEarlyInAnAbsence(t); charged < ran || charged > ran+3*time.Second {
		t.Errorf("%v are charged as %v", ran, charged)
	}
}

func TestBug3305ASuspensionThatNoJournalSawIsFree(t *testing.T) {
	var wrong error
	if charged, ran := sleepEarlyInAnAbsence(t); charged != ran {
		wrong = fmt.Errorf("%v are charged as %v", ran, charged)
	}
	testkit.KnownBug(t, 3305, wrong)
}

func TestBug5966ALaterSuspensionsNoteHidesNoneFromTheJournalsAbsence(t *testing.T) {
	r := newLevelled(t, cell.HighestLevel)
	r.save(plainEvent(event.Claim, "s", 0))
	r.NoteAlive(r.now)
	r.must(r.Close())
	r.elapse(19 * time.Second)
	r.now.Suspended = 15 * time.Second
	r.reopen()
	r.passAwake(3 * time.Second)
	r.suspend(0, 7*time.Second)
	r.elapse(time.Second)
	r.saveAwake(plainEvent(event.Reap, "s", 0))
	if charged, listed := r.billOf("s"); charged != 8*time.Second && !listed {
		t.Errorf("8 s are charged as %v, with no mark", charged)
	}
}

// The agent is down for a second, and returns in a time namespace whose boot-time clock is a minute behind.
func TestBug5035ARestartInAnotherTimeNamespaceIsNoBreak(t *testing.T) {
	r := newLevelled(t, cell.HighestLevel)
	r.pass(time.Hour)
	start, end := plainEvent(event.Claim, "s", time.Minute), plainEvent(event.Reap, "s", 0)
	start.Tracked, end.Tracked = true, true
	r.save(start)
	r.must(r.Close())
	r.elapse(time.Second)
	r.now.Boot, r.options.UptimeLead = r.now.Boot-time.Minute, -time.Minute
	r.reopen()
	r.pass(time.Second)
	r.save(end)
	var wrong error
	if charged, listed := r.billOf("s"); charged != 2*time.Second || listed {
		wrong = fmt.Errorf("2 s are charged as %v; listed: %v", charged, listed)
	}
	testkit.KnownBug(t, 5035, wrong)
}

// backfill saves events whose times are by the journal's clock.
func (r *rig) backfill(events ...event.Event) {
	_, err := r.AppendCall(&Call{ByJournal: true, SaveUngranted: true}, Slice(events), make([]dedupe.Saved, len(events)), r.now)
	r.must(err)
	r.Flush()
}

// quickReboot has the machine off for a second, and the journal opened a second later.
func (r *rig) quickReboot() {
	r.now.Wall, r.now.Boot, r.options.BootID = r.now.Wall.Add(2*time.Second), time.Second, r.options.BootID+"+"
	r.reopen()
	r.pass(0)
}

func TestBug5920ABackfilledRenewFromJustBeforeAQuickRebootIsOfTheEarlierBoot(t *testing.T) {
	r := newLevelled(t, cell.HighestLevel)
	r.save(plainEvent(event.Claim, "s", 30*time.Second))
	renew, began := plainEvent(event.Renew, "s", 0), r.now.Wall
	r.must(r.Close())
	r.elapse(21 * time.Second)
	end := r.withUptime(plainEvent(event.Reap, "s", 0))
	r.quickReboot()
	for _, after := range []time.Duration{10 * time.Second, 20 * time.Second} {
		renew.Time = began.Add(after)
		r.backfill(renew)
	}
	r.disk.Kill()
	r.reopen()
	r.pass(0)
	if listed := r.Running().Sandboxes[0]; listed.Ended != renew.Time {
		t.Errorf("the list has %+v", listed)
	}
	r.save(end)
	r.wantBill("s", 21*time.Second, false)
}

func TestBug5921AStopThatIsDatedJustAfterTheLastSignOfLifeHasItsBoot(t *testing.T) {
	for unseen, wantListed := range map[time.Duration]bool{time.Second: false, time.Minute: true} {
		r := newLevelled(t, cell.HighestLevel)
		start, end := plainEvent(event.Claim, "s", 2*time.Minute), plainEvent(event.Reap, "s", 0)
		start.Tracked, end.Tracked = true, true
		r.save(start)
		r.rebootAfter(func() {
			r.elapse(unseen)
			end = r.withUptime(end)
		})
		r.save(end)
		r.wantBill("s", unseen, wantListed)
	}
}

// A pause is delivered twice, and so again after the wake that followed it at once.
func TestBug5964AStopFromJustBeforeATakeLeavesItsSandboxListed(t *testing.T) {
	r := newLevelled(t, cell.HighestLevel)
	r.save(plainEvent(event.Claim, "s", 0))
	r.pass(time.Second)
	pause := r.withUptime(plainEvent(event.Hibernate, "s", 0))
	r.save(pause)
	r.pass(20 * time.Millisecond)
	r.save(plainEvent(event.Wake, "s", 0))
	r.save(pause)
	r.pass(2 * time.Second)
	r.rebootAfter(func() {})
	r.save(plainEvent(event.Reap, "s", 0))
	r.wantBill("s", 3*time.Second, true)
}

func TestBug3305ACellAtLevel3GetsAMarkAndNoNote(t *testing.T) {
	r := newLevelled(t, cell.ThirdLevel)
	r.save(plainEvent(event.Claim, "s", time.Minute))
	r.suspend(0, 10*time.Second)
	r.saveAwake(plainEvent(event.Reap, "s", 0))
	r.wantBill("s", 10*time.Second, true)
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
