package store_test

import (
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/internal/store"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// Release 0.2 let one segment fill a small disk. A large disk that then shrinks leaves the same.
func TestAStoreThatOneOldSegmentHasFilledFreesIt(t *testing.T) {
	for name, free := range map[string]int64{"with a little room": 2, "with none": 0} {
		t.Run(name, func(t *testing.T) {
			fs, dir := smallDisk(1<<30), t.TempDir()
			c := newCell(t, 1, store.Config{FS: fs, Retain: time.Millisecond})
			a, b := c.host("a", ""), c.host("b", dir)
			c.sealed(c.land(a, 30)) // all of which may go

			// The segment ends with events of a window that waits for an event of b.
			c.stops[0]()
			c.save(b, 1, 1)
			c.check(b.Close())
			c.start(0)
			c.land(a, 1)
			c.stops[0]()

			fs.SetCapacity(fs.Used() + fs.Used()*free/100)
			c.start(0)
			b = c.host("b", dir)
			c.check(b.WaitLanded(testkit.Context(c)))
			c.sealed(c.land(a, 30))
		})
	}
}
