package host

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/tracker"
	"github.com/larchpoint/plimsoll/internal/biller/billing/naive"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// scene is a host with one sandbox, whose daemon does only what the test says.
type scene struct {
	*world
	sandbox *life
}

const sceneLease = 3 * time.Second

func newScene(t *testing.T) *scene {
	w, l := quietWorld(t)
	w.trusting = true
	return &scene{w, l}
}

// named returns a change of the present time that has an id.
func (s *scene) named(step Step, size int64) Change {
	c := s.happen(s.sandbox, step, size)
	s.lastID++
	c.ID, c.Uptime = fmt.Sprint(s.lastID), s.uptime()
	return c
}

// give records a change, and returns its refusal.
func (s *scene) give(c Change) error {
	s.noteGiven(c)
	s.observe()
	p := s.tracker.Record(&c)
	s.send(s.random)
	return p.Err
}

// confirm gives a change that must be saved.
func (s *scene) confirm(c Change) Change {
	s.t.Helper()
	testkit.Check(s.t, s.give(c))
	return c
}

// restart starts a new tracker, which names the sandbox or does not, and returns why that failed.
func (s *scene) restart(cfg tracker.Config, isNamed bool, history ...Change) error {
	cfg.Lease, cfg.Paced = sceneLease, true
	s.tracker, s.started = tracker.NewCore(cfg.Connect(s.machine), s.read()), true
	s.tracker.Replay(history)
	if s.send(s.random); isNamed && cfg.Resumed {
		s.tracker.VouchAnew(s.sandbox.Name)
	} else if isNamed {
		s.tracker.Vouch(s.sandbox.Name)
	}
	_, err := s.tracker.Start(true)
	s.send(s.random)
	return err
}

// idle lets time pass with no tracker.
func (s *scene) idle(d time.Duration) {
	s.tracker = nil
	for range 10 {
		s.advance(d / 10)
	}
	testkit.Check(s.t, s.journal.Trim(s.clocks()))
}

func (s *scene) wantBill(want usage) {
	s.t.Helper()
	if events := s.events(s.sandbox.Name); billOf(events) != want {
		s.t.Errorf("the bill is %+v, want %+v: %s", billOf(events), want, describe(events))
	}
}

func (s *scene) wantNoMark() {
	s.t.Helper()
	if events := s.events(s.sandbox.Name); isListed(events) {
		s.t.Errorf("the sandbox is listed: %s", describe(events))
	}
}

func between(from, to Change) int64 { return to.At.Sub(from.At).Microseconds() }

func earlier(c Change, by time.Duration) Change {
	c.At, c.Uptime.Elapsed = c.At.Add(-by), c.Uptime.Elapsed-by
	return c
}

func rounded(changes ...Change) []Change {
	changes = slices.Clone(changes)
	for i := range changes {
		changes[i].At = changes[i].At.Truncate(time.Second)
	}
	return changes
}

func TestBug5020AChangeThatIsDatedJustBeforeTheLastFollowsIt(t *testing.T) {
	for _, oneAppend := range []bool{false, true} {
		s := newScene(t)
		s.advance(2 * time.Second)
		start, end := s.named(Start, 1), earlier(s.named(End, 0), 20*time.Millisecond)
		if end.Uptime = (event.Uptime{}); oneAppend {
			s.record(start)
		} else {
			s.confirm(start)
		}
		s.confirm(end)
		s.wantBill(usage{})
		s.wantNoMark()

		s.advance(2 * time.Second)
		start = s.confirm(s.named(Start, 1))
		s.pass(time.Second)
		s.confirm(s.named(Hibernate, 0))
		s.confirm(earlier(s.named(Wake, 1), 300*time.Millisecond))
		s.pass(10 * time.Second)
		ran := between(start, s.confirm(s.named(End, 0)))
		s.wantBill(usage{ran, ran, 0})
	}
}

// A name starts again 0.3 s after its end. The start is saved first, and the end reaches only the next tracker.
func TestBug5962ALateEndIsNotMovedBehindTheNextStart(t *testing.T) {
	for _, history := range []string{"the second start", "nothing", "all, in two parts"} {
		t.Run(history, func(t *testing.T) {
			s := newScene(t)
			first := s.confirm(s.named(Start, 1))
			s.pass(2 * time.Second)
			end := s.named(End, 0)
			s.advance(300 * time.Millisecond)
			second := s.confirm(s.named(Start, 1))
			s.idle(2 * time.Second)
			switch history {
			case "the second start":
				testkit.Check(t, s.restart(tracker.Config{}, true, second))
			case "nothing":
				testkit.Check(t, s.restart(tracker.Config{}, true))
			default:
				s.tracker = tracker.NewCore(tracker.Config{Lease: sceneLease}.Connect(s.machine), s.read())
				s.tracker.Replay([]Change{first, end})
				s.send(s.random)
				testkit.Check(t, s.restart(tracker.Config{}, true, first, end, second))
			}
			s.confirm(end)
			s.pass(10 * time.Second)
			ran := between(first, end) + between(second, s.confirm(s.named(End, 0)))
			s.wantBill(usage{ran, ran, 0})
		})
	}
}

func TestBug5972ALateEndIsNotMovedBehindAResizeOrForWantOfItsStart(t *testing.T) {
	for _, startIsLate := range []bool{false, true} {
		s := newScene(t)
		first := s.named(Start, 1)
		if !startIsLate {
			s.confirm(first)
		}
		s.pass(2 * time.Second)
		end := s.named(End, 0)
		s.advance(300 * time.Millisecond)
		second := s.confirm(s.named(Start, 1))
		history := []Change{first, end}
		if s.advance(200 * time.Millisecond); !startIsLate {
			history = []Change{second, s.confirm(s.named(Resize, 1))}
		}
		s.idle(2 * time.Second)
		if startIsLate { // the first part of a history
			s.tracker = tracker.NewCore(tracker.Config{Lease: sceneLease}.Connect(s.machine), s.read())
			s.tracker.Replay(history)
			s.send(s.random)
			history = append(history, second)
		}
		testkit.Check(t, s.restart(tracker.Config{}, true, history...))
		s.confirm(end)
		s.pass(10 * time.Second)
		ran := between(first, end) + between(second, s.confirm(s.named(End, 0)))
		s.wantBill(usage{ran, ran, 0})
	}
}

// A run has died unseen. The next one's end is dated just before its start, and reaches only the next tracker.
func TestBug6220AnEndFromJustBeforeItsStartIsNotTakenForADeadRuns(t *testing.T) {
	s := newScene(t)
	s.confirm(s.named(Start, 1))
	s.advance(time.Minute)
	start := s.confirm(s.named(Start, 1))
	end := earlier(s.named(End, 0), 20*time.Millisecond)
	s.idle(2 * time.Second)
	testkit.Check(t, s.restart(tracker.Config{}, false, start, end))
	var wrong error
	if got := billOf(s.events(start.Name)); got.running > sceneLease.Microseconds() {
		wrong = fmt.Errorf("%d µs are charged", got.running)
	}
	testkit.KnownBug(t, 6220, wrong)
}

func TestBug5021AStopFromBeforeARecordedResizeKeepsItsTime(t *testing.T) {
	for _, lag := range []time.Duration{300 * time.Millisecond, 5 * time.Second} {
		for _, step := range []Step{End, Hibernate} {
			s := newScene(t)
			start := s.confirm(s.named(Start, 1))
			s.pass(2 * time.Second)
			stop := s.named(step, 0)
			s.pass(lag)
			s.confirm(s.named(Resize, 4))
			s.pass(2 * time.Second)
			s.confirm(stop)
			s.pass(10 * time.Second)
			s.wantBill(usage{between(start, stop), between(start, stop), 0})
		}
	}
}

func TestBug5540AStopThatAResizeHasJustOvertakenKeepsItsTime(t *testing.T) {
	s := newScene(t)
	s.advance(2 * time.Second)
	start := s.confirm(s.named(Start, 1))
	s.advance(500 * time.Millisecond)
	stop := s.named(Hibernate, 0)
	s.advance(20 * time.Millisecond)
	s.confirm(s.named(Resize, 4))
	s.advance(time.Millisecond)
	s.confirm(stop)
	s.pass(10 * time.Second)
	s.wantBill(usage{between(start, stop), between(start, stop), 0})
}

func TestBug5022ARoundedHistoryKeepsItsOrder(t *testing.T) {
	begin := func(t *testing.T) (*scene, Change) {
		s := newScene(t)
		s.advance(2500 * time.Millisecond)
		return s, s.confirm(s.named(Start, 1))
	}
	t.Run("an end", func(t *testing.T) {
		s, start := begin(t)
		s.idle(200 * time.Millisecond)
		end := s.named(End, 0)
		s.idle(10 * time.Second)
		testkit.Check(t, s.restart(tracker.Config{}, false, rounded(start, end)...))
		s.wantBill(usage{})
	})
	t.Run("two resizes", func(t *testing.T) {
		s, start := begin(t)
		s.idle(200 * time.Millisecond)
		history := rounded(start, s.named(Resize, 2), s.named(Resize, 8))
		s.idle(10 * time.Second)
		testkit.Check(t, s.restart(tracker.Config{}, true, history...))
		ran := between(start, s.confirm(s.named(End, 0)))
		s.wantBill(usage{ran, 8 * ran, 0})
	})
	t.Run("a wake, long after a pause that it leaves out", func(t *testing.T) {
		s, start := begin(t)
		s.advance(100 * time.Millisecond)
		s.confirm(s.named(Hibernate, 0))
		s.idle(200 * time.Millisecond)
		wake := s.named(Wake, 1)
		s.idle(time.Hour)
		testkit.Check(t, s.restart(tracker.Config{}, true, rounded(wake)...))
		ran := between(start, s.confirm(s.named(End, 0)))
		s.wantBill(usage{ran, ran, 0})
	})
}

func TestBug5024ALateTakeWhoseAnswerWasLostBeginsItsRun(t *testing.T) {
	s := newScene(t)
	start := s.confirm(earlier(s.named(Start, 1), 500*time.Millisecond))
	s.idle(10 * sceneLease)
	s.restartJournal()
	testkit.Check(t, s.restart(tracker.Config{Resumed: true}, false))
	s.confirm(start)
	s.pass(10 * time.Second)
	ran := between(start, s.confirm(s.named(End, 0)))
	s.wantBill(usage{ran, ran, 0})
}

func TestBug5025ASavedResizeIsConfirmedAfterItsRun(t *testing.T) {
	s := newScene(t)
	s.confirm(s.named(Start, 1))
	s.pass(time.Second)
	resize := s.confirm(s.metered(s.named(Resize, 2), 5))
	s.pass(time.Second)
	s.confirm(s.named(End, 0))
	before := billOf(s.events(s.sandbox.Name))
	testkit.Check(t, s.restart(tracker.Config{}, false))
	s.confirm(resize)
	for _, other := range []Change{s.metered(resize, 5), s.named(Resize, 3)} {
		if err := s.give(other); cell.CodeOf(err) != cell.Invalid {
			t.Errorf("a new resize gets %v", err)
		}
	}
	s.pass(5 * time.Second)
	s.wantBill(before)
}

func TestBug5026AHistoryCannotReuseTheIDOfALateChange(t *testing.T) {
	for _, step := range []Step{Meter, Start} {
		for _, rebuilt := range []bool{false, true} {
			s := newScene(t)
			s.advance(1500 * time.Millisecond)
			first := s.metered(s.named(step, 1), 5)
			s.pass(20 * time.Second)
			s.confirm(first)
			if rebuilt {
				s.rebuildIDs()
			}
			if err := s.restart(tracker.Config{}, false, earlier(first, -10*time.Second)); cell.CodeOf(err) != cell.IDConflict {
				t.Errorf("a %s of 10 s later gets %v", step, err)
			}
			testkit.Check(t, s.restart(tracker.Config{}, false, rounded(first)...))
		}
	}
}

// rebuildIDs restarts the journal without its files of ids.
func (s *scene) rebuildIDs() {
	testkit.Check(s.t, s.journal.Close())
	for _, name := range testkit.Must(s.disk.List("/journal")) {
		if len(name) > 4 && name[:4] == "ids-" {
			testkit.Check(s.t, s.disk.Remove("/journal/"+name))
		}
	}
	s.open()
	s.advance(0)
}

func TestBug5130AnOldStopWithMetersFailsNoStart(t *testing.T) {
	for _, savedBy06 := range []bool{false, true} {
		s := newScene(t)
		start := s.confirm(s.named(Start, 1))
		s.pass(time.Second)
		end := s.metered(s.named(End, 0), 5)
		if savedBy06 { // without its meters, under its own id
			bare := end
			bare.Meters, bare.Dimensions = nil, nil
			s.idle(23 * time.Hour)
			testkit.Check(t, s.restart(tracker.Config{}, false, start, bare))
		}
		s.idle(25*time.Hour - s.now.Sub(worldStart))
		for range 3 {
			testkit.Check(t, s.restart(tracker.Config{}, false, start, end))
		}
		s.wantBill(usage{between(start, end), between(start, end), 0})
	}
}

func TestBug5030ATakeoverKeepsAnInheritedSize(t *testing.T) {
	s := newScene(t)
	name, lease := s.sandbox.Name, event.Value{Name: event.LeaseMS, Amount: 30_000}
	elsewhere := naive.Event{Producer: event.Producer{Host: "other", Epoch: 1}, Seq: 1, Event: event.Event{
		Type: event.Claim, Tenant: name.Tenant, Sandbox: name.Sandbox, Time: s.now, Values: []event.Value{lease, {Name: event.VCPUMilli, Amount: 2}},
	}}
	s.idle(2 * time.Second)
	testkit.Must(s.Append(t.Context(), []event.Event{{Type: event.Adopt, Tenant: name.Tenant, Sandbox: name.Sandbox, Values: []event.Value{lease}}}))
	for range 2 {
		s.idle(2 * time.Second)
		testkit.Check(t, s.restart(tracker.Config{}, true))
		s.pass(5 * time.Second)
	}
	s.confirm(s.named(End, 0))
	events, ran := append(s.events(name), elsewhere), int64(s.now-elsewhere.Time)
	if got := billOf(events); got != (usage{ran, 2 * ran, 0}) {
		t.Errorf("%d µs are billed as %+v: %s", ran, got, describe(events))
	}
}

func TestBug3400AClientsSandboxRunsOnUnderANewJournal(t *testing.T) {
	s := newScene(t)
	start := s.confirm(s.named(Start, 2))
	s.pass(5 * time.Second)
	lost, now := s.events(s.sandbox.Name), s.now

	s = newScene(t)
	s.idle(now.Sub(s.now) + 2*time.Second)
	testkit.Check(t, s.restart(tracker.Config{Resumed: true}, true))
	s.pass(20 * time.Second)
	events, ran := s.events(s.sandbox.Name), int64(s.now-event.TimeOf(start.At))
	for i := range events {
		events[i].Epoch++
	}
	if got := billOf(append(lost, events...)); got.running < ran || got.vcpu != 2*got.running {
		t.Errorf("%d µs are billed as %+v so far: %s", ran, got, describe(events))
	}
}

func TestBug5031AnOldStartIsRenewedOnlyIfItsSandboxRuns(t *testing.T) {
	for _, runs := range []bool{false, true} {
		s := newScene(t)
		start := s.named(Start, 1)
		s.idle(30 * time.Hour)
		testkit.Check(t, s.restart(tracker.Config{}, runs, start))
		if got := time.Duration(billOf(s.events(s.sandbox.Name)).running) * time.Microsecond; runs != (got > 23*time.Hour) {
			t.Errorf("a sandbox that runs: %v, is charged %v", runs, got)
		}
		renews := slices.ContainsFunc(s.events(s.sandbox.Name), func(e naive.Event) bool { return e.Type == event.Renew })
		if renews != runs {
			t.Errorf("a sandbox that runs: %v, is renewed: %v", runs, renews)
		}
	}
}

func TestBug5032AnEndAsOfNowChargesNoAbsence(t *testing.T) {
	for _, inHistory := range []bool{true, false} {
		s := newScene(t)
		start := s.confirm(s.named(Start, 1))
		s.pass(1500 * time.Millisecond)
		s.idle(time.Minute)
		history := []Change{start}
		if !inHistory {
			history = nil
		}
		testkit.Check(t, s.restart(tracker.Config{}, false, history...))
		toLastRenew := billOf(s.events(s.sandbox.Name))
		s.advance(time.Millisecond)
		end := s.confirm(s.named(End, 0))
		s.wantBill(toLastRenew)
		s.idle(time.Second)
		testkit.Check(t, s.restart(tracker.Config{}, false, start, end))
		s.wantBill(toLastRenew)
	}
}

func TestBug5542AnEndCountsThoughAClientThatResumedLeftItsSandboxOut(t *testing.T) {
	s := newScene(t)
	start := s.confirm(s.named(Start, 1))
	s.idle(time.Minute)
	testkit.Check(t, s.restart(tracker.Config{Resumed: true}, false, start))
	s.advance(10 * time.Second)
	ran := between(start, s.confirm(s.named(End, 0)))
	s.wantBill(usage{ran, ran, 0})
}

func TestBug5541TwoResizesKeepTheirOrderWhenAClientResumes(t *testing.T) {
	s := newScene(t)
	s.advance(time.Second)
	start := s.confirm(s.named(Start, 1))
	s.pass(time.Second)
	first := s.named(Resize, 1)
	s.advance(30 * time.Millisecond)
	second := s.confirm(s.named(Resize, 8))
	s.confirm(first)
	s.pass(5 * time.Second)
	testkit.Check(t, s.restart(tracker.Config{Resumed: true}, true, start, second, first))
	s.pass(5 * time.Second)
	end := s.confirm(s.named(End, 0))
	s.wantBill(usage{between(start, end), between(start, second) + 8*between(second, end), 0})
}

func TestBug5320ALateTakeBeginsItsRunThoughItsAnswerIsLostAgainAndAgain(t *testing.T) {
	for _, resumes := range []int{2, 3} {
		s := newScene(t)
		start := s.confirm(earlier(s.named(Start, 1), 500*time.Millisecond))
		for range resumes {
			s.idle(10 * sceneLease)
			testkit.Check(t, s.restart(tracker.Config{Resumed: true}, false))
		}
		if s.confirm(start); !s.tracker.Runs(start.Name) {
			t.Error("the sandbox is not renewed")
		}
		s.pass(10 * time.Second)
		ran := between(start, s.confirm(s.named(End, 0)))
		s.wantBill(usage{ran, ran, 0})
		s.wantNoMark()
	}
}

func TestBug5320ATakeThatADaemonHasDeniedStaysOld(t *testing.T) {
	s := newScene(t)
	start := s.confirm(s.named(Start, 1))
	for _, resumed := range []bool{true, false, true} {
		s.idle(10 * sceneLease)
		testkit.Check(t, s.restart(tracker.Config{Resumed: resumed}, false))
	}
	if s.confirm(start); s.tracker.Runs(start.Name) {
		t.Error("the sandbox is renewed")
	}
	s.wantBill(usage{})
}

func TestBug5321AnEndAsOfNowChargesNoAbsenceThoughItWaitsForTheNextAgent(t *testing.T) {
	for _, hasHistory := range []bool{true, false} {
		for _, when := range []string{"while the agent is down", "after its restart", "after the daemon's next restart"} {
			s := newScene(t)
			start := s.confirm(s.named(Start, 1))
			s.pass(1500 * time.Millisecond)
			s.idle(time.Minute)
			var history []Change
			if hasHistory {
				history = []Change{start}
			}
			testkit.Check(t, s.restart(tracker.Config{}, false, history...))
			toLastRenew := billOf(s.events(start.Name))
			s.idle(time.Second)
			asOfNow := func() Change {
				end := s.named(End, 0)
				end.Unnamed = hasHistory
				return end
			}
			if when == "while the agent is down" {
				history = append(history, asOfNow())
			}
			testkit.Check(t, s.restart(tracker.Config{Resumed: when != "after the daemon's next restart"}, false, history...))
			switch s.advance(time.Millisecond); when {
			case "while the agent is down":
				s.confirm(history[len(history)-1])
			case "after its restart":
				s.confirm(asOfNow())
			default:
				s.confirm(s.named(End, 0))
			}
			if got := billOf(s.events(start.Name)); got != toLastRenew {
				t.Errorf("an end %s, with a history: %v, is billed %+v, want %+v", when, hasHistory, got, toLastRenew)
			}
		}
	}
}

func TestBug6100ATakeThatIsGivenAfterItsStopIsChargedUpToThat(t *testing.T) {
	for _, name := range []string{"no history", "a history", "a client that resumes"} {
		t.Run(name, func(t *testing.T) {
			s := newScene(t)
			history := []Change{s.confirm(s.named(Start, 1))}
			if s.idle(time.Minute); name == "no history" {
				history = nil
			}
			testkit.Check(t, s.restart(tracker.Config{}, false, history...))
			if name == "a client that resumes" {
				testkit.Check(t, s.restart(tracker.Config{Resumed: true}, false, history...))
			}
			s.advance(time.Second)
			start := s.named(Start, 2)
			s.advance(10 * sceneLease)
			end := s.named(End, 0)
			end.Unnamed = true
			ran := between(start, s.confirm(end))
			s.confirm(start)
			s.wantBill(usage{ran, 2 * ran, 0})
			if list := s.Running(); len(list.Sandboxes) > 0 {
				t.Errorf("%+v is listed", list.Sandboxes)
			}
		})
	}
}

// The daemon starts a dead sandbox's name again, and says yes to it before it records the start.
func TestBug6102AYesToANewRunChargesNoAbsenceOfTheDeadOne(t *testing.T) {
	for _, datedFirst := range []bool{true, false} {
		s := newScene(t)
		dead := s.confirm(s.named(Start, 1))
		s.idle(time.Minute)
		testkit.Check(t, s.restart(tracker.Config{}, false, dead))
		s.advance(10 * sceneLease)
		start := s.named(Start, 2)
		s.pass(time.Second)
		if !datedFirst {
			start = earlier(start, -time.Second)
		}
		s.confirm(start)
		s.pass(10 * time.Second)
		ran := between(start, s.confirm(s.named(End, 0)))
		if got := billOf(s.events(start.Name)); got.running < ran || got.running > ran+time.Second.Microseconds() || datedFirst && got.running != ran {
			t.Errorf("%d µs, and at most a second of yeses, are billed as %+v: %s", ran, got, describe(s.events(start.Name)))
		}
	}
}

// A sandbox has died unseen, and the tracker has assumed its end. The daemon then gives one more change of the past.
func TestBug5924AChangeOfThePastLeavesAnAssumedEndStanding(t *testing.T) {
	for _, name := range []string{"the start again", "the pause again", "a late resize", "a late resize before the pause"} {
		t.Run(name, func(t *testing.T) {
			s := newScene(t)
			next := func(step Step) Change {
				s.pass(time.Second)
				return s.named(step, 1)
			}
			start, early := s.confirm(next(Start)), next(Resize)
			pause, wake := s.confirm(next(Hibernate)), s.confirm(next(Wake))
			late := next(Resize)
			s.pass(2 * time.Second)
			s.idle(time.Minute)
			history, given := []Change{start, pause, wake}, late
			switch name {
			case "the start again":
				history, given = []Change{wake}, start
			case "the pause again":
				history, given = []Change{start, wake}, pause
			case "a late resize before the pause":
				given = early
			}
			testkit.Check(t, s.restart(tracker.Config{}, false, history...))
			toLastRenew := billOf(s.events(start.Name))
			s.advance(time.Second)
			s.confirm(given)
			s.wantBill(toLastRenew)
			s.advance(time.Second)
			s.confirm(s.named(End, 0))
			s.wantBill(toLastRenew)
		})
	}
}

func TestBug5927ARebootChargesNoRunThatAnEarlierTrackerHasEnded(t *testing.T) {
	for _, ranOn := range []bool{false, true} {
		s := newScene(t)
		start := s.confirm(s.named(Start, 1))
		s.pass(1500 * time.Millisecond)
		s.idle(time.Minute)
		testkit.Check(t, s.restart(tracker.Config{}, false, start))
		want := billOf(s.events(start.Name))
		s.idle(time.Hour)
		s.journal.NoteAlive(s.clocks())
		testkit.Check(t, s.journal.Close())
		if down := s.now.Std().Sub(start.At).Microseconds(); ranOn { // the earlier list was wrong
			want = usage{down, down, 0}
		}
		s.powerCycle(time.Minute)
		testkit.Check(t, s.restart(tracker.Config{}, ranOn, start))
		if got := billOf(s.events(start.Name)); got.running < want.running || got.running > want.running+sceneLease.Microseconds() || !ranOn && got != want {
			t.Errorf("the bill is %+v, want %+v: %s", got, want, describe(s.events(start.Name)))
		}
	}
}

func TestBug5970AnEarlierRunsSignsReviveNoEndedRun(t *testing.T) {
	s := newScene(t)
	var history []Change
	for _, step := range []Step{Start, Hibernate, Wake} {
		history = append(history, s.confirm(s.named(step, 1)))
		s.pass(1500 * time.Millisecond)
	}
	s.idle(time.Minute)
	testkit.Check(t, s.restart(tracker.Config{}, false, history...))
	want := billOf(s.events(s.sandbox.Name))
	s.idle(time.Hour)
	s.journal.NoteAlive(s.clocks())
	testkit.Check(t, s.journal.Close())
	s.powerCycle(time.Minute)
	testkit.Check(t, s.restart(tracker.Config{}, false, history...))
	s.wantBill(want)
}

// A client marks this end if a step back of the clock has dated the late start before the dead run's.
func TestBug6221AStaleMarkFreesNoRunWhoseStartTheTrackerHasSeen(t *testing.T) {
	s := newScene(t)
	dead := s.confirm(s.named(Start, 1))
	s.idle(time.Minute)
	start := s.named(Start, 1)
	s.advance(100 * time.Millisecond)
	testkit.Check(t, s.restart(tracker.Config{}, false, dead))
	s.advance(10 * sceneLease)
	end := s.named(End, 0)
	end.Unnamed = true
	s.record(start)
	ran := between(start, s.confirm(end))
	var wrong error
	if got := billOf(s.events(start.Name)); got.running != ran {
		wrong = fmt.Errorf("%d µs are charged as %d", ran, got.running)
	}
	testkit.KnownBug(t, 6221, wrong)
}

func TestBug5967AnEndFromBeforeASlowStartHadEndedOnlyClearsUp(t *testing.T) {
	s := newScene(t)
	start := s.confirm(s.named(Start, 1))
	s.idle(time.Minute)
	end := s.named(End, 0)
	end.Unnamed = true
	s.idle(time.Second)
	testkit.Check(t, s.restart(tracker.Config{}, false, start))
	s.confirm(end)
	s.wantBill(usage{})
}

func TestBug5960AYesOrResizeOverrulesAWrongListAfterALateResize(t *testing.T) {
	for _, resizes := range []bool{false, true} {
		s := newScene(t)
		start := s.confirm(s.named(Start, 1))
		s.idle(time.Second)
		late := s.named(Resize, 2)
		s.idle(time.Minute)
		testkit.Check(t, s.restart(tracker.Config{}, false, start))
		s.confirm(late)
		if s.advance(10 * time.Second); resizes {
			s.confirm(s.named(Resize, 2))
		}
		s.pass(3 * time.Second)
		end := s.confirm(s.named(End, 0))
		s.wantBill(usage{between(start, end), between(start, late) + 2*between(late, end), 0})
	}
}

func TestBug5963AClientThatResumesAfterARebootRevivesNoEndedRun(t *testing.T) {
	for _, next := range []string{"a saved start", "a queued start", "a saved wake", "an end as of now"} {
		t.Run(next, func(t *testing.T) {
			s := newScene(t)
			dead := s.confirm(s.named(Start, 1))
			s.pass(1500 * time.Millisecond)
			s.idle(time.Minute)
			testkit.Check(t, s.restart(tracker.Config{}, false, dead))
			ran := billOf(s.events(dead.Name)).running
			s.idle(time.Hour)
			s.journal.NoteAlive(s.clocks())
			testkit.Check(t, s.journal.Close())
			s.powerCycle(time.Minute)
			testkit.Check(t, s.restart(tracker.Config{}, false, dead))
			s.advance(time.Second)
			last := s.named(Start, 1)
			switch next {
			case "a saved start":
				s.confirm(last)
			case "a saved wake":
				last.Step = Wake
				s.confirm(last)
			case "an end as of now":
				last.Step, last.Unnamed = End, true
			}
			s.idle(time.Second)
			testkit.Check(t, s.restart(tracker.Config{Resumed: true}, last.Step.Takes(), dead, last))
			if last.Step.Takes() {
				ran += between(last, s.confirm(s.named(End, 0)))
			}
			s.wantBill(usage{ran, ran, 0})
		})
	}
}

// The daemon rightly leaves a dead sandbox unnamed, and then records a new run of that name which began just before.
func TestBug5800ALateRunAfterAnAssumedEndIsChargedUpToItsEnd(t *testing.T) {
	for _, startIsSaved := range []bool{true, false} {
		s := newScene(t)
		s.confirm(s.named(Start, 1))
		s.idle(time.Minute)
		start := s.named(Start, 1)
		s.advance(100 * time.Millisecond)
		testkit.Check(t, s.restart(tracker.Config{}, false))
		var history []Change
		if startIsSaved {
			history = append(history, s.confirm(start))
		}
		s.idle(10 * sceneLease)
		end := s.named(End, 0)
		testkit.Check(t, s.restart(tracker.Config{Resumed: true}, false, append(history, end)...))
		s.confirm(start)
		ran := between(start, end)
		s.wantBill(usage{ran, ran, 0})
	}
}

func TestBug5321AnEndCountsUnlessItFollowsItsDaemonsDenial(t *testing.T) {
	for _, name := range []string{"dated before it", "after a resize", "left out by a client that resumed"} {
		t.Run(name, func(t *testing.T) {
			s := newScene(t)
			history := []Change{s.confirm(s.named(Start, 1))}
			s.idle(time.Minute)
			testkit.Check(t, s.restart(tracker.Config{Resumed: name == "left out by a client that resumed"}, false, history...))
			if s.idle(time.Second); name == "after a resize" {
				history = append(history, s.named(Resize, 1))
				s.idle(time.Second)
			}
			end := s.named(End, 0)
			if name == "dated before it" {
				end = earlier(end, 2*time.Second)
			}
			testkit.Check(t, s.restart(tracker.Config{Resumed: true}, false, append(history, end)...))
			ran := between(history[0], end)
			s.wantBill(usage{ran, ran, 0})
		})
	}
}
