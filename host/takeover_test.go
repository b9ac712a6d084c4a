package host_test

import (
	"bytes"
	"context"
	"log/slog"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/host"
	"github.com/larchpoint/plimsoll/host/memjournal"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// runUntracked ends the bench's first run, and has a daemon with no tracker save a wake at second 5 and two renews.
func (b *bench) runUntracked() host.Change {
	b.record(host.Hibernate, 1, 0)
	b.stopAt(2)
	for second, kind := range []event.Type{5: event.Wake, 16: event.Renew, 26: event.Renew} {
		if b.until(second); kind != 0 {
			terms := []event.Value{{Name: event.LeaseMS, Amount: 30_000}, {Name: event.VCPUMilli, Amount: 2}}
			testkit.Must(b.journal.Append(b.Context(), []event.Event{{Type: kind, Tenant: sandbox.Tenant, Sandbox: sandbox.Sandbox, Values: terms}}))
		}
	}
	return b.change(host.Wake, 5, 2)
}

func TestATrackerGoesOnFromADaemonThatHadNone(t *testing.T) {
	runScripts(t, map[string]func(*bench) (want string){
		"with no history, after an absence of several leases": func(b *bench) string {
			b.runUntracked()
			b.until(200)
			b.track(0)
			return "0-1 x1, 5-200 x2"
		},
		"with a resize that its renews overtook": func(b *bench) string {
			wake := b.runUntracked()
			b.until(200)
			b.track(0, wake, b.change(host.Resize, 10, 3))
			return "0-1 x1, 5-10 x2, 10-200 x3"
		},
		"with a stop that its renews overtook": func(b *bench) string {
			b.track(0, b.runUntracked(), b.change(host.End, 10, 0))
			return "0-1 x1, 5-10 x2"
		},
		"after a reboot": func(b *bench) string {
			wake := b.runUntracked()
			b.until(100)
			b.journal.RebootFor(50 * time.Second)
			b.until(160)
			b.track(0, wake)
			b.until(170)
			return "0-1 x1, 5-100 x2, 160-170 x2"
		},
	})
}

func TestATrackerTakesOverTheListedSandboxes(t *testing.T) {
	runScripts(t, map[string]func(*bench) (want string){
		"one that is named runs on, at its last size": func(b *bench) string {
			b.until(25)
			b.give(b.change(host.Resize, 5, 2))
			b.stopAt(26)
			b.until(100)
			b.track(0)
			b.record(host.Resize, 150, 3)
			b.record(host.End, 160, 0)
			return "0-5 x1, 5-150 x2, 150-160 x3"
		},
		"one that is not has ended": func(b *bench) string {
			b.stopAt(15)
			b.until(100)
			b.trackThrough(b.journal)
			return "0-10 x1"
		},
		"bug 743: a late resize of a run that is taken to have ended counts, and the run stays ended": func(b *bench) string {
			b.stopAt(25)
			b.until(100)
			b.trackThrough(b.journal)
			resize := withMeter(b.change(host.Resize, 5, 2), "egress", 7)
			b.give(resize, resize)
			b.stopAt(200)
			b.trackThrough(b.journal)
			b.until(300)
			b.wantMetered("egress", 7)
			return "0-5 x1, 5-20 x2"
		},
		"bug 790: the take of such a run, given again, leaves the run ended": func(b *bench) string {
			b.stopAt(15)
			b.until(100)
			b.trackThrough(b.journal)
			b.until(101)
			b.give(b.change(host.Start, 0, 1))
			b.until(200)
			return "0-10 x1"
		},
		"a death long before a reboot is not charged until the reboot": func(b *bench) string {
			b.stopAt(15)
			b.until(1000)
			b.journal.RebootFor(time.Minute)
			b.trackThrough(b.journal)
			return "0-10 x1"
		},
		"Alive may need a lock that the caller of Track holds": func(b *bench) string {
			b.stopAt(15)
			released := make(chan struct{})
			b.tracker = testkit.Must(host.Track(b.Context(), b.journal, onlySandbox, host.TrackOptions{Alive: func(name host.Name) bool {
				<-released
				return name == sandbox
			}}))
			close(released)
			b.until(100)
			return "0-100 x1"
		},
		"another program's sandbox is left alone": func(b *bench) string {
			b.record(host.End, 5, 0)
			b.stopAt(10)
			testkit.Must(b.journal.Append(b.Context(), []event.Event{{
				Type: event.Claim, Tenant: "t", Sandbox: "theirs", Values: []event.Value{{Name: event.LeaseMS, Amount: 60_000}, {Name: event.VCPUMilli, Amount: 9}},
			}}))
			b.trackThrough(b.journal)
			b.stopAt(20)
			b.track(0)
			b.until(200)
			return "0-5 x1, 10-70 x9"
		},
	})
}

func TestASecondTrackerFencesTheFirst(t *testing.T) {
	for name, wrap := range map[string]func(host.Recorder) host.Recorder{
		"on the journal":    func(r host.Recorder) host.Recorder { return r },
		"through a wrapper": func(r host.Recorder) host.Recorder { return &plain{r} },
	} {
		runScripts(t, map[string]func(*bench) string{name: func(b *bench) string {
			first := b.tracker
			b.until(1)
			b.trackThrough(wrap(b.journal), b.change(host.Start, 0, 1))
			b.record(host.End, 2, 0)
			b.until(100)
			if err := first.Record(b.Context(), b.change(host.Wake, 100, 1)); cell.CodeOf(err) != cell.TrackerFenced {
				b.Errorf("the first tracker gave %v", err)
			}
			testkit.Check(b, first.Close(b.Context()))
			return "0-2 x1"
		}})
	}
}

// lockedBuffer is a log that a test may read while a tracker writes it.
type lockedBuffer struct {
	sync.Mutex
	bytes.Buffer
}

func (l *lockedBuffer) Write(p []byte) (int, error) {
	l.Lock()
	defer l.Unlock()
	return l.Buffer.Write(p)
}

// steppedJournal says that the wall clock has lately been wrong.
type steppedJournal struct{ *memjournal.Journal }

func (j steppedJournal) Running() host.Running {
	list := j.Journal.Running()
	list.ClockWasWrong = true
	return list
}

func TestBug645AStopThatTheEarlierDaemonSavedDuringATakeoverCountsAfterAWrongClock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		journal := steppedJournal{memjournal.New()}
		start := host.Change{Name: host.Name{Tenant: "t", Sandbox: "sb"}, Step: host.Start, At: time.Now(), Size: host.Size{VCPUMilli: 1}}
		options := host.TrackOptions{History: []host.Change{start}}
		earlier := testkit.Must(host.Track(t.Context(), journal, takenIn(options.History), options))
		time.Sleep(5 * time.Second)
		stop := host.Change{Name: start.Name, Step: host.End, At: time.Now()}
		testkit.Check(t, earlier.Record(t.Context(), stop))
		time.Sleep(2 * time.Second)
		later := testkit.Must(host.Track(t.Context(), journal, takenIn(options.History), options))
		testkit.Check(t, later.Record(t.Context(), stop))
		synctest.Wait() // for the heard note, which follows the answer to its change
		saved := len(journal.Events())
		time.Sleep(time.Minute)
		testkit.Check(t, later.Close(t.Context()))
		if renews := journal.Events()[saved:]; len(renews) > 0 {
			t.Errorf("after its stop, the sandbox has %d more events", len(renews))
		}
	})
}

func TestBug741ChangesThatTheEarlierDaemonSavedAfterTheHistoryCountAfterAWrongClock(t *testing.T) {
	for name, c := range map[string]struct {
		steps []host.Step
		gap   time.Duration // before the later tracker begins
	}{
		"a stop":                 {[]host.Step{host.End}, time.Second},
		"a stop, long before":    {[]host.Step{host.End}, time.Hour},
		"a stop and a new start": {[]host.Step{host.End, host.Start}, time.Hour},
	} {
		synctest.Test(t, func(t *testing.T) {
			journal := steppedJournal{memjournal.New()}
			change := func(sandbox string, step host.Step) host.Change {
				time.Sleep(2 * time.Second)
				return host.Change{Name: host.Name{Tenant: "t", Sandbox: sandbox}, Step: step, At: time.Now(), Size: host.Size{VCPUMilli: 1}}
			}
			history := []host.Change{change("other", host.Start), change("sb", host.Start), change("other", host.End)}
			earlier := testkit.Must(host.Track(t.Context(), journal, takenIn(history), host.TrackOptions{History: history[:2]}))
			var missed []host.Change
			for _, step := range c.steps {
				missed = append(missed, change("sb", step))
				testkit.Check(t, earlier.Record(t.Context(), missed[len(missed)-1]))
			}
			testkit.Check(t, earlier.Record(t.Context(), history[2])) // late, so the history's last save follows the missed changes
			time.Sleep(c.gap)
			later := testkit.Must(host.Track(t.Context(), journal, takenIn(history), host.TrackOptions{History: history}))
			for _, change := range missed {
				testkit.Check(t, later.Record(t.Context(), change))
			}
			if len(missed) > 1 { // the first run's stop, given once more, is old by now
				testkit.Check(t, later.Record(t.Context(), missed[0]))
			}
			synctest.Wait() // for the heard note, which follows the answer to its change
			saved := len(journal.Events())
			time.Sleep(time.Minute)
			testkit.Check(t, later.Close(t.Context()))
			if renewed := len(journal.Events()) > saved; renewed != missed[len(missed)-1].Step.Takes() {
				t.Errorf("%s: renewed is %v", name, renewed)
			}
		})
	}
}

func TestBelowLevel2ATrackerKeepsItsChangesAndSaysWhatToDo(t *testing.T) {
	runScripts(t, map[string]func(*bench) string{"": func(b *bench) string {
		var log lockedBuffer
		b.stopAt(1)
		b.tracker = testkit.Must(host.Track(b.Context(), b.journal, onlySandbox, host.TrackOptions{Log: slog.New(slog.NewTextHandler(&log, nil)), Alive: func(name host.Name) bool { return name == sandbox }}))
		b.journal.Fail(cell.Errorf(cell.Level, "the cell is at level 1"))
		b.until(5)
		ctx, cancel := context.WithTimeout(b.Context(), time.Second)
		defer cancel()
		if err := b.tracker.Record(ctx, b.change(host.Resize, 5, 2)); cell.CodeOf(err) != cell.Level {
			b.Errorf("Record gave %v", err)
		}
		b.until(600)
		b.journal.Fail(nil)
		b.record(host.End, 601, 0)
		log.Lock()
		defer log.Unlock()
		if n := strings.Count(log.String(), "plimsoll cell upgrade"); n < 2 || n > 11 {
			b.Errorf("in ten minutes, the log has the remedy %d times", n)
		}
		if renews := strings.Count(b.saved(), "renew"); renews > 5 {
			b.Errorf("%d renews waited for the journal", renews)
		}
		return "0-5 x1, 5-601 x2"
	}})
}

func TestBug2128ATrackerThatClosesAtOnceHasRenewedWhatRuns(t *testing.T) {
	runScripts(t, map[string]func(*bench) (want string){
		"with an Alive that takes a moment": func(b *bench) string {
			b.runUntracked()
			b.until(200)
			b.tracker = testkit.Must(host.Track(b.Context(), b.journal, onlySandbox, host.TrackOptions{Log: slog.New(slog.DiscardHandler), Alive: func(name host.Name) bool {
				time.Sleep(time.Millisecond)
				return name == sandbox
			}}))
			testkit.Check(b, b.tracker.Close(b.Context()))
			b.until(201)
			return "0-1 x1, 5-201 x2"
		},
	})
}
