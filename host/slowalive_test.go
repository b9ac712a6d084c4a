package host_test

import (
	"log/slog"
	"testing"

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
