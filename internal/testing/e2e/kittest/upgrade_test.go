package kittest

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/internal/testing/e2e/upgradetest"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// addTLSFlag gives the Go example of release 0.3.0 the one flag that it lacks for a cell under TLS.
func addTLSFlag(t *testing.T, source string) {
	path := filepath.Join(source, "examples/daemon/main.go")
	text := strings.NewReplacer(
		"flag.Parse()", `tlsDir := flag.String("tls-dir", "", ""); flag.Parse()`,
		"Dir: *dir,", "Dir: *dir, TLSDir: *tlsDir,",
	).Replace(string(testkit.Must(os.ReadFile(path))))
	testkit.Check(t, os.WriteFile(path, []byte(text), 0o600))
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

// TestDaemonsAreBilledWhatRanThroughARollingUpgrade follows docs/deploy.md, from release 0.3.0 with its own example daemons.
func TestDaemonsAreBilledWhatRanThroughARollingUpgrade(t *testing.T) {
	needPython(t)
	r := upgradetest.Build(t)
	oldSource := filepath.Dir(r.Old)
	addTLSFlag(t, oldSource)
	goBinary, newGoBinary, pySource := goDaemon(t, oldSource), goDaemon(t, module), oldSource
	l := upgradetest.Found(t, r, r.Old, r.Old, r.Old)
	biller := l.StartBiller(r.Old, "billing", "bills.db")
	f := &fleet{Lab: l, t: t, agent: l.StartHost(r.Old, "py"), agentBinary: r.Old}
	goFlags := l.As("host", "go", "--host", "go", "--dir", l.Path("go"), "--lease", lease.String())
	f.goWorld = newWorld(t, 3, func(runtime string) *exec.Cmd {
		return exec.Command(goBinary, append(goFlags, "--runtime", runtime)...)
	})
	f.pyWorld = newWorld(t, 4, func(runtime string) *exec.Cmd { return pythonDaemon(pySource, f.agent.Socket, runtime) })

	f.during("all of 0.3.0, with replicas killed", func() { f.killReplicas(r.Old) })
	if out, err := pythonDaemon(module, f.agent.Socket, t.TempDir()).CombinedOutput(); err == nil || !strings.Contains(string(out), "upgrade the agent") {
		t.Fatalf("the new Python daemon did not refuse an agent of 0.3.0: %v: %s", err, out)
	}
	f.wantClosedRowsKept(r.Old)
	for i := range l.Replicas {
		f.during(fmt.Sprint("replica ", i), func() { l.RestartReplica(i, r.New) })
	}
	f.during("the biller", func() { biller.Restart(r.New) })
	f.wantClosedRowsKept(r.New)

	// One host comes too early. Its change waits, with the cause in the daemon's log.
	earlyAgent := l.StartHost(r.New, "early")
	early := newWorld(t, 5, func(runtime string) *exec.Cmd { return pythonDaemon(module, earlyAgent.Socket, runtime) })
	earlyDaemon := early.start()
	early.expect(earlyDaemon, "ready")
	testkit.Check(t, json.NewEncoder(earlyDaemon.in).Encode(early.next()))
	testkit.Eventually(t, "the daemon to name the level", func() bool { return strings.Contains(earlyDaemon.log(), "plimsoll cell upgrade") })

	f.during("cell upgrade", l.Upgrade)
	early.expect(earlyDaemon, "saved")
	f.agentBinary = r.New
	f.agent.Restart(r.New)
	f.during("the new agent, under the daemon of 0.3.0", func() {})
	f.wantClosedRowsKept(r.New)

	if len(f.goWorld.last) == 0 || len(f.pyWorld.last) == 0 {
		t.Fatal("no sandbox is left for a new daemon to take over")
	}
	goBinary, pySource = newGoBinary, module
	f.during("the new daemons", func() {})
	f.during("all new, with replicas killed", func() { f.killReplicas(r.New) })
	f.during("all new, with the biller killed", func() {
		biller.Kill()
		biller.Start(r.New)
	})

	earlyDaemon.kill()
	worlds := []*world{f.goWorld, f.pyWorld, early}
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
