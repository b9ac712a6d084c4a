package clock

import (
	"time"

	"github.com/larchpoint/plimsoll/event"
)

// followRate is how slowly Follow moves: a second in a hundred. That is far more than a boot-time
// clock drifts, and too little for a quick series of small steps to add up.
const followRate = 100

// Offset is a time less the boot-time clock, in microseconds. It carries that time on through any
// step of the wall clock. The boot-time clock may leave out a pause of the machine, so a time that
// was right is carried on too low, if anything.
type Offset int64

// OffsetOf returns the offset of a clock that read t when the boot-time clock read boot.
func OffsetOf(t event.Time, boot time.Duration) Offset { return Offset(t.Add(-boot)) }

// WallOffset is the offset of the wall clock.
func (n Now) WallOffset() Offset { return OffsetOf(n.Wall, n.Boot) }

// At is the time when the boot-time clock reads boot.
func (o Offset) At(boot time.Duration) event.Time { return event.Time(o).Add(boot) }

// Within reports whether two offsets differ by at most d.
func (o Offset) Within(d time.Duration, other Offset) bool {
	return max(o-other, other-o) <= Offset(d.Microseconds())
}

// Follow moves toward target as far as the time that has passed allows.
func (o Offset) Follow(target Offset, passed time.Duration) Offset {
	step := Offset(passed.Microseconds() / followRate)
	return min(max(target, o-step), o+step)
}

// Doubt says what stands behind a reading of the cell clock.
type Doubt uint32

// The doubts, from least to most.
const (
	// Proven: every replica and every host once agreed on the time, boot-time clocks have carried it
	// since, most wall clocks still agree, and no steady clock differs.
	Proven Doubt = iota
	// Agreed: the time is proven and a steady clock differs, or only the replicas have all agreed on it.
	Agreed
	// Contested: a boot-time clock has carried a proven time, and most wall clocks differ.
	Contested
	// Unknown: no time is proven, and the clocks disagree or have not all been heard.
	Unknown
)
