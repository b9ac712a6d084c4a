package kittest

import (
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/internal/testing/e2e/upgradetest"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// fleet is a cell that a Go daemon and a Python daemon feed.
type fleet struct {
	*upgradetest.Lab
	t                *testing.T
	goWorld, pyWorld *world
	agent            *upgradetest.Host
	agentBinary      string
	closed           []row // every row that had closed after the last step
}

// during runs a step while both daemons take orders and are killed, as is the agent.
func (f *fleet) during(name string, step func()) {
	f.t.Log(name)
	killAgent := func() {
		f.agent.Kill()
		f.pyWorld.pause(2 * lease)
		f.agent.Start(f.agentBinary)
	}
	var done atomic.Bool
	var running sync.WaitGroup
	for w, interrupt := range map[*world]func(){f.goWorld: func() {}, f.pyWorld: killAgent} {
		running.Go(func() {
			for w.round(interrupt); !done.Load(); {
				w.round(interrupt)
			}
		})
	}
	func() {
		defer running.Wait()
		defer done.Store(true)
		step()
	}()
	if f.t.Failed() {
		f.t.FailNow()
	}
}

// killReplicas crashes each replica in turn, and so the leader too.
func (f *fleet) killReplicas(binary string) {
	for i, replica := range f.Replicas {
		replica.Kill()
		time.Sleep(lease)
		replica.Start(binary)
		f.AwaitServing(i)
	}
}

// wantClosedRowsKept checks that the rows which had closed at its last call are still there, unchanged.
func (f *fleet) wantClosedRowsKept(binary string) {
	landing := f.goWorld.start() // windows wait for the Go daemon, which holds its own journal
	defer landing.kill()
	f.goWorld.expect(landing, "ready")
	rows := closedRows(f.t, binary, f.Path("bills.db"), time.Now())
	if len(rows) <= len(f.closed) || !slices.Equal(rows[:len(f.closed)], f.closed) {
		f.t.Fatalf("these rows had closed:\n%+v\nand now there are\n%+v", f.closed, rows)
	}
	f.closed = rows
}

// TestDaemonsAreBilledWhatRanThroughARollingUpgrade follows the changelog, from release 0.6.0 with its own example daemons.
func TestDaemonsAreBilledWhatRanThroughARollingUpgrade(t *testing.T) {
	needPython(t)
	r := upgradetest.Build(t)
	pySource, goBinary := testkit.ReleaseSource(t), t.TempDir()+"/daemon"
	runIn(t, pySource, "go", "build", "-o", goBinary, "./examples/daemon")
	l := upgradetest.Found(t, r, r.Old, r.Old, r.Old)
	biller := l.StartBiller(r.Old, "billing", "bills.db")
	f := &fleet{Lab: l, t: t, agent: l.StartHost(r.Old, "py"), agentBinary: r.Old}
	goFlags := l.As("host", "go", "--host", "go", "--dir", dirOnDisk(t), "--lease", lease.String())
	goFlags[slices.Index(goFlags, "--store")+1] = "test=" + strings.Join(l.Addrs, ",")
	f.goWorld = newWorld(t, 3, func(runtime string) *exec.Cmd {
		return exec.Command(goBinary, append(goFlags, "--runtime", runtime)...)
	})
	f.pyWorld = newWorld(t, 4, func(runtime string) *exec.Cmd {
		return pythonDaemon(pySource+"/examples", pySource, f.agent.Socket, runtime)
	})

	f.during("all of 0.6.0, with replicas killed", func() { f.killReplicas(r.Old) })
	f.wantClosedRowsKept(r.Old)
	for i := range l.Replicas {
		f.during(fmt.Sprint("replica ", i), func() { l.RestartReplica(i, r.New) })
	}
	f.during("the biller", func() { biller.Restart(r.New) })
	f.wantClosedRowsKept(r.New)

	releasedGo, releasedAgent := goBinary, f.agentBinary
	goBinary, f.agentBinary = testkit.Program(t, "examples/daemon"), r.New
	f.agent.Restart(r.New)
	f.during("hosts that come early", func() {})
	goBinary, f.agentBinary = releasedGo, releasedAgent
	f.agent.Restart(r.Old)
	f.during("those hosts, back on 0.6.0", func() {})

	f.during("cell upgrade", l.Upgrade)
	f.wantClosedRowsKept(r.New)

	if len(f.goWorld.last) == 0 || len(f.pyWorld.last) == 0 {
		t.Fatal("no sandbox is left for a new daemon to take over")
	}
	f.agentBinary = r.New
	f.agent.Restart(r.New)
	// The early phase is one round, whose last changes the released daemons save. The two daemons share their tenants.
	f.pyWorld.switches = []time.Time{time.Now()}
	goBinary, pySource = testkit.Program(t, "examples/daemon"), module
	f.during("the new daemons", func() {})
	f.during("all new, with replicas killed", func() { f.killReplicas(r.New) })
	f.during("all new, with the biller killed", func() {
		biller.Kill()
		biller.Start(r.New)
	})

	worlds := []*world{f.goWorld, f.pyWorld}
	for _, w := range worlds {
		w.endAll()
	}
	f.wantClosedRowsKept(r.New)
	f.goWorld.start()
	wantBilled(t, r.New, l.Path("bills.db"), worlds...)
	windows := closedRows(t, r.New, l.Path("bills.db"), time.Now(), "--windows")
	for i, window := range windows[1:] {
		if !window.Window.Equal(windows[i].Window.Add(time.Second)) {
			t.Errorf("the window of %v closed after that of %v", window.Window, windows[i].Window)
		}
	}
}
