// Package hosttest puts agents through their worst days. Replicas, agents and commands are real
// processes, other hosts keep the cell busy, and a reader checks every page as it comes.
package hosttest

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"os/signal"
	"os/user"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent"
	"github.com/larchpoint/plimsoll/internal/cli"
	"github.com/larchpoint/plimsoll/internal/sys/link"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
	"github.com/larchpoint/plimsoll/reader"
)

// childVariable makes the test binary stand in for the plimsoll command.
const childVariable = "HOSTTEST_CHILD"

// unprivileged, as a first argument, makes the command heed the modes of files, as root does not.
const unprivileged = "unprivileged"

func TestMain(m *testing.M) {
	switch {
	case os.Getenv(childVariable) == "":
		os.Exit(m.Run())
	case os.Args[1] == "doomed-adopter":
		os.Exit(doomedAdopter(os.Args[2], os.Args[3], os.Args[4]))
	case os.Args[1] == unprivileged:
		const nobody = 65534
		_ = syscall.Setuid(nobody) // only root needs to, and only root may
		os.Args = os.Args[1:]
	}
	ctx, _ := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	os.Exit(cli.Main(ctx, os.Args[1:], os.Stdin, os.Stdout, os.Stderr))
}

// lab is a cell of three replicas, with two hosts under load.
type lab struct {
	*testing.T
	ctx      context.Context
	dir      string
	addrs    []string
	store    string // the name and the addresses, as a flag
	nowhere  string // an address that hangs up, for an agent that is cut off
	replicas []*process
	steady   []*host
	client   *reader.Client
	history  *history
	unload   func()
}

func newLab(t *testing.T) *lab {
	testkit.Slow(t)
	t.Parallel()
	ctx, cancel := context.WithTimeout(context.Background(), 3*time.Minute)
	// A socket's path must be short, which that of t.TempDir is not.
	l := &lab{T: t, ctx: ctx, dir: testkit.Must(os.MkdirTemp("", "hosttest")), history: newHistory()}
	t.Cleanup(func() { cancel(); _ = os.RemoveAll(l.dir) })
	// On an address of its own, no other test can take a port between its choice and its use.
	ip := testkit.OwnIP()
	for i := range 3 {
		l.addrs = append(l.addrs, testkit.FreeAddr(ip))
		l.replicas = append(l.replicas, l.startReplica(i))
	}
	nowhere := testkit.Must(net.Listen("tcp", ip+":0"))
	l.store, l.nowhere = "test="+strings.Join(l.addrs, ","), "test="+nowhere.Addr().String()
	t.Cleanup(func() { _ = nowhere.Close() })
	go func() {
		for conn, err := nowhere.Accept(); err == nil; conn, err = nowhere.Accept() {
			_ = conn.Close()
		}
	}()
	l.run("cell", "init", "--store", l.store, "--window", "1s")
	l.client = testkit.Must(reader.Open(reader.Options{Replicas: l.addrs}))
	t.Cleanup(func() { l.client.Close() })
	l.steady = []*host{l.newHost("steady0"), l.newHost("steady1")}
	l.unload = l.load(l.steady...)
	l.follow()
	return l
}

func (l *lab) check(err error) { l.Helper(); testkit.Check(l, err) }

func (l *lab) eventually(what string, f func() bool) {
	l.Helper()
	for deadline := time.Now().Add(45 * time.Second); !f(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			hosts, _ := l.client.Hosts(l.ctx)
			l.Fatalf("never saw %s; the hosts are %+v", what, hosts)
		}
	}
}

type process struct {
	cmd    *exec.Cmd
	output bytes.Buffer
	wait   func() error
}

func (l *lab) start(args ...string) *process {
	p := &process{cmd: exec.CommandContext(l.ctx, testkit.Must(os.Executable()), args...)}
	p.cmd.Env = append(os.Environ(), childVariable+"=1", "GOMAXPROCS=2", "GORACE=atexit_sleep_ms=0")
	p.cmd.Stdout, p.cmd.Stderr, p.cmd.SysProcAttr = &p.output, &p.output, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	l.check(p.cmd.Start())
	p.wait = sync.OnceValue(p.cmd.Wait)
	l.Cleanup(func() {
		p.end(syscall.SIGKILL)
		if text := p.output.String(); l.Failed() || strings.Contains(text, "DATA RACE") {
			l.Errorf("%v:\n%s", args, text[max(len(text)-2000, 0):])
		}
	})
	return p
}

func (p *process) signal(s syscall.Signal) { _ = p.cmd.Process.Signal(s) } // it may have ended

func (p *process) end(s syscall.Signal) {
	p.signal(s)
	_ = p.wait() // the signal is the cause
}

func (l *lab) run(args ...string) {
	l.Helper()
	l.check(l.start(args...).wait())
}

// refused runs a command that must fail with the given words.
func (l *lab) refused(words string, args ...string) {
	l.Helper()
	if p := l.start(args...); p.wait() == nil || !strings.Contains(p.output.String(), words) {
		l.Fatalf("%v did not fail with %q", args, words)
	}
}

func (l *lab) replicaDir(i int) string { return filepath.Join(l.dir, fmt.Sprint("replica", i)) }

func (l *lab) startReplica(i int) *process {
	nobody := testkit.Must(user.Lookup("nobody")) // who runs the unprivileged commands
	group := testkit.Must(user.LookupGroupId(nobody.Gid)).Name
	return l.start("store", "--dir", l.replicaDir(i), "--listen", l.addrs[i], "--witness-dir", l.replicaDir(i)+".witness", "--allow-group", group)
}

// states is a host's epochs, such as "retired, live".
func (l *lab) states(name string) string {
	hosts, _ := l.client.Hosts(l.ctx) // an error shows as no epochs
	var states []string
	for _, h := range hosts {
		if h.Host == name {
			states = append(states, string(h.State))
		}
	}
	return strings.Join(states, ", ")
}

func (l *lab) wantStates(name, want string) {
	l.Helper()
	l.eventually(name+" as "+want, func() bool { return l.states(name) == want })
}

// wantHeldBy waits until a stall is named, and checks that the watermark has not passed a time.
func (l *lab) wantHeldBy(want string, limit event.Time) {
	l.Helper()
	l.eventually("a stall by "+want, func() bool {
		w, err := l.client.Watermark(l.ctx)
		if w.Watermark > limit {
			l.Fatalf("the watermark is %v, past %v", w.Watermark, limit)
		}
		return err == nil && len(w.HeldBy) > 0 && fmt.Sprint(w.HeldBy[0].Producer, " ", w.HeldBy[0].Reason) == want
	})
}

func (l *lab) declareLost(name string, epoch int) {
	l.Helper()
	l.eventually("the loss declared", func() bool { // it is refused while the host counts as connected
		return l.start("host", "declare-lost", name, "--epoch", fmt.Sprint(epoch), "--reason", "test", "--yes", "--store", l.store).wait() == nil
	})
}

// host is one directory of a host's journal, and its agent.
type host struct {
	*lab
	*process
	name, dir string
	agent     *agent.Client
}

func (l *lab) hostAt(name string) *host {
	dir := testkit.Must(os.MkdirTemp(l.dir, name))
	return &host{lab: l, name: name, dir: dir, agent: agent.NewClient(testkit.Must(link.New(link.Options{})), dir)}
}

func (l *lab) newHost(name string) *host { return l.hostAt(name).up(l.store) }

// up starts the agent, and returns once it has saved an event.
func (h *host) up(store string, flags ...string) *host {
	h.Helper()
	h.process = h.start(append([]string{"agent", "--host", h.name, "--dir", h.dir, "--store", store}, flags...)...)
	h.eventually(h.name+" save an event", func() bool { _, err := h.try(1); return err == nil })
	return h
}

// copy is a file copy of the journal, whose agent must not be writing.
func (h *host) copy() *host {
	twin := h.hostAt(h.name)
	for _, entry := range testkit.Must(os.ReadDir(h.dir)) {
		if entry.Type().IsRegular() {
			h.check(os.WriteFile(filepath.Join(twin.dir, entry.Name()), testkit.Must(os.ReadFile(filepath.Join(h.dir, entry.Name()))), 0o600))
		}
	}
	return twin
}

// try appends events, each with a sandbox of its own, and returns the first one's time.
func (h *host) try(n int) (event.Time, error) { return h.tryWith(h.ctx, n) }

func (h *host) tryWith(ctx context.Context, n int) (event.Time, error) {
	var body []byte
	first := h.history.name(n)
	for i := range n {
		body = fmt.Appendf(body, `{"id":"%d","type":"renew","tenant":"t","sandbox":"%[1]d"}`+"\n", first+i)
	}
	saved, err := h.agent.Append(ctx, body, 0)
	if err != nil {
		return event.Unset, err
	}
	h.history.confirm(first, saved)
	return saved[0].Time, nil
}

func (h *host) save(n int) event.Time {
	h.Helper()
	first, err := h.try(n)
	h.check(err)
	return first
}

// goAway restarts the agent cut off, saves a backlog and kills it. No watermark may pass the result.
func (h *host) goAway(events int) event.Time {
	h.Helper()
	h.end(syscall.SIGTERM)
	first := h.up(h.nowhere).save(events)
	h.end(syscall.SIGKILL)
	return first
}

// load appends to each host until the result is called, whether or not its agent is up.
func (l *lab) load(hosts ...*host) (stop func()) {
	ctx, cancel := context.WithCancel(l.ctx)
	var writers sync.WaitGroup
	for _, h := range hosts {
		writers.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
				_, _ = h.try(10) // only what is confirmed must land
			}
		})
	}
	stop = func() { cancel(); writers.Wait() }
	l.Cleanup(stop)
	return stop
}

// follow checks the stream from its start until the test ends or the history is reset.
func (l *lab) follow() {
	ctx, cancel := context.WithCancel(l.ctx)
	var following sync.WaitGroup
	following.Go(func() {
		stream := l.client.Stream(ctx, reader.StreamOptions{Follow: true})
		defer stream.Close()
		if err := stream.Each(ctx, l.history.take); ctx.Err() == nil && !errors.Is(err, io.EOF) {
			l.Error(err)
		}
	})
	l.history.unfollow = func() { cancel(); following.Wait() }
	l.Cleanup(l.history.unfollow)
}

func (l *lab) waitPast(t event.Time) {
	l.Helper()
	l.eventually("the watermark pass "+t.String(), func() bool { return l.history.watermark() > t || l.Failed() })
}

// finish stops the load, and checks that the watermark is free and all has landed.
func (l *lab) finish() {
	l.Helper()
	l.unload()
	l.waitPast(event.TimeOf(time.Now()))
	l.waitPast(l.history.latest())
	l.check(l.history.complete())
}
