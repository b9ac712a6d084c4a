// Package delivertest checks `plimsoll deliver` with real processes: a cell, the biller, its database and each kind of receiver.
package delivertest

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/larchpoint/plimsoll/host"
	"github.com/larchpoint/plimsoll/internal/testing/e2e/uptest"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// TestMain also runs a receiver as a process of its own, when the test binary is given: serve NAME ADDR DIR.
func TestMain(m *testing.M) {
	flag.Parse()
	if flag.Arg(0) == "serve" {
		testkit.OK(receivers[flag.Arg(1)].serve(site{addr: flag.Arg(2), dir: flag.Arg(3)}))
		return
	}
	m.Run()
}

// lab is one test's processes and files.
type lab struct {
	*testing.T
	binary  string // the plimsoll command
	dir, ip string
	store   string // the cell's one replica, once startCell has run
	db      string // a SQLite file, unless the test changes it
}

func newLab(t *testing.T) *lab {
	testkit.Slow(t)
	l := &lab{T: t, binary: testkit.Binary(t), dir: t.TempDir(), ip: testkit.OwnIP()}
	l.db = l.path("bills.db")
	return l
}

func (l *lab) path(name string) string { return filepath.Join(l.dir, name) }

// startCell starts a cell with windows of a second.
func (l *lab) startCell() {
	l.store = testkit.FreeAddr(l.ip)
	l.start(l.binary, "store", "--dir", l.path("replica"), "--listen", l.store, "--witness-dir", l.path("witness"))
	l.run("cell", "init", "--store", l.store, "--name", "test", "--window", "1s")
}

func (l *lab) startBiller(flags ...string) *process {
	return l.start(l.binary, append([]string{"tally", "--store", "test=" + l.store, "--db", l.db}, flags...)...)
}

// openHost enrols a host in this process. The caller closes it.
func (l *lab) openHost(name string, grants bool) *host.Journal {
	journal := testkit.Must(host.Open(host.Options{Host: name, Dir: l.path(name), AllowVolatile: true, Cell: "test", Replicas: []string{l.store}, Grants: grants}))
	testkit.OK(journal.WaitEnrolled(testkit.Context(l)))
	return journal
}

// process is a program that can be killed and started again. All its runs write to one log.
type process struct {
	lab  *lab
	args []string
	log  *os.File
	cmd  *exec.Cmd
	wait func() error

	killSignal os.Signal
}

func (l *lab) start(program string, args ...string) *process {
	p := &process{lab: l, killSignal: os.Kill, args: append([]string{program}, args...), log: testkit.Must(os.CreateTemp(l.dir, "log"))}
	p.start()
	l.Cleanup(func() {
		p.kill()
		if text := p.output(); l.Failed() {
			l.Logf("%v:\n%s", args, text[max(len(text)-2500, 0):])
		}
		p.log.Close()
	})
	return p
}

func command(ctx context.Context, program string, args ...string) *exec.Cmd {
	cmd := uptest.Command(ctx, program, args...)
	cmd.Env = append(cmd.Env, "PLIMSOLL_ALLOW_VOLATILE=true") // these tests cut no power
	return cmd
}

func (p *process) start() {
	p.cmd = command(p.lab.Context(), p.args[0], p.args[1:]...)
	p.cmd.Stdout, p.cmd.Stderr = p.log, p.log
	p.cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	testkit.Check(p.lab, p.cmd.Start())
	p.wait = sync.OnceValue(p.cmd.Wait)
}

func (p *process) kill() {
	_ = p.cmd.Process.Signal(p.killSignal) // it may have ended
	_ = p.wait()
}

func (p *process) output() string { return string(testkit.Must(os.ReadFile(p.log.Name()))) }

// try runs a plimsoll command, and returns its standard output. An error has its standard error.
func (l *lab) try(args ...string) (string, error) {
	var errs bytes.Buffer
	cmd := command(testkit.Context(l), l.binary, args...)
	cmd.Stderr = &errs
	out, err := cmd.Output()
	if err != nil {
		err = fmt.Errorf("%w: %s", err, &errs)
	}
	return string(out), err
}

func (l *lab) run(args ...string) string {
	l.Helper()
	out, err := l.try(args...)
	testkit.Check(l, err)
	return out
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

// get returns the body of a reply, or nothing.
func get(addr, path string) string {
	reply, err := http.Get("http://" + addr + path)
	if err != nil {
		return ""
	}
	defer reply.Body.Close()
	body, _ := io.ReadAll(reply.Body) // a part shows in the failure
	return string(body)
}
