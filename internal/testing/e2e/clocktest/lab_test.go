// Package clocktest runs replicas and hosts as real processes whose clocks are wrong, and judges
// what lands by the true time. No process sets the machine's clock: each reads its error from a file.
package clocktest

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/producer"
	"github.com/larchpoint/plimsoll/internal/cli"
	"github.com/larchpoint/plimsoll/internal/store"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
	"github.com/larchpoint/plimsoll/internal/sys/link"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
	"github.com/larchpoint/plimsoll/reader"
)

// roleVariable makes the test binary a replica or a host.
const roleVariable = "CLOCKTEST_ROLE"

func TestMain(m *testing.M) {
	role := os.Getenv(roleVariable)
	if role == "" {
		os.Exit(m.Run())
	}
	dir, network := os.Args[1], testkit.Must(link.New(link.Options{}))
	faulty, log := faults{dir + ".faults"}, slog.New(slog.NewTextHandler(os.Stderr, nil))
	if role == "replica" {
		panic(store.Run(context.Background(), store.Config{Dir: dir, Listen: os.Args[2], Net: network, Clock: faulty, Log: log}))
	}
	p := testkit.Must(producer.Open(producer.Config{
		Host: filepath.Base(dir), Dir: dir, Cell: "test", Replicas: strings.Split(os.Args[2], ","), Net: network, Clock: faulty, FS: slowDisk{faults: faulty}, Log: log,
	}))
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		ctx := context.Background()
		_ = p.WaitEnrolled(ctx) // the append tells of a failure
		testkit.Must(p.Append(ctx, []event.Event{{Type: event.Renew, Tenant: "t", Sandbox: lines.Text()}}))
		fmt.Println("saved")
	}
}

// flaws is what is wrong with one machine.
type flaws struct {
	Wall  time.Duration // added to the wall clock
	Lost  time.Duration // left out by the boot-time clock
	Boots int
	Sync  time.Duration // added to each sync
}

// faults is a machine's clock, with its flaws in a file.
type faults struct{ path string }

func (f faults) read() (e flaws) {
	_ = json.Unmarshal(testkit.Must(os.ReadFile(f.path)), &e) // the test wrote it whole
	return e
}

func (f faults) Now() clock.Now {
	e, now := f.read(), clock.System{}.Now()
	return clock.Now{Wall: now.Wall.Add(e.Wall), Boot: now.Boot + 24*time.Hour - e.Lost}
}

func (f faults) BootID() string { return fmt.Sprint(f.read().Boots) }

type slowDisk struct {
	disk.OS
	faults
}

type slowFile struct {
	disk.File
	faults
}

func (d slowDisk) Open(path string) (disk.File, error)   { return d.slow(d.OS.Open(path)) }
func (d slowDisk) Create(path string) (disk.File, error) { return d.slow(d.OS.Create(path)) }

func (d slowDisk) slow(f disk.File, err error) (disk.File, error) {
	if err != nil {
		return nil, err
	}
	return slowFile{f, d.faults}, nil
}

func (f slowFile) Sync() error {
	time.Sleep(f.read().Sync)
	return f.File.Sync()
}

// lab is a cell of three replicas, with windows of a second.
type lab struct {
	*testing.T
	ctx      context.Context
	dir      string
	addrs    []string
	store    string
	nowhere  string
	replicas []*machine
	client   *reader.Client
	happened map[string][2]event.Time // the true times before and after each append
}

type machine struct {
	*lab
	flaws
	role, dir, addr string
	cmd             *exec.Cmd
	in              io.Writer
	out             *bufio.Scanner
	log             bytes.Buffer
}

func now() event.Time { return event.TimeOf(time.Now()) }

func newLab(t *testing.T) *lab {
	testkit.Slow(t)
	t.Parallel()
	l := &lab{T: t, ctx: t.Context(), dir: t.TempDir(), happened: map[string][2]event.Time{}}
	ip := testkit.OwnIP()
	for i := range 3 {
		l.addrs = append(l.addrs, testkit.FreeAddr(ip))
		l.replicas = append(l.replicas, l.newMachine("replica", fmt.Sprint("r", i)).start(l.addrs[i]))
	}
	l.store, l.nowhere = strings.Join(l.addrs, ","), testkit.FreeAddr(ip)
	l.run("cell", "init", "--name", "test", "--window", "1s")
	l.client = testkit.Must(reader.Open(reader.Options{Replicas: l.addrs}))
	t.Cleanup(func() { l.client.Close() })
	return l
}

func (l *lab) run(args ...string) string {
	l.Helper()
	var out bytes.Buffer
	if cli.Main(l.ctx, append(args, "--store", l.store), nil, &out, &out) != 0 {
		l.Fatalf("%v: %s", args, &out)
	}
	return out.String()
}

func (l *lab) newMachine(role, name string) *machine {
	m := &machine{lab: l, role: role, dir: filepath.Join(l.dir, name)}
	l.Cleanup(func() {
		if m.kill(); l.Failed() {
			l.Logf("%s:\n%s", name, m.log.Bytes()[max(m.log.Len()-1500, 0):])
		}
	})
	return m
}

// newHost returns once the host has borne out the replicas' clocks.
func (l *lab) newHost(name string) *machine {
	h := l.newMachine("host", name).start(l.store)
	h.save(name + " first")
	l.waitPast(now())
	return h
}

func (m *machine) apply() {
	testkit.Check(m, os.WriteFile(m.dir+".tmp", testkit.Must(json.Marshal(m.flaws)), 0o600))
	testkit.Check(m, os.Rename(m.dir+".tmp", m.dir+".faults"))
}

func (m *machine) start(addr string) *machine {
	m.apply()
	m.addr, m.cmd = addr, exec.CommandContext(m.ctx, testkit.Must(os.Executable()), m.dir, addr)
	m.cmd.Env, m.cmd.Stderr = append(os.Environ(), roleVariable+"="+m.role, "GOMAXPROCS=2"), &m.log
	m.cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	m.in, m.out = testkit.Must(m.cmd.StdinPipe()), bufio.NewScanner(testkit.Must(m.cmd.StdoutPipe()))
	testkit.Check(m, m.cmd.Start())
	return m
}

func (m *machine) kill() {
	_ = m.cmd.Process.Kill() // it may have ended
	_ = m.cmd.Wait()         // the signal is the cause
}

func (m *machine) restart(addr string) {
	m.kill()
	m.start(addr)
}

func (m *machine) reboot(addr string, wall time.Duration) {
	m.kill()
	m.Boots, m.Wall = m.Boots+1, wall
	m.start(addr)
}

func setClocks(wall time.Duration, machines ...*machine) {
	for _, m := range machines {
		m.Wall = wall
		m.apply()
	}
}

// freeze stops machines for d, which their boot-time clocks leave out. Their wall clocks are right afterwards.
func freeze(d time.Duration, machines ...*machine) {
	for _, m := range machines {
		testkit.Check(m, m.cmd.Process.Signal(syscall.SIGSTOP))
	}
	time.Sleep(d)
	for _, m := range machines {
		m.Lost += d
		m.apply()
	}
	for _, m := range machines {
		testkit.Check(m, m.cmd.Process.Signal(syscall.SIGCONT))
	}
}

func (m *machine) save(name string) {
	m.Helper()
	before := now()
	if _, err := fmt.Fprintln(m.in, name); err != nil || !m.out.Scan() {
		m.Fatalf("%s was not saved: %v", name, err)
	}
	m.happened[name] = [2]event.Time{before, now()}
}

// eventually polls the watermark, and fails at once if it is ever ahead of the true time.
func (l *lab) eventually(what string, holds func(cell.Watermark) bool) {
	l.Helper()
	ctx, cancel := context.WithTimeout(l.ctx, 45*time.Second)
	defer cancel()
	for ; ; time.Sleep(20 * time.Millisecond) {
		w, err := l.client.Watermark(ctx)
		switch {
		case w.Watermark > now().Add(2*time.Second):
			l.Fatalf("windows have closed %v early", w.Watermark.Sub(now()))
		case err == nil && holds(w):
			return
		case ctx.Err() != nil:
			l.Fatalf("never saw %s: %+v, %v", what, w, err)
		}
	}
}

func (l *lab) waitPast(t event.Time) {
	l.Helper()
	l.eventually("the watermark pass "+t.String(), func(w cell.Watermark) bool { return w.Watermark > t })
}

func (l *lab) watchFor(d time.Duration) {
	l.Helper()
	end := now().Add(d)
	l.eventually("time pass", func(cell.Watermark) bool { return now() > end })
}

// landed waits for all that has been saved, and returns it by name.
func (l *lab) landed() map[string]event.Event {
	l.Helper()
	l.waitPast(now())
	events := map[string]event.Event{}
	stream := l.client.Stream(l.ctx, reader.StreamOptions{})
	defer stream.Close()
	err := stream.Each(l.ctx, func(page *reader.Page) error {
		for _, b := range page.Batches {
			for _, e := range b.All() {
				first := []event.Label{{Name: event.FirstTimeLabel, Text: e.FirstTime().String()}}
				events[strings.Clone(e.Sandbox)] = event.Event{Time: e.Time, ReportedTime: e.ReportedTime, ClockFault: e.ClockFault, Guessed: e.Guessed, Labels: first}
			}
		}
		return nil
	})
	if len(events) != len(l.happened) {
		l.Fatalf("%d of %d events have landed: %v", len(events), len(l.happened), err)
	}
	return events
}

// billedAt is where the billing rules place an event.
func billedAt(e event.Event) event.Time {
	if e.Moved() && !e.ClockFault {
		return min(e.Time, e.ReportedTime)
	}
	return e.Time
}

// wantTrueTimes checks that every event is billed when it happened.
func (l *lab) wantTrueTimes(slack time.Duration) map[string]event.Event {
	l.Helper()
	events := l.landed()
	for name, e := range events {
		if at, span := billedAt(e), l.happened[name]; at < span[0].Add(-slack) || at > span[1].Add(slack) {
			l.Errorf("%s is billed %v from when it happened: %+v", name, at.Sub(span[0]), e)
		}
	}
	return events
}

// metric is the highest value that a replica gives.
func (l *lab) metric(name string) (highest float64) {
	for _, addr := range l.addrs {
		request := testkit.Must(http.NewRequestWithContext(l.ctx, http.MethodGet, "http://"+addr+"/metrics", nil))
		reply, err := http.DefaultClient.Do(request)
		testkit.Check(l, err)
		for lines := bufio.NewScanner(reply.Body); lines.Scan(); {
			if value, found := strings.CutPrefix(lines.Text(), name+" "); found {
				highest = max(highest, testkit.Must(strconv.ParseFloat(value, 64)))
			}
		}
		testkit.Check(l, reply.Body.Close())
	}
	return highest
}
