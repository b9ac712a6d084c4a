package host_test

import (
	"fmt"
	"log/slog"
	"testing"
	"time"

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
		b.tracker = testkit.Must(host.Track(b.Context(), b.journal, host.TrackOptions{Alive: alive, Log: slog.New(slog.DiscardHandler)}))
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

func TestBug2242AHistoryDoesNotRenewASandboxThatAliveDenies(t *testing.T) {
	onBench(t, func(b *bench) {
		start := b.record(host.Start, 0, 1)
		b.stopAt(1)
		b.until(100)
		options := host.TrackOptions{History: []host.Change{start}, Alive: func(host.Name) bool { return false }, Log: slog.New(slog.DiscardHandler)}
		b.tracker = testkit.Must(host.Track(b.Context(), b.journal, options))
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
		b.tracker = testkit.Must(host.Track(b.Context(), b.journal, options))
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
				b.tracker = testkit.Must(host.Track(b.Context(), b.journal, host.TrackOptions{History: []host.Change{denied, start}, Alive: alive}))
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
		"a yes follows":      func(b *bench) string { b.dead.Store(false); b.record(host.End, 150, 0); return "0-150 x1" },
		"a stop follows":     func(b *bench) string { b.record(host.End, 102, 0); return "0-102 x1" },
		"a stop is too late": func(b *bench) string { b.record(host.End, 131, 0); return "" },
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
	var wrong error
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
			wrong = fmt.Errorf("the bill is %s", got)
		}
	})
	testkit.KnownBug(t, 2246, wrong)
}

func TestBug2500ASlowNoDeniesAHistorysSandbox(t *testing.T) {
	var wrong error
	onBench(t, func(b *bench) {
		start := b.record(host.Start, 0, 1)
		b.stopAt(1)
		b.until(100)
		alive := func(host.Name) bool { time.Sleep(3 * time.Second); return false }
		b.tracker = testkit.Must(host.Track(b.Context(), b.journal, host.TrackOptions{History: []host.Change{start}, Alive: alive}))
		b.stopAt(200)
		b.until(210)
		if got := b.billed(); got != "" {
			wrong = fmt.Errorf("the bill is %s", got)
		}
	})
	testkit.KnownBug(t, 2500, wrong)
}
