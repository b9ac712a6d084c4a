package store_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/store"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// Release 0.2 let one segment fill a small disk. A large disk that then shrinks leaves the same.
func TestAStoreThatOneOldSegmentHasFilledFreesIt(t *testing.T) {
	const large = 1 << 30
	fs, dir := smallDisk(large), t.TempDir()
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

	fs.SetCapacity(fs.Used() + fs.Used()/50)
	c.start(0)
	b = c.host("b", dir)
	testkit.Eventually(c, "b's event to land, or to wait for room", func() bool {
		held := c.watermark().HeldBy
		return b.Status().LandedSeq == 1 || len(held) > 0 && held[0].Host == "b" && held[0].Cause == cell.CauseStoreFull
	})
	brief, cancel := context.WithTimeout(testkit.Context(c), 3*time.Second)
	defer cancel()
	var wrong error
	if b.WaitLanded(brief) != nil {
		wrong = errors.New("the store stays full, though nearly all of its log is sealed and older than its retention")
	}

	c.stops[0]()
	fs.SetCapacity(large)
	c.start(0)
	c.check(b.WaitLanded(testkit.Context(c)))
	testkit.KnownBug(t, 411, wrong)
}
