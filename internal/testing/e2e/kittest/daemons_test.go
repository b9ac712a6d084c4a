// Package kittest kills the example daemons at random, and compares their bills with what really ran.
package kittest

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/internal/testing/e2e/uptest"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

const (
	module = "../../../.."
	rounds = 8
	lease  = 450 * time.Millisecond // shorter than most outages
)

var tenants = []string{"acme", "Zoë & Co/eu", "t3"}

func TestExampleDaemons(t *testing.T) {
	binary, daemon := testkit.Binary(t), testkit.Program(t, "examples/daemon")
	newCell := func(t *testing.T) *uptest.Cell {
		t.Parallel()
		return startCell(t, binary)
	}

	t.Run("Go, killed at random, is billed what ran", func(t *testing.T) {
		cell, journal := newCell(t), dirOnDisk(t)
		w := newWorld(t, 1, func(runtime string) *exec.Cmd {
			return exec.Command(daemon, "--dir", journal, "--store", cell.Named, "--runtime", runtime, "--lease", lease.String())
		})
		w.wantARefusedResizeToFailNoStart()
		w.torment(func() {})
		w.start() // to land the journal, and let windows close
		wantBilled(t, binary, cell.DB, w)
	})

	t.Run("Python, killed at random with its agent, is billed what ran", func(t *testing.T) {
		needPython(t)
		tormentWithAgent(t, binary, newCell(t), func(socket, runtime string) *exec.Cmd {
			return pythonDaemon(module+"/examples", module, socket, runtime)
		})
	})

	t.Run("Python gets no mark for a change in its agent's absence", func(t *testing.T) {
		needPython(t)
		wantNoMarkAfterAnAbsence(t, binary, newCell(t))
	})

	t.Run("the Python client passes its own tests", func(t *testing.T) {
		needPython(t)
		cell := newCell(t)
		tests := python(module + "/clients/python/test_client.py")
		tests.Env = append(tests.Env, "AGENT="+cell.Agent, "CELL="+uptest.Name, "STORE="+cell.Store)
		output(t, tests)
	})

	t.Run("the Python tracker outlasts its agent", func(t *testing.T) {
		needPython(t)
		cell := newCell(t)
		tests := python(module + "/clients/python/test_tracker.py")
		tests.Env = append(tests.Env, "PLIMSOLL="+binary, "CELL="+uptest.Name, "STORE="+cell.Store, "DB="+cell.DB)
		output(t, tests)
	})

	t.Run("the Python client keeps away from a revoked replica", func(t *testing.T) {
		needPython(t)
		tests := python(module + "/clients/python/test_revoked.py")
		tests.Env = append(tests.Env, "PLIMSOLL="+binary)
		output(t, tests)
	})
}

// dirOnDisk returns a directory for the Go example's journal, which refuses to lie in memory as t.TempDir may.
func dirOnDisk(t *testing.T) string {
	dir := testkit.Must(os.MkdirTemp("/var/tmp", "kit"))
	t.Cleanup(func() { testkit.Check(t, os.RemoveAll(dir)) })
	return dir
}

func startCell(t *testing.T, binary string) *uptest.Cell {
	cell := testkit.Must(uptest.Start(binary, t.TempDir(), uptest.FreePorts()))
	t.Cleanup(func() { testkit.Check(t, cell.Stop()) })
	return cell
}

// tormentWithAgent kills a daemon and its agent at random, and compares the bills with what ran.
func tormentWithAgent(t *testing.T, binary string, cell *uptest.Cell, daemon func(socket, runtime string) *exec.Cmd) {
	short := testkit.Must(os.MkdirTemp("", "kit")) // the path of t.TempDir is too long for a socket
	t.Cleanup(func() { testkit.Check(t, os.RemoveAll(short)) })
	journal, addr := t.TempDir(), filepath.Join(short, "agent.sock")
	startAgent := func() *process {
		return start(t, exec.Command(binary, "agent", "--host", "tormented", "--dir", journal, "--store", cell.Named, "--listen", addr))
	}
	agent := startAgent()
	w := newWorld(t, 2, func(runtime string) *exec.Cmd { return daemon(addr, runtime) })
	w.wantARefusedResizeToFailNoStart()
	w.torment(func() {
		agent.kill()
		w.pause(2 * lease)
		agent = startAgent()
	})
	wantBilled(t, binary, cell.DB, w)
}

// wantNoMarkAfterAnAbsence has the Python example wait with a change, from the middle of an absence of over twice the skew.
func wantNoMarkAfterAnAbsence(t *testing.T, binary string, cell *uptest.Cell) {
	journal := testkit.Must(os.MkdirTemp("", "kit")) // the path of t.TempDir is too long for a socket
	t.Cleanup(func() { testkit.Check(t, os.RemoveAll(journal)) })
	startAgent := func() *process {
		return start(t, exec.Command(binary, "agent", "--host", "away", "--dir", journal, "--store", cell.Named))
	}
	agent, daemon := startAgent(), start(t, pythonDaemon(module+"/examples", module, journal+"/agent.sock", t.TempDir()))
	want := func(answer string) {
		if !daemon.answers.Scan() || daemon.answers.Text() != answer {
			t.Fatalf("the daemon answers %q, and not %q", daemon.answers.Text(), answer)
		}
	}
	order := func(fields string) {
		testkit.Must(fmt.Fprintf(daemon.in, `{"tenant": "acme", "sandbox": "sb", %s}`+"\n", fields))
	}
	want("ready")
	order(`"step": "start", "vcpu_milli": 1000`)
	want("saved")
	agent.kill()
	time.Sleep(3 * time.Second) // the absence is the input, so nothing can be awaited
	order(`"step": "end"`)
	time.Sleep(7 * time.Second)
	startAgent()
	want("saved")
	saved := string(output(t, exec.Command(binary, "journal", "dump", "--dir", journal)))
	if !strings.Contains(saved, `"reap"`) || strings.Contains(saved, `"guessed"`) {
		t.Errorf("the journal has %s", saved)
	}
}

func needPython(t *testing.T) {
	testkit.Slow(t)
	if python("-c", "import sys; sys.exit(sys.version_info < (3, 11))").Run() != nil {
		testkit.Lacks(t, "Python 3.11")
	}
}

func python(args ...string) *exec.Cmd {
	cmd := exec.Command("python3", append([]string{"-B"}, args...)...)
	cmd.Env = append(os.Environ(), "PYTHONPATH="+module+"/clients/python")
	return cmd
}

func output(t *testing.T, cmd *exec.Cmd) []byte {
	t.Helper()
	var errs strings.Builder
	cmd.Stderr = &errs
	out, err := cmd.Output()
	if err != nil {
		t.Fatalf("%v: %v\n%s", cmd, err, &errs)
	}
	return out
}

type process struct {
	cmd     *exec.Cmd
	in      io.WriteCloser
	answers *bufio.Scanner
	logFile string // its standard error
}

func start(t *testing.T, cmd *exec.Cmd) *process {
	p := &process{cmd, testkit.Must(cmd.StdinPipe()), bufio.NewScanner(testkit.Must(cmd.StdoutPipe())), filepath.Join(t.TempDir(), "log")}
	log := testkit.Must(os.Create(p.logFile))
	t.Cleanup(func() { log.Close() })
	cmd.Stderr, cmd.SysProcAttr = io.MultiWriter(t.Output(), log), &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	testkit.Check(t, cmd.Start())
	t.Cleanup(p.kill)
	return p
}

func (p *process) log() string { return string(testkit.Must(os.ReadFile(p.logFile))) }

func (p *process) kill() {
	_ = p.cmd.Process.Kill() // it may be dead already
	_ = p.cmd.Wait()
}

// pythonDaemon runs the daemon.py of a directory with the client of a checkout.
func pythonDaemon(dir, source, socket, runtime string) *exec.Cmd {
	cmd := python(dir+"/daemon.py", "--agent", socket, "--runtime", runtime, "--lease", fmt.Sprint(lease.Seconds()))
	cmd.Env = append(cmd.Env, "PYTHONPATH="+source+"/clients/python")
	return cmd
}
