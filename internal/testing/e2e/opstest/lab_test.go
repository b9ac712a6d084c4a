// Package opstest checks what keeps a cell closing with no person, and what tells one when it
// cannot: the rescuer, logs, certificates, metrics and the status page. Every service is a real process.
package opstest

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/host"
	"github.com/larchpoint/plimsoll/internal/agent"
	"github.com/larchpoint/plimsoll/internal/sys/link"
	"github.com/larchpoint/plimsoll/internal/sys/roster"
	"github.com/larchpoint/plimsoll/internal/testing/e2e/uptest"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
	"github.com/larchpoint/plimsoll/reader"
)

// lab is a cell named "test", with windows of a second.
type lab struct {
	*testing.T
	ctx      context.Context
	dir, ip  string
	addrs    []string
	name     string // the cell's
	store    string // the name and the addresses, as a flag
	replicas []*process
	client   *reader.Client
	caDir    string // empty without TLS
}

type labOptions struct {
	replicas   int
	name       string
	tls        bool
	storeFlags []string
	window     string // a second by default
}

func newLab(t *testing.T) *lab {
	t.Parallel()
	return startLab(t, labOptions{replicas: 1, name: "test"})
}

func startLab(t *testing.T, o labOptions) *lab {
	testkit.Slow(t)
	ctx, cancel := context.WithTimeout(context.Background(), 4*time.Minute)
	// A socket's path must be short, which that of t.TempDir is not.
	l := &lab{T: t, ctx: ctx, dir: testkit.Must(os.MkdirTemp("", "opstest")), name: o.name, ip: testkit.OwnIP()}
	t.Cleanup(func() { cancel(); _ = os.RemoveAll(l.dir) })
	var operator string
	var asOperator []string
	if o.tls {
		l.caDir = l.path("ca")
		l.run("certs", "ca", "--ca-dir", l.caDir)
		o.storeFlags = append(o.storeFlags, "--tls-dir", l.issue("replica", l.ip))
		operator = l.issue("operator", "operator")
		asOperator = []string{"--tls-dir", operator}
	}
	for i := range o.replicas {
		l.addrs = append(l.addrs, l.freeAddr())
		l.replicas = append(l.replicas, l.startReplica(i, o.storeFlags...))
	}
	l.store = roster.Target{Name: o.name, Addrs: l.addrs}.String()
	l.run(append([]string{"cell", "init", "--store", l.store, "--window", cmp.Or(o.window, "1s")}, asOperator...)...)
	l.client = testkit.Must(reader.Open(reader.Options{Replicas: l.addrs, TLSDir: operator}))
	t.Cleanup(func() { l.client.Close() })
	return l
}

func (l *lab) path(name string) string { return filepath.Join(l.dir, name) }
func (l *lab) freeAddr() string        { return testkit.FreeAddr(l.ip) }

func (l *lab) startReplica(i int, flags ...string) *process {
	dir := l.path(fmt.Sprint("replica", i))
	return l.start(append([]string{"store", "--dir", dir, "--listen", l.addrs[i], "--witness-dir", dir + ".witness"}, flags...)...)
}

// issue makes or renews a certificate, and returns its directory.
func (l *lab) issue(role, name string, flags ...string) string {
	dir := l.path("tls-" + role + "-" + name)
	if role == "replica" {
		flags = append(flags, "--cell", l.name)
	}
	l.run(append([]string{"certs", "issue", role, name, "--ca-dir", l.caDir, "--out", dir}, flags...)...)
	return dir
}

type process struct {
	cmd  *exec.Cmd
	log  string // the file with its output
	wait func() error
}

func (l *lab) start(args ...string) *process {
	log := testkit.Must(os.CreateTemp(l.dir, "log"))
	defer log.Close()
	p := l.startWith(log, args...)
	p.log = log.Name()
	return p
}

func (l *lab) startWith(output *os.File, args ...string) *process {
	p := &process{cmd: uptest.Command(l.ctx, testkit.Binary(l), args...)}
	p.cmd.Env = append(p.cmd.Env, "GOMAXPROCS=2")
	p.cmd.Stdout, p.cmd.Stderr, p.cmd.SysProcAttr = output, output, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	testkit.Check(l, p.cmd.Start())
	p.wait = sync.OnceValue(p.cmd.Wait)
	l.Cleanup(func() {
		_ = p.end(syscall.SIGKILL)
		if text := p.output(); l.Failed() && text != "" {
			l.Logf("%v:\n%s", args, text[max(len(text)-1500, 0):])
		}
	})
	return p
}

func (p *process) output() string { return readFile(p.log) }

func readFile(path string) string {
	text, _ := os.ReadFile(path) // one that is missing is empty
	return string(text)
}

func (p *process) signal(s syscall.Signal) { _ = p.cmd.Process.Signal(s) } // it may have ended

func (p *process) end(s syscall.Signal) error {
	p.signal(s)
	return p.wait()
}

func (l *lab) run(args ...string) string {
	l.Helper()
	p := l.start(args...)
	testkit.Check(l, p.wait())
	return testkit.WithoutNotes(p.output())
}

// refused runs a command that must fail with the given words.
func (l *lab) refused(words string, args ...string) {
	l.Helper()
	if p := l.start(args...); p.wait() == nil || !strings.Contains(p.output(), words) {
		l.Errorf("%v did not fail with %q: %s", args, words, p.output())
	}
}

// await waits until what text returns has the words.
func (l *lab) await(words string, text func() string) {
	l.Helper()
	testkit.Retry(l, func() error {
		if got := text(); !strings.Contains(got, words) {
			return fmt.Errorf("never saw %q in: %.3000s", words, got)
		}
		return nil
	})
}

// get returns the status and body of a reply, or nothing.
func get(addr, path string) string {
	resp, err := (&http.Client{Timeout: 5 * time.Second}).Get("http://" + addr + path)
	if err != nil {
		return ""
	}
	defer resp.Body.Close()
	body, _ := io.ReadAll(resp.Body) // a part shows in the failure
	return resp.Status + "\n" + string(body)
}

// awaitMetric waits until a series is at least a value.
func (l *lab) awaitMetric(addr, series string, least float64) {
	l.Helper()
	testkit.Retry(l, func() error {
		_, rest, found := strings.Cut(get(addr, "/metrics"), "\n"+series+" ")
		text, _, _ := strings.Cut(rest, "\n")
		if value, err := strconv.ParseFloat(text, 64); !found || err != nil || value < least {
			return fmt.Errorf("%s is %q, and never reached %v", series, text, least)
		}
		return nil
	})
}

// state is a host's epochs, such as "retired 5, live 0", each with what it has landed.
func (l *lab) state(name string) string {
	hosts, _ := l.client.Hosts(l.ctx) // an error shows as no epochs
	var states []string
	for _, h := range hosts {
		if h.Host == name {
			states = append(states, fmt.Sprint(h.State, " ", h.LandedSeq))
		}
	}
	return strings.Join(states, ", ")
}

func (l *lab) awaitState(name, want string) {
	l.Helper()
	l.await("<"+want+">", func() string { return "<" + l.state(name) + ">" })
}

// awaitSealed waits until the window that holds the present is sealed, and returns its manifest.
func (l *lab) awaitSealed() (m cell.Manifest) {
	l.Helper()
	start := event.TimeOf(time.Now()).Window(time.Second)
	testkit.Retry(l, func() (err error) {
		if m, err = l.client.Window(l.ctx, start); err == nil && !m.Sealed {
			err = errors.New("the present window is not sealed")
		}
		return err
	})
	return m
}

// machine is a host that runs an agent.
type machine struct {
	*process
	lab       *lab
	name, dir string
	agent     *agent.Client
}

func (l *lab) machine(name string) *machine {
	dir := l.path(name)
	return &machine{lab: l, name: name, dir: dir, agent: agent.NewClient(testkit.Must(link.New(link.Options{})), filepath.Join(dir, agent.SocketName))}
}

func (m *machine) args(store string, flags ...string) []string {
	return append([]string{"agent", "--host", m.name, "--dir", m.dir, "--store", store}, flags...)
}

// boot starts the agent, and returns once it has saved an event.
func (m *machine) boot(store string, flags ...string) *machine {
	m.lab.Helper()
	m.process = m.lab.start(m.args(store, flags...)...)
	m.save("reap")
	return m
}

func (m *machine) try(kind string) error {
	_, err := m.agent.Append(m.lab.ctx, fmt.Appendf(nil, `{"type":%q,"tenant":"acme","sandbox":"sb-%s"}`, kind, m.name), 0)
	return err
}

func (m *machine) save(kind string) {
	m.lab.Helper()
	testkit.Retry(m.lab, func() error { return m.try(kind) })
}

// deadMachine has saved two events, of which the second has not landed.
func (l *lab) deadMachine(name string, flags ...string) *machine {
	l.Helper()
	m := l.machine(name).boot(l.store, flags...)
	l.awaitState(name, "live 1")
	l.replicas[0].signal(syscall.SIGSTOP) // the agent remembers where its cell is
	_ = m.end(syscall.SIGKILL)
	m.boot(l.store, flags...)
	_ = m.end(syscall.SIGKILL)
	l.replicas[0].signal(syscall.SIGCONT)
	return m
}

// embed enrols hosts in this process.
func (l *lab) embed(prefix string, n int) []*host.Journal {
	journals := make([]*host.Journal, n)
	var opening sync.WaitGroup
	for i := range journals {
		opening.Go(func() {
			name := fmt.Sprintf("%s-%03d", prefix, i)
			journals[i] = testkit.Must(host.Open(host.Options{Host: name, Dir: l.path(name), AllowVolatile: true, Cell: l.name, Replicas: l.addrs}))
			testkit.OK(journals[i].WaitEnrolled(l.ctx))
		})
	}
	opening.Wait()
	l.Cleanup(func() { closeAll(journals) })
	return journals
}

func closeAll(journals []*host.Journal) {
	var closing sync.WaitGroup
	for _, j := range journals {
		closing.Go(func() { testkit.OK(j.Close()) })
	}
	closing.Wait()
}
