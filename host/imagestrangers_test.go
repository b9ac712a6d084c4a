package host

import (
	"testing"
	"time"
)

func TestBug735AnImageKnowsThatItLacksASandboxWhichItsOriginalBegan(t *testing.T) {
	for _, stopped := range []bool{false, true} {
		original, l := quietWorld(t)
		original.change(l, false)
		if original.pass(5 * time.Second); stopped {
			original.change(l, true)
			original.pass(5 * time.Second)
		}
		image, _ := quietWorld(t)
		image.powerCycle(time.Minute)
		image.recall(0, original.events(l.Name))
		image.advance(time.Second)
		image.restartJournal()
		if lacks := image.journal.MayLackTracked(); lacks == stopped {
			t.Errorf("the original's sandbox has stopped: %v, and the image may lack some: %v", stopped, lacks)
		}
	}
}
