package stamp

import (
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
)

// A clock was 25 s fast, and has drifted a little since it was corrected. A caller's time is almost the skew ahead of it.
func TestP9ATimeWithinTheSkewOfThePresentClockIsNotTakenForAnEarlierOnes(t *testing.T) {
	const skew, boot = 5 * time.Second, event.Time(1_800_000_000_000_000)
	var shown walls
	look := func(since, off time.Duration) Reading {
		at := Reading{Time: boot.Add(since + off), Wall: boot.Add(since + off), Boot: since, Blind: true, Unchecked: true}
		shown.note("boot", at, skew)
		return at
	}
	look(10*time.Second, 25*time.Second)
	look(11*time.Second, 0)
	at := look(17*time.Second, 80*time.Millisecond)
	if w, _ := shown.showed(at.Wall.Add(skew-time.Millisecond), at, skew); len(shown) != 2 || w != &shown[1] {
		t.Fatalf("of %+v, it is taken for %+v", shown, w)
	}
}
