package shipper

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/testing/memdisk"
)

func TestP8AHostSaysThatItsDiskHasNoRoomForItsMark(t *testing.T) {
	w, m := newWorld(t, 1)
	m.fs.SetHook(func(op memdisk.Op, _ string) error {
		if op == memdisk.OpWrite {
			return syscall.ENOSPC
		}
		return nil
	})
	if w.run(5 * time.Second); m.report.GetTrouble() != wire.Trouble_TROUBLE_DISK || !strings.Contains(m.report.GetDetail(), "no space") {
		t.Fatalf("the host reports %v", m.report)
	}
	m.fs.SetHook(nil)
	w.run(2 * time.Second)
	w.wantCurrentWatermark()
}
