package consensus

import (
	"log/slog"
	"strings"
	"syscall"
	"testing"

	"github.com/larchpoint/plimsoll/internal/store/datadir"
	"github.com/larchpoint/plimsoll/internal/store/raftlog"
	"github.com/larchpoint/plimsoll/internal/store/seglog"
	"github.com/larchpoint/plimsoll/internal/testing/memdisk"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func TestP1AWriteThatIsRepeatedAfterAFullDiskKeepsWhatWasAppendedEarly(t *testing.T) {
	fs := memdisk.New(1)
	config := Config{FS: fs, Dir: "/data", Log: slog.New(slog.DiscardHandler)}
	f, entries := testkit.Must(datadir.Open(config.dirOptions())), []seglog.Entry{{Index: 1, Term: 1}, {Index: 2, Term: 1}, {Index: 3, Term: 1}}
	begin := func(from, to, logged int) *write {
		c := new(Core)
		c.queued = write{entries: raftlog.ToRaft(entries[from:to]), logged: logged}
		return c.takeWrite()
	}
	fs.SetHook(func(_ memdisk.Op, path string) error {
		if strings.Contains(path, "manifest") {
			return syscall.ENOSPC
		}
		return nil
	})
	first := begin(0, 1, 0)
	if err := first.run(f); !datadir.IsFull(err) || !first.appended.Load() {
		t.Fatalf("the sync of a new term on a full disk gave %v", err)
	}
	testkit.Check(t, f.Log.Append(entries[1:2]))
	fs.SetHook(nil)
	testkit.Check(t, first.run(f))
	testkit.Check(t, begin(1, 2, 1).run(f))
	if begin(2, 3, 1).run(f) == nil {
		t.Error("an entry that is not in the log was acknowledged")
	}
	if fs.Crash(); testkit.Must(datadir.Open(config.dirOptions())).Log.LastIndex() != 2 {
		t.Error("an acknowledged entry is gone")
	}
}
