package boots

import (
	"fmt"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

const (
	skew               = 5 * time.Second
	wall  clock.Offset = 1_800_000_000_000_000
	aStep              = clock.Offset(time.Minute / time.Microsecond)
)

func tableOf(looks ...Look) (t Table) {
	for _, look := range looks {
		t.Observe(look, skew)
	}
	return t
}

func TestTheWallClockSaysWhichSideOfAStepAReadingIsOn(t *testing.T) {
	table := tableOf(Look{KernelID: "k", Uptime: time.Hour, Wall: wall}, Look{KernelID: "k", Uptime: time.Hour + time.Second, Wall: wall + aStep})
	between := event.Uptime{BootID: "k", Elapsed: time.Hour + time.Second/2}
	before, after := table.Find(between, wall.At(between.Elapsed), skew), table.Find(between, (wall+aStep).At(between.Elapsed), skew)
	if before != -1 || after != 1 {
		t.Errorf("a reading before the step is in stretch %d, and one after it in %d", before, after)
	}
}

func TestASuspensionBeforeTheFirstLookLeavesTheTimeBeforeUnwatched(t *testing.T) {
	var table Table
	if !table.Observe(Look{KernelID: "k", Uptime: time.Hour, Suspended: time.Minute, Wall: wall}, skew) {
		t.Error("no later process could work the name out, and it need not be saved")
	}
	if i := table.Find(event.Uptime{BootID: "k", Elapsed: time.Minute}, wall.At(time.Minute), skew); i != -1 {
		t.Errorf("an early reading is in stretch %d", i)
	}
}

func TestAMarkOfAnUnsavedStretchDoesNotExtendTheOneBefore(t *testing.T) {
	first := Look{KernelID: "k", Uptime: time.Hour, Wall: wall}
	saved, lost := tableOf(first), tableOf(first, Look{KernelID: "k", Uptime: 2 * time.Hour, Suspended: time.Minute, Wall: wall})
	if saved.Extend(lost.Place(), lost[1].Last()); saved[0].To != time.Hour {
		t.Errorf("it reaches %v", saved[0].To)
	}
}

func TestClonesThatResumeApartGetTwoNames(t *testing.T) {
	first, later := Look{KernelID: "k", Uptime: time.Hour, Wall: wall}, time.Hour+time.Second
	one, other := tableOf(first, Look{KernelID: "k", Uptime: later, Wall: wall + aStep}), tableOf(first, Look{KernelID: "k", Uptime: later, Wall: wall + 2*aStep})
	if one[0].Name != other[0].Name || one.Present() == other.Present() {
		t.Errorf("they have %+v and %+v", one, other)
	}
}

func TestAGuessCanBeMadeAgain(t *testing.T) {
	table := tableOf(Look{KernelID: "lost", Uptime: time.Hour, Wall: wall}, Look{KernelID: "k", Uptime: time.Second, Wall: wall + 100*aStep})
	plain := table[0].Name
	table.Guess(event.Uptime{BootID: "lost"}, wall+aStep)
	first := table.Rename(plain)
	table.Guess(event.Uptime{BootID: "lost"}, wall+2*aStep)
	second := table.Rename(first)
	if !first.Guessed() || !first.Valid() || first == second || second != table.Rename(plain) || table.Rename(table.Present()).Guessed() {
		t.Errorf("%q became %q and then %q", plain, first, second)
	}
}

func TestATableForgetsItsOldestStretches(t *testing.T) {
	var table Table
	for i := range 2 * maxStretches {
		table.Observe(Look{KernelID: fmt.Sprint(i), Uptime: time.Second, Wall: wall}, skew)
	}
	if len(table) != maxStretches || table.Find(event.Uptime{BootID: "0"}, wall.At(0), skew) != -1 {
		t.Errorf("it has %d", len(table))
	}
}
