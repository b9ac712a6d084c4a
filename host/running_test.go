package host_test

import (
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/host"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func TestBug2240AResizeCountsAlthoughAliveHasYetToAnswer(t *testing.T) {
	onBench(t, func(b *bench) {
		b.record(host.Start, 0, 1)
		b.stopAt(1)
		mayAnswer := make(chan struct{})
		alive := func(name host.Name) bool {
			<-mayAnswer
			return name == sandbox
		}
		b.tracker = testkit.Must(host.Track(b.Context(), b.journal, onlySandbox, host.TrackOptions{Alive: alive, Log: slog.New(slog.DiscardHandler)}))
		b.until(5)
		err := b.tracker.Record(b.Context(), b.change(host.Resize, 5, 8))
		close(mayAnswer)
		testkit.Check(b, err)
		b.record(host.End, 100, 0)
		if got := b.billed(); got != "0-5 x1, 5-100 x8" {
			b.Errorf("the bill is %s", got)
		}
	})
}

func TestBug2242AHistoryDoesNotRenewASandboxThatIsNotNamed(t *testing.T) {
	onBench(t, func(b *bench) {
		start := b.record(host.Start, 0, 1)
		b.stopAt(1)
		b.until(100)
		options := host.TrackOptions{History: []host.Change{start}, Alive: func(host.Name) bool { return false }, Log: slog.New(slog.DiscardHandler)}
		b.tracker = testkit.Must(host.Track(b.Context(), b.journal, nil, options))
		b.until(200)
		if got := b.billed(); got != "" {
			b.Errorf("the bill is %s", got)
		}
	})
}

func TestAHistorysSandboxIsChargedUpToAStopThatOvertakesAlive(t *testing.T) {
	onBench(t, func(b *bench) {
		start := b.record(host.Start, 0, 1)
		b.stopAt(1)
		b.until(100)
		answer := make(chan bool)
		defer close(answer)
		options := host.TrackOptions{History: []host.Change{start}, Alive: func(host.Name) bool { return <-answer }}
		b.tracker = testkit.Must(host.Track(b.Context(), b.journal, onlySandbox, options))
		b.record(host.End, 105, 0)
		if got := b.billed(); got != "0-105 x1" {
			b.Errorf("the bill is %s", got)
		}
	})
}

func TestBug2245ASlowAliveDoesNotFreeADaemonsAbsence(t *testing.T) {
	for name, then := range map[string]func(*bench){
		"the tracker closes": func(b *bench) { b.stopAt(101); b.dead.Store(true); b.track(0) },
		"the sandbox dies":   func(b *bench) { b.dead.Store(true) },
	} {
		t.Run(name, func(t *testing.T) {
			onBench(t, func(b *bench) {
				start := b.record(host.Start, 0, 1)
				denied := start // Alive is asked about this one first, and answers at once
				denied.Sandbox = "denied"
				testkit.Check(b, b.tracker.Record(b.Context(), denied))
				b.stopAt(1)
				b.until(100)
				alive := func(name host.Name) bool {
					if name != sandbox {
						return false
					}
					time.Sleep(3 * time.Second)
					return !b.dead.Load()
				}
				b.tracker = testkit.Must(host.Track(b.Context(), b.journal, onlySandbox, host.TrackOptions{History: []host.Change{denied, start}, Alive: alive}))
				then(b)
				b.stopAt(200)
				b.until(210)
				if got := b.billed(); got != "0-100 x1" {
					b.Errorf("the bill is %s", got)
				}
			})
		})
	}
}

func TestBug2246APassingNoAtTheStartDoesNotFreeADaemonsAbsence(t *testing.T) {
	for name, script := range map[string]func(*bench) (want string){
		"a yes follows":                          func(b *bench) string { b.dead.Store(false); b.record(host.End, 150, 0); return "0-150 x1" },
		"a stop follows":                         func(b *bench) string { b.record(host.End, 102, 0); return "" },
		"a stop follows after more than a lease": func(b *bench) string { b.record(host.End, 151, 0); return "" },
		"a stop from the absence follows":        func(b *bench) string { b.record(host.End, 99, 0); return "0-99 x1" },
		"a yes follows after more than a lease": func(b *bench) string {
			b.until(151)
			b.dead.Store(false)
			b.record(host.End, 190, 0)
			return "0-190 x1"
		},
		"a resize follows": func(b *bench) string {
			b.record(host.Resize, 102, 2)
			b.dead.Store(false)
			b.record(host.End, 150, 0)
			return "0-102 x1, 102-150 x2"
		},
		"a new run follows": func(b *bench) string {
			b.record(host.Start, 102, 2)
			b.dead.Store(false)
			b.record(host.End, 120, 0)
			return "102-120 x2"
		},
	} {
		t.Run(name, func(t *testing.T) {
			onBench(t, func(b *bench) {
				start := b.record(host.Start, 0, 1)
				b.stopAt(1)
				b.until(100)
				b.dead.Store(true)
				b.track(0, start)
				b.until(101)
				want := script(b)
				b.until(200)
				if got, listed := b.billed(), b.journal.Running().Sandboxes; got != want || len(listed) > 0 {
					b.Errorf("the bill is %q, not %q, and the journal lists %v", got, want, listed)
				}
			})
		})
	}
}

func TestBug2246AYesOverrulesTheFirstNoOfAnEarlierTracker(t *testing.T) {
	onBench(t, func(b *bench) {
		start := b.record(host.Start, 0, 1)
		b.stopAt(1)
		b.until(100)
		b.dead.Store(true)
		b.track(0, start)
		b.stopAt(101)
		b.dead.Store(false)
		b.track(0, start)
		b.record(host.End, 105, 0)
		if got := b.billed(); got != "0-105 x1" {
			b.Errorf("the bill is %s", got)
		}
	})
}

func TestBug2500ASlowNoChargesNoDeadSandbox(t *testing.T) {
	onBench(t, func(b *bench) {
		start := b.record(host.Start, 0, 1)
		b.stopAt(1)
		b.until(100)
		alive := func(host.Name) bool { time.Sleep(3 * time.Second); return false }
		b.tracker = testkit.Must(host.Track(b.Context(), b.journal, nil, host.TrackOptions{History: []host.Change{start}, Alive: alive}))
		b.stopAt(200)
		b.until(210)
		if got := b.billed(); got != "" {
			b.Errorf("the bill is %s", got)
		}
	})
}

func TestBug2246ANoThatFollowsTheStartFreesNoneOfTheAbsence(t *testing.T) {
	runScripts(t, map[string]func(*bench) string{"although the next tracker ends the sandbox": func(b *bench) string {
		b.stopAt(1)
		b.until(100)
		b.tracker = testkit.Must(host.Track(b.Context(), b.journal, onlySandbox, host.TrackOptions{Alive: func(host.Name) bool { return false }}))
		b.stopAt(200)
		b.trackThrough(b.journal)
		return "0-100 x1"
	}})
}

func TestWithNoAliveOnlyWhatIsNamedOrChangedIsRenewed(t *testing.T) {
	unnamed := func(b *bench) {
		b.stopAt(11)
		b.until(100)
		b.tracker = testkit.Must(host.Track(b.Context(), b.journal, nil, host.TrackOptions{History: []host.Change{b.change(host.Start, 0, 1)}, Log: quiet}))
	}
	runScripts(t, map[string]func(*bench) string{
		"a sandbox that is not named": func(b *bench) string {
			unnamed(b)
			b.until(300)
			return "0-10 x1"
		},
		"a resize of it": func(b *bench) string {
			unnamed(b)
			b.record(host.Resize, 150, 2)
			b.until(300)
			return "0-150 x1, 150-300 x2"
		},
	})
}

func TestBug2209AStartFailsAndEndsNothingIfARunningSandboxIsUnknown(t *testing.T) {
	runScripts(t, map[string]func(*bench) string{"on a journal that lacks it": func(b *bench) string {
		b.stopAt(1)
		b.until(100)
		stray := b.change(host.Resize, 50, 1)
		stray.Sandbox = "stranger"
		for _, history := range [][]host.Change{nil, {stray}} {
			_, err := host.Track(b.Context(), b.journal, []host.Name{stray.Name}, host.TrackOptions{History: history})
			if cell.CodeOf(err) != cell.Invalid || !strings.Contains(err.Error(), `"stranger"`) {
				b.Errorf("the start gave %v", err)
			}
		}
		b.track(0)
		return "0-100 x1"
	}})
}

func TestBug2210TheRefusalOfALateResizeNamesARemedyThatMendsTheBill(t *testing.T) {
	runScripts(t, map[string]func(*bench) string{"two trackers after its run has ended": func(b *bench) string {
		b.until(21)
		b.dead.Store(true)
		b.restart()
		b.restart()
		resize := b.change(host.Resize, 5, 2)
		if err := b.tracker.Record(b.Context(), resize); cell.CodeOf(err) != cell.Invalid || !strings.Contains(err.Error(), "history") {
			b.Errorf("the resize gave %v", err)
		}
		b.restart(b.change(host.Start, 0, 1), resize)
		return "0-5 x1, 5-20 x2"
	}})
}
