package host_test

import (
	"fmt"
	"log/slog"
	"testing"

	"github.com/larchpoint/plimsoll/host"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// knownBug expects one wrong result and no other.
func (b *bench) knownBug(number int, got, right, wrong string) {
	b.Helper()
	switch got {
	case right:
		testkit.KnownBug(b, number, nil)
	case wrong:
		testkit.KnownBug(b, number, fmt.Errorf("%q should be %q", got, right))
	default:
		b.Errorf("%q is neither right nor the known bug", got)
	}
}

func TestBug1085EqualMetersWithACoarseTimeBothCountAcrossARestart(t *testing.T) {
	onBench(t, func(b *bench) {
		b.give(b.call(0, 0))
		b.restart()
		b.give(b.call(0, 0))
		b.knownBug(1085, b.saved(), "usage 0, usage 0", "usage 0")
	})
}

// The other host has cleared the dimensions.
func TestBug2208AMeterHasTheDimensionsThatAnotherHostGave(t *testing.T) {
	onBench(t, func(b *bench) {
		b.give(b.made(0, withGPUs))
		b.record(host.End, 1, 0)
		b.record(host.Adopt, 5, 1)
		b.give(b.meter(5, "tokens", 1))
		b.knownBug(2208, b.sets()[3], "usage 5 - -", "usage 5 - [{tier gpu}]")
	})
}

func TestBug2209ALiveSandboxIsRenewedOnAJournalThatLacksIt(t *testing.T) {
	onBench(t, func(b *bench) {
		b.record(host.Start, 0, 1)
		b.stopAt(1)
		options := host.TrackOptions{Alive: func(name host.Name) bool { return name == sandbox }, Log: slog.New(slog.DiscardHandler)}
		b.tracker = testkit.Must(host.Track(b.Context(), b.replaced(), options))
		b.until(100)
		b.knownBug(2209, b.billed(), "0-100 x1", "0-30 x1")
	})
}

func TestBug2210ALateResizeCountsAlthoughTwoTrackersHaveBegunSinceItsRunEnded(t *testing.T) {
	onBench(t, func(b *bench) {
		b.record(host.Start, 0, 1)
		b.until(21)
		b.dead.Store(true)
		b.restart()
		b.restart()
		_ = b.tracker.Record(b.Context(), b.change(host.Resize, 5, 2)) // the bill shows whether it was refused
		b.knownBug(2210, b.billed(), "0-5 x1, 5-20 x2", "0-20 x1")
	})
}
