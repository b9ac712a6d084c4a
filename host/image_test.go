package host

import (
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func TestAnImageThatIsCutOffTakesBackNothingThatItsOriginalLanded(t *testing.T) {
	untilTheImage := func() (*world, *life) {
		w, l := quietWorld(t, nil)
		w.change(l, false)
		w.pass(2500 * time.Millisecond)
		return w, l
	}
	original, l := untilTheImage()
	original.pass(10 * time.Second)
	original.change(l, true)
	original.pass(6 * time.Second)
	events := original.events(l.Name)
	testkit.Check(t, l.misbilled(events))

	image, forgotten := untilTheImage()
	shared := len(image.events(l.Name))
	image.cutOff, forgotten.history = true, nil
	image.powerCycle(time.Minute)
	image.startWith(3 * time.Second)
	image.cutOff = false
	image.advance(time.Second)
	for _, e := range image.events(l.Name)[shared:] {
		e.Epoch++
		events = append(events, e)
	}
	testkit.KnownBug(t, 161, l.misbilled(events))
}
