package producer

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/testing/memdisk"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// wantHeardAtWork waits until the leader has no session that it hears, and knows all the same that the journal is running.
func (c *testCell) wantHeardAtWork() {
	c.t.Helper()
	c.eventually("the host at work", func() bool {
		return slices.ContainsFunc(c.watermark().HeldBy, func(h cell.Holder) bool { return strings.Contains(h.Detail, "waiting for its disk") })
	})
}

func TestP11AHostIsHeardWhileItBeginsAnEpochOrReadsTheLog(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	for _, slowFile := range []string{".seg", "recalled.tmp"} {
		c, fs, hurry := startCell(t), memdisk.New(2), make(chan struct{})
		first := c.open(c.config(memdisk.New(1), false))
		c.save(first, 1)
		c.check(first.ForceRetire(c.ctx))
		fs.SetHook(func(_ memdisk.Op, path string) error {
			if strings.Contains(filepath.Base(path), slowFile) {
				<-hurry
			}
			return nil
		})
		second := testkit.Must(Open(c.config(fs, false)))
		t.Cleanup(func() {
			close(hurry)
			c.check(second.Close())
		})
		c.wantHeardAtWork()
	}
}

func TestP11ADisposableHostIsHeardWhileItsLockIsHeld(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	c := startCell(t)
	cfg := c.config(memdisk.New(1), false)
	cfg.Ack, cfg.FenceAfter = AckLanded, MaxFenceAfter
	p := c.open(cfg)
	c.wantWatermarkToPassNow()
	p.locked(c.wantHeardAtWork)
}
