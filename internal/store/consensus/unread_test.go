package consensus

import (
	"errors"
	"log/slog"
	"math/rand/v2"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/internal/testing/memdisk"
)

func failReadsOf(name string) memdisk.Hook {
	return func(op memdisk.Op, path string) error {
		if op == memdisk.OpRead && strings.Contains(path, name) {
			return syscall.EIO
		}
		return nil
	}
}

func TestP3AReplicaThatCannotReadAFileExitsAndLosesNothing(t *testing.T) {
	for _, name := range []string{"manifest", "mark", ".seg", "state", "checkpoint", "clock", "witness"} {
		t.Run(name, func(t *testing.T) {
			c := newClusterWithSegments(t, 1, 1, 1<<20)
			c.runFor(6 * time.Second)
			n := c.nodes[0]
			id, had := n.state.ID, n.applied.Index
			n.kill()
			n.disk.SetHook(failReadsOf(name))
			n.run.SetHook(failReadsOf(name))
			core, err := Open(Config{
				Dir: "/data", Addr: n.addr, WitnessDir: "/run", BootID: "0",
				FS: machine{n.disk, n.run}, Rand: rand.New(rand.NewPCG(1, 0)), Log: slog.New(slog.DiscardHandler),
			}, n, n.clock())
			if err == nil {
				err = core.Work(n.clock()).Err
			}
			if !errors.Is(err, syscall.EIO) {
				t.Errorf("the start gave %v", err)
			}
			n.kill()
			n.run.SetHook(nil)
			if n.start(); n.state.ID != id || n.last.Index < had || n.gate != nil {
				t.Fatalf("it has %d entries of %d: %s", n.last.Index, had, n.obstacle())
			}
			c.converge()
		})
	}
}

func TestEntriesThatCouldNotBeReadAreTriedAgain(t *testing.T) {
	c := newCluster(t, 1, 1)
	c.runFor(3 * time.Second)
	n := c.nodes[0]
	n.kill()
	n.start()
	n.disk.SetHook(failReadsOf(".seg"))
	c.until("the read to fail", n.blockedByDamage)
	c.runFor(3 * time.Second)
	n.disk.SetHook(nil)
	c.converge()
	c.until("no damage", func() bool { return len(n.upkeep.Damage.Spans()) == 0 })
}
