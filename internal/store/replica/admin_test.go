package replica

import (
	"net/http"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/store/consensus"
	"github.com/larchpoint/plimsoll/internal/testing/memdisk"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func TestARecoveryIsSavedBeforeItsReply(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	fs := memdisk.New(1)
	nodes := found(t, start(t, "127.0.0.1:0", fs, ""), blank(t), blank(t))
	fill(t, nodes, 3, 10)
	testkit.Retry(t, nodes[0].Serving)
	nodes[1].stop()
	nodes[2].stop()
	fs.SetHook(func(memdisk.Op, string) error { time.Sleep(20 * time.Millisecond); return nil })
	testkit.Retry(t, func() error {
		return Ask(testkit.Context(t), plain, nodes[0].cfg.Addr, http.MethodPost, "/v1/cell/recover", Recovery{Published: event.Time(1)}, nil)
	})
	image := fs.Snapshot()
	fs.SetHook(nil)
	nodes[0].stop()

	image.CrashKeeping(0)
	again := start(t, nodes[0].cfg.Addr, image, "")
	var m consensus.Member
	testkit.Check(t, Ask(testkit.Context(t), plain, again.cfg.Addr, http.MethodGet, "/v1/cell/member", nil, &m))
	if len(m.Identity.Earlier) != 1 {
		t.Fatalf("after a power cut the replica has %d earlier lives, want 1", len(m.Identity.Earlier))
	}
}
