package celltime

import (
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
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

// testify is a host that carries a proven time.
func (c *trio) testify(wrong time.Duration) {
	c.keepers[0].Testify(clock.OffsetOf(start.Add(wrong), 0), c.now(0))
}

// away stands for the error of a host that shows no clock.
const away = time.Duration(-1)

// poll is the minimum's hosts, which have only their wall clocks.
func (c *trio) poll(wrong ...time.Duration) {
	c.keepers[0].Poll(func(yield func(clock.Offset, bool) bool) {
		for _, by := range wrong {
			if !yield(clock.OffsetOf(start.Add(by), 0), by != away) {
				return
			}
		}
	})
}

func (c *trio) stepAll(by time.Duration) {
	for i := range c.wrong {
		c.wrong[i] += by
	}
}

func proven() *trio {
	c := new(trio)
	c.run(time.Second)
	c.poll(0)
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
		"one steps":                                 {wrong: [3]time.Duration{h, 0, 0}},
		"one reboots wrong":                         {wrong: [3]time.Duration{h, 0, 0}, rebooted: 1},
		"two step":                                  {wrong: [3]time.Duration{h, h, 0}, doubt: clock.Contested},
		"two reboot wrong":                          {wrong: [3]time.Duration{h, h, 0}, rebooted: 2, doubt: clock.Contested},
		"all step":                                  {wrong: [3]time.Duration{-h, -h, -h}, doubt: clock.Contested},
		"all step, and a host boots as wrong":       {wrong: [3]time.Duration{h, h, h}, host: func(c *trio) { c.poll(h) }, doubt: clock.Contested},
		"all were paused, and a host was not":       {wrong: [3]time.Duration{h, h, h}, host: func(c *trio) { c.testify(h) }, want: h},
		"a steady host differs":                     {host: func(c *trio) { c.testify(h) }, doubt: clock.Agreed},
		"all reboot, and no two agree":              {wrong: [3]time.Duration{h, 0, -h}, rebooted: 3, doubt: clock.Unknown},
		"all reboot, and a host joins two wrong":    {wrong: [3]time.Duration{h, h, 0}, rebooted: 3, host: func(c *trio) { c.poll(h) }, want: h, doubt: clock.Unknown},
		"all reboot, and a host has the time":       {wrong: [3]time.Duration{0, 0, h}, rebooted: 3, host: func(c *trio) { c.testify(0) }},
		"all reboot wrong, and a host has the time": {wrong: [3]time.Duration{h, h, h}, rebooted: 3, host: func(c *trio) { c.testify(0) }, want: h, doubt: clock.Unknown},
		"all reboot, and every host agrees":         {rebooted: 3, host: func(c *trio) { c.poll(0, 0) }},
		"all reboot, and one host differs":          {rebooted: 3, host: func(c *trio) { c.poll(0, h) }, doubt: clock.Agreed},
		"all reboot, and one host is away":          {rebooted: 3, host: func(c *trio) { c.poll(0, away) }, doubt: clock.Agreed},
		"all reboot, with no hosts":                 {rebooted: 3, host: func(c *trio) { c.poll() }, doubt: clock.Agreed},
		"all reboot wrong, and no host says so":     {wrong: [3]time.Duration{h, h, h}, rebooted: 3, want: h, doubt: clock.Agreed},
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
	testkit.Slow(t)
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

func TestP5ATimeThatIsNotProvenOutweighsNoClock(t *testing.T) {
	const h = time.Hour
	for _, wrong := range [][3]time.Duration{{0, 0, h}, {h, h, h}} {
		c := new(trio)
		c.run(time.Second)
		c.wrong = wrong
		c.run(time.Second)
		c.poll(wrong[0])
		if off, v := c.run(time.Second); off != 0 || v.Doubt != clock.Unknown {
			t.Errorf("after steps of %v it is %v off, with doubt %d", wrong, off, v.Doubt)
		}
	}
}

func TestP5AReplicaThatHasNotBeenHeardIsNotOutvoted(t *testing.T) {
	var k Keeper
	now := clock.Now{Wall: start}
	if k.Judge([]Reading{{Wall: now.WallOffset()}}, 3, now); k.Verdict().Doubt != clock.Unknown {
		t.Fatalf("the verdict is %+v", k.Verdict())
	}
	if err := k.Accept(); err != nil {
		t.Fatal(err)
	}
	if k.Judge([]Reading{{Wall: now.WallOffset()}}, 3, now); k.Verdict().Doubt != clock.Proven {
		t.Fatalf("after an operator's word it is %+v", k.Verdict())
	}
}
