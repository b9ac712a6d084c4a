package celltime

import (
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

const start = event.Time(1_800_000_000_000_000)

// trio is three replicas that share a boot-time clock and hear each other at once.
type trio struct {
	keepers [3]Keeper
	wrong   [3]time.Duration
	boot    time.Duration
}

func (c *trio) now(i int) clock.Now {
	return clock.Now{Wall: start.Add(c.boot + c.wrong[i]), Boot: c.boot}
}

// run lets time pass, and returns how wrong the first replica's cell clock then is.
func (c *trio) run(d time.Duration) (time.Duration, Verdict) {
	for end := c.boot + d; c.boot < end; c.boot += 100 * time.Millisecond {
		for i := range c.keepers {
			var others []Reading
			for _, k := range []int{(i + 1) % 3, (i + 2) % 3} {
				others = append(others, Reading{c.now(k).WallOffset(), c.keepers[k].Kept()})
			}
			c.keepers[i].Judge(others, 3, c.now(i))
		}
	}
	v := c.keepers[0].Verdict()
	return v.Offset.At(0).Sub(start), v
}

func (c *trio) testify(wrong time.Duration, steady bool) {
	c.keepers[0].Testify(start.Add(c.boot+wrong), steady, c.now(0))
}

func (c *trio) stepAll(by time.Duration) {
	for i := range c.wrong {
		c.wrong[i] += by
	}
}

func proven() *trio {
	c := new(trio)
	c.run(time.Second)
	c.testify(0, true)
	c.run(time.Second)
	return c
}

func TestP5TheCellClockNeedsEvidenceToMove(t *testing.T) {
	const h = time.Hour
	for name, c := range map[string]struct {
		wrong    [3]time.Duration
		rebooted int // replicas, from the first
		host     func(*trio)
		want     time.Duration
		doubt    clock.Doubt
	}{
		"one steps":                             {wrong: [3]time.Duration{h, 0, 0}},
		"one reboots wrong":                     {wrong: [3]time.Duration{h, 0, 0}, rebooted: 1},
		"two step":                              {wrong: [3]time.Duration{h, h, 0}, doubt: clock.Contested},
		"two reboot wrong":                      {wrong: [3]time.Duration{h, h, 0}, rebooted: 2, doubt: clock.Contested},
		"all step":                              {wrong: [3]time.Duration{-h, -h, -h}, doubt: clock.Contested},
		"all step, and a host boots as wrong":   {wrong: [3]time.Duration{h, h, h}, host: func(c *trio) { c.testify(h, false) }, doubt: clock.Contested},
		"all were paused, and a host was not":   {wrong: [3]time.Duration{h, h, h}, host: func(c *trio) { c.testify(h, true) }, want: h, doubt: clock.Agreed},
		"a steady host differs":                 {host: func(c *trio) { c.testify(h, true) }, doubt: clock.Agreed},
		"all reboot, and no two agree":          {wrong: [3]time.Duration{h, 0, -h}, rebooted: 3, doubt: clock.Unknown},
		"all reboot wrong, and no host says so": {wrong: [3]time.Duration{h, h, h}, rebooted: 3, want: h, doubt: clock.Agreed},
	} {
		cell := proven()
		cell.wrong = c.wrong
		clear(cell.keepers[:c.rebooted])
		if cell.run(time.Second); c.host != nil {
			c.host(cell)
		}
		if got, v := cell.run(time.Second); got != c.want || v.Doubt != c.doubt {
			t.Errorf("%s: it is %v off with doubt %d, want %v and %d", name, got, v.Doubt, c.want, c.doubt)
		}
	}
}

func TestP5SmallStepsDoNotWalkTheCellClock(t *testing.T) {
	c := proven()
	for range 20 {
		c.stepAll(3 * time.Second)
		if off, _ := c.run(time.Second); off > Tolerance+time.Second {
			t.Fatalf("it is %v off", off)
		}
	}
}

func TestTheCellClockFollowsADriftingBootClock(t *testing.T) {
	c := proven()
	for range 300 {
		c.stepAll(50 * time.Millisecond) // 500 parts in a million
		if off, v := c.run(100 * time.Second); off != c.wrong[0] || v.Doubt != clock.Proven {
			t.Fatalf("it is %v off, with doubt %d", off-c.wrong[0], v.Doubt)
		}
	}
}

func TestAnOperatorCannotAcceptClocksThatDiffer(t *testing.T) {
	c := proven()
	c.wrong = [3]time.Duration{time.Hour, time.Hour, 0}
	if c.run(time.Second); c.keepers[0].Accept() == nil {
		t.Fatal("two of three were accepted")
	}
}

func TestP5AHostThatHasJustBootedDoesNotOutweighASteadyOne(t *testing.T) {
	c := new(trio)
	c.run(time.Second)
	c.stepAll(time.Hour)
	c.run(time.Second)
	c.testify(0, true)
	c.testify(time.Hour, false)
	if off, _ := c.run(time.Second); off != 0 {
		t.Fatalf("it is %v off", off)
	}
}
