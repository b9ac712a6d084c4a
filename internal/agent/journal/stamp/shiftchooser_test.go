package stamp

import (
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

func TestP9AStraySpellMovesNoSpellOfThisBoot(t *testing.T) {
	const hour = clock.Offset(time.Hour / time.Microsecond)
	right := clock.OffsetOf(start, time.Hour)
	c := shiftChooser{bootID: "b", maxSkew: 5 * time.Second, boot: time.Hour, present: start, basis: right}
	spells := []Spell{
		{From: start.Add(-2 * time.Hour), BootID: "b", Offset: right + hour, Start: int64(start.Add(59 * time.Minute)), Exact: true},
		{From: start.Add(-time.Hour), Start: int64(start.Add(time.Minute))},
	}
	c.choose(spells, func(event.Time) event.Time { return start.Add(59 * time.Minute) })
	if got := *spells[0].Shift; got != -hour {
		t.Errorf("a clock that was an hour fast is shifted by %v", got.At(0).Sub(0))
	}
}

// A copy has landed the stamps of a lost boot's first clock half a second late. Its second clock was right.
func TestP9ACopysGuessMovesNoStampOfARightClock(t *testing.T) {
	const hour = clock.Offset(time.Hour / time.Microsecond)
	right, began := clock.OffsetOf(start, time.Hour), start.Add(-time.Minute)
	c := shiftChooser{bootID: "now", maxSkew: 5 * time.Second, boot: time.Hour, present: start, basis: right}
	spells := []Spell{
		{From: began, BootID: "lost", Offset: right + hour, Start: int64(began.Add(time.Hour)), Exact: true, followed: new(500_000 - hour)},
		{From: began + 1, BootID: "lost", Offset: right, Start: int64(began.Add(time.Second)), Exact: true},
	}
	c.choose(spells, func(event.Time) event.Time { return began })
	if *spells[0].Shift != *spells[0].followed || *spells[1].Shift != 0 {
		t.Errorf("they are shifted by %d and %d", *spells[0].Shift, *spells[1].Shift)
	}
}
