package kittest

import (
	"fmt"
	"os"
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

// releasedExamples returns the Go example of release 0.5.0, and a directory with its Python example, which it changes to pass ids on.
func releasedExamples(t *testing.T) (goBinary, pythonDir string) {
	source, dir := testkit.ReleaseSource(t), t.TempDir()
	runIn(t, source, "go", "build", "-o", dir+"/daemon", "./examples/daemon")
	text := strings.Replace(string(testkit.Must(os.ReadFile(source+"/examples/daemon.py"))), "sizes=", `id=order.get("id", ""), sizes=`, 1)
	testkit.Check(t, os.WriteFile(dir+"/daemon.py", []byte(text), 0o600))
	return dir + "/daemon", dir
}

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

// TestDaemonsAreBilledWhatRanThroughARollingUpgrade follows the changelog, from release 0.5.0 with its own example daemons.
func TestDaemonsAreBilledWhatRanThroughARollingUpgrade(t *testing.T) {
	needPython(t)
	r := upgradetest.Build(t)
	goBinary, pyDir := releasedExamples(t)
	pySource := testkit.ReleaseSource(t)
	l := upgradetest.Found(t, r, r.Old, r.Old, r.Old)
	biller := l.StartBiller(r.Old, "billing", "bills.db")
	f := &fleet{Lab: l, t: t, agent: l.StartHost(r.Old, "py"), agentBinary: r.Old}
	goFlags := l.As("host", "go", "--host", "go", "--dir", dirOnDisk(t), "--lease", lease.String())
	f.goWorld = newWorld(t, 3, func(runtime string) *exec.Cmd {
		return exec.Command(goBinary, append(goFlags, "--runtime", runtime)...)
	})
	f.pyWorld = newWorld(t, 4, func(runtime string) *exec.Cmd { return pythonDaemon(pyDir, pySource, f.agent.Socket, runtime) })
	f.goWorld.unnamed, f.pyWorld.unnamed = true, true

	f.during("all of 0.5.0, with replicas killed", func() { f.killReplicas(r.Old) })
	if out, err := pythonDaemon(module+"/examples", module, f.agent.Socket, t.TempDir()).CombinedOutput(); err == nil || !strings.Contains(string(out), "upgrade the agent") {
		t.Fatalf("the new Python daemon did not refuse an agent of 0.5.0: %v: %s", err, out)
	}
	f.wantClosedRowsKept(r.Old)
	f.goWorld.unnamed, f.pyWorld.unnamed = false, false
	f.during("new meters have ids", func() {})
	for i := range l.Replicas {
		f.during(fmt.Sprint("replica ", i), func() { l.RestartReplica(i, r.New) })
	}
	f.during("the biller", func() { biller.Restart(r.New) })
	f.wantClosedRowsKept(r.New)

	f.during("cell upgrade", l.Upgrade)
	f.wantClosedRowsKept(r.New)

	if len(f.goWorld.last) == 0 || len(f.pyWorld.last) == 0 {
		t.Fatal("no sandbox is left for a new daemon to take over")
	}
	f.agentBinary = r.New
	f.agent.Restart(r.New)
	goFlags[slices.Index(goFlags, "--store")+1] = "test=" + strings.Join(l.Addrs, ",")
	goBinary, pyDir, pySource = testkit.Program(t, "examples/daemon"), module+"/examples", module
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
