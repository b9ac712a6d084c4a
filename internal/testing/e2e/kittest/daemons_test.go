// Package kittest kills the example daemons at random, and compares their bills with what really ran.
package kittest

import (
	"bufio"
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/host"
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
	dir := t.TempDir()
	binary := testkit.Must(uptest.Build(module, dir))
	daemon := filepath.Join(dir, "daemon")
	output(t, exec.Command("go", "build", "-o", daemon, module+"/examples/daemon"))
	newCell := func(t *testing.T) *uptest.Cell {
		t.Parallel()
		cell := testkit.Must(uptest.Start(binary, t.TempDir(), uptest.FreePorts()))
		t.Cleanup(func() { testkit.Check(t, cell.Stop()) })
		return cell
	}

	t.Run("Go, killed at random, is billed what ran", func(t *testing.T) {
		cell, journal := newCell(t), t.TempDir()
		w := newWorld(t, 1, func(runtime string) *exec.Cmd {
			return exec.Command(daemon, "--dir", journal, "--store", cell.Store, "--runtime", runtime, "--lease", lease.String())
		})
		w.torment(func() {})
		w.start() // to land the journal, and let windows close
		w.wantBilled(binary, cell.DB)
	})

	t.Run("Python, killed at random with its agent, is billed what ran", func(t *testing.T) {
		needPython(t)
		cell, journal, addr := newCell(t), t.TempDir(), filepath.Join(dir, "agent.sock")
		startAgent := func() *process {
			return start(t, exec.Command(binary, "agent", "--host", "py", "--dir", journal, "--store", cell.Store, "--listen", addr))
		}
		agent := startAgent()
		w := newWorld(t, 2, func(runtime string) *exec.Cmd {
			return python(module+"/examples/daemon.py", "--agent", addr, "--runtime", runtime, "--lease", fmt.Sprint(lease.Seconds()))
		})
		w.torment(func() {
			agent.kill()
			w.pause(2 * lease)
			agent = startAgent()
		})
		w.wantBilled(binary, cell.DB)
	})

	t.Run("the Python client passes its own tests", func(t *testing.T) {
		needPython(t)
		cell := newCell(t)
		tests := python(module + "/clients/python/test_client.py")
		tests.Env = append(tests.Env, "AGENT="+cell.Agent, "STORE="+cell.Store)
		output(t, tests)
	})

	t.Run("the Python client keeps away from a revoked replica", func(t *testing.T) {
		needPython(t)
		tests := python(module + "/clients/python/test_revoked.py")
		tests.Env = append(tests.Env, "PLIMSOLL="+binary)
		output(t, tests)
	})
}

func needPython(t *testing.T) {
	if python("-c", "import sys; sys.exit(sys.version_info < (3, 11))").Run() != nil {
		t.Skip("needs Python 3.11")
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
	in      io.Writer
	answers *bufio.Scanner
}

func start(t *testing.T, cmd *exec.Cmd) *process {
	p := &process{cmd, testkit.Must(cmd.StdinPipe()), bufio.NewScanner(testkit.Must(cmd.StdoutPipe()))}
	cmd.Stderr, cmd.SysProcAttr = t.Output(), &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	testkit.Check(t, cmd.Start())
	t.Cleanup(p.kill)
	return p
}

func (p *process) kill() {
	_ = p.cmd.Process.Kill() // it may be dead already
	_ = p.cmd.Wait()
}

// world is the sandboxes of one host. The truth is the runtime's files, which no client code writes.
type world struct {
	t       *testing.T
	random  *rand.Rand
	runtime string
	command func(runtime string) *exec.Cmd
	last    map[host.Name]host.Step // of the sandboxes that have not ended
	names   []host.Name
}

func newWorld(t *testing.T, seed uint64, command func(string) *exec.Cmd) *world {
	return &world{t: t, random: rand.New(rand.NewPCG(seed, 0)), runtime: t.TempDir(), command: command, last: map[host.Name]host.Step{}}
}

func (w *world) start() *process { return start(w.t, w.command(w.runtime)) }

func (w *world) pause(most time.Duration) { time.Sleep(time.Duration(w.random.Int64N(int64(most)))) }

func (w *world) expect(p *process, answer string) {
	w.t.Helper()
	hung := time.AfterFunc(testkit.Patience, func() { _ = p.cmd.Process.Kill() })
	defer hung.Stop()
	if !p.answers.Scan() || p.answers.Text() != answer {
		w.t.Fatalf("the daemon answered %q, not %q", p.answers.Text(), answer)
	}
}

// next picks a change that can happen now.
func (w *world) next() host.Change {
	c := host.Change{Size: host.Size{VCPUMilli: 1 + w.random.Int64N(8000), MemoryMiB: 1 + w.random.Int64N(4096)}}
	if len(w.names) > 0 {
		c.Name = w.names[len(w.names)-1-w.random.IntN(min(len(w.names), 6))]
	}
	switch last, exists := w.last[c.Name]; {
	case !exists:
		c.Name, c.Step = host.Name{Tenant: tenants[w.random.IntN(len(tenants))], Sandbox: fmt.Sprint("sb-", len(w.names))}, host.Start
		w.names = append(w.names, c.Name)
	case last == host.Hibernate:
		c.Step = []host.Step{host.Wake, host.Wake, host.End}[w.random.IntN(3)]
	default:
		c.Step = []host.Step{host.Resize, host.Resize, host.Meter, host.Hibernate, host.End}[w.random.IntN(5)]
		c.Meters = map[string]int64{"egress": w.random.Int64N(1 << 30)}
	}
	w.note(c)
	return c
}

func (w *world) note(c host.Change) {
	w.last[c.Name] = c.Step
	if c.Step == host.End {
		delete(w.last, c.Name)
	}
}

// happen changes a sandbox while no daemon runs.
func (w *world) happen(c host.Change) {
	c.At = time.Now()
	path := filepath.Join(w.runtime, url.QueryEscape(c.Tenant)+","+url.QueryEscape(c.Sandbox)+".jsonl")
	file := testkit.Must(os.OpenFile(path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600))
	defer file.Close()
	testkit.Check(w.t, json.NewEncoder(file).Encode(c))
}

// truth returns every change that has happened, in order for each sandbox.
func (w *world) truth() (changes []host.Change) {
	for _, entry := range testkit.Must(os.ReadDir(w.runtime)) {
		for line := range bytes.Lines(testkit.Must(os.ReadFile(filepath.Join(w.runtime, entry.Name())))) {
			var c host.Change
			testkit.Check(w.t, json.Unmarshal(line, &c))
			changes = append(changes, c)
		}
	}
	return changes
}

// torment kills the daemon with orders under way, and now and then while it recovers. It ends every sandbox.
func (w *world) torment(interruptAgent func()) {
	for round := range rounds {
		if round%3 == 2 {
			recovering := w.start()
			w.pause(150 * time.Millisecond)
			recovering.kill()
		}
		p := w.start()
		w.expect(p, "ready")
		orders := json.NewEncoder(p.in)
		for i := range 12 {
			testkit.Check(w.t, orders.Encode(w.next()))
			if i == 6 && round%2 == 1 {
				interruptAgent()
			}
			w.expect(p, "saved")
			w.pause(lease / 8)
		}
		w.pause(2 * lease) // only renews cover this
		for range 20 {
			testkit.Check(w.t, orders.Encode(w.next()))
		}
		w.pause(10 * time.Millisecond)
		p.kill()

		clear(w.last) // some of those orders were never carried out
		for _, c := range w.truth() {
			w.note(c)
		}
		for range 5 {
			w.pause(lease / 2)
			w.happen(w.next())
		}
	}
	for name := range w.last {
		w.happen(host.Change{Name: name, Step: host.End})
	}
	p := w.start()
	w.expect(p, "ready")
	p.kill()
}

type usage struct {
	Running int64 `json:"running_us"`
	VCPU    int64 `json:"vcpu_milli_us"`
	Memory  int64 `json:"memory_mib_us"`
	Values  struct{ Egress int64 }
}

// ran adds up the truth by tenant.
func (w *world) ran() map[string]usage {
	ran := map[string]usage{}
	var size host.Size // zero while the sandbox is stopped
	var since int64
	for _, c := range w.truth() {
		at := c.At.UnixMicro()
		var u usage
		if length := at - since; size != (host.Size{}) {
			u = usage{Running: length, VCPU: length * size.VCPUMilli, Memory: length * size.MemoryMiB}
		}
		u.Values.Egress = c.Meters["egress"]
		ran[c.Tenant] = ran[c.Tenant].plus(u)
		since = at
		switch c.Step {
		case host.Hibernate, host.End:
			size = host.Size{}
		case host.Meter:
		default:
			size = c.Size
		}
	}
	return ran
}

func (u usage) plus(v usage) usage {
	u.Running += v.Running
	u.VCPU += v.VCPU
	u.Memory += v.Memory
	u.Values.Egress += v.Values.Egress
	return u
}

// wantBilled compares each tenant's total, to the microsecond, once the windows up to now have closed.
func (w *world) wantBilled(binary, db string) {
	want, got := w.ran(), map[string]usage{}
	end := time.Now().Add(3 * time.Second).Truncate(time.Second).UTC().Format(time.RFC3339) // past any event that was moved
	var rows []byte
	testkit.Retry(w.t, func() (err error) {
		time.Sleep(200 * time.Millisecond)
		rows, err = exec.Command(binary, "bills", "--db", db, "--format", "jsonl", "--to", end).Output()
		return err
	})
	for line := range bytes.Lines(rows) {
		var row struct {
			Tenant string
			usage
		}
		testkit.Check(w.t, json.Unmarshal(line, &row))
		got[row.Tenant] = got[row.Tenant].plus(row.usage)
	}
	if len(want) != len(tenants) || !maps.Equal(got, want) {
		w.t.Fatalf("billed %+v\nbut ran %+v", got, want)
	}
	w.t.Logf("%d changes to %d sandboxes: %+v", len(w.truth()), len(w.names), got)
}
