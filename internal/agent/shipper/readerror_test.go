package shipper

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/internal/testing/memdisk"
)

// Each event that is saved meanwhile is unreadable too, so the epoch that was asked for cannot begin.
func TestP8TheWatermarkResumesAfterAJournalsReadsFailedForAMoment(t *testing.T) {
	w, m := newWorld(t, 1)
	m.fs.SetHook(func(op memdisk.Op, path string) error {
		if op == memdisk.OpRead && strings.HasSuffix(path, ".seg") {
			return syscall.EIO
		}
		return nil
	})
	for range 20 {
		m.save(1)
		w.run(25 * time.Millisecond)
	}
	m.fs.SetHook(nil)
	w.run(10 * time.Minute)
	w.wantAllLanded()
	w.wantCurrentWatermark()
}
