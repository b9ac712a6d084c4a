package cli

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
	"github.com/larchpoint/plimsoll/internal/sys/link"
	"github.com/larchpoint/plimsoll/internal/sys/proc"
)

type upCmd struct {
	Dir    string        `default:"plimsoll-data" help:"Where the data and logs go. Running again with it resumes." placeholder:"D"`
	Port   int           `default:"7400" help:"The agent's port. The replicas take the next three."`
	Window time.Duration `default:"10s" help:"The length of a billing window, for a new cell."`
	volatileFlags
}

const upStartLimit = 30 * time.Second

const upGuide = `Plimsoll is up, with its data and logs in %[1]s. Press Ctrl-C to stop.

Save an event:
  curl %[2]s/v1/events -d '{"type":"claim","tenant":"acme","sandbox":"sb-1","values":{"vcpu_milli":2000,"memory_mib":4096}}'
Give it a moment to land, read it, and see how far the cell is complete:
  sleep 1; curl '%[3]s/v1/events?level=4'
  curl %[3]s/v1/watermark
See the bill once its window has closed:
  %[4]s bills --db %[5]s
These ports have no TLS, so they are only for a trial. Tell other commands that you accept that:
  export %[6]s=true; %[4]s status --store %[7]s
The status page is at http://%[3]s/
`

func (cmd *upCmd) checkFlags() error {
	if cmd.Port < 1 || cmd.Port > math.MaxUint16-3 {
		return usagef("--port must be from 1 to %d", math.MaxUint16-3)
	}
	return checkCell("local", cmd.Window, 3)
}

func (cmd *upCmd) checkConfig() error { return cmd.checkDurable(cmd.Dir) }

func (cmd *upCmd) Run(ctx context.Context, c *console) error {
	if err := cmd.checkConfig(); err != nil {
		return err
	}
	self, err := os.Executable()
	if err != nil {
		return err
	}
	addr := func(n int) string { return fmt.Sprint("127.0.0.1:", cmd.Port+n) }
	for n := range 4 { // or another cell's processes would pass for ours
		l, err := net.Listen("tcp", addr(n))
		if err != nil {
			return fmt.Errorf("%w; choose four free ports with --port", err)
		}
		l.Close()
	}
	if err := os.MkdirAll(cmd.Dir, 0o700); err != nil {
		return err
	}
	store, db := "local="+strings.Join([]string{addr(1), addr(2), addr(3)}, ","), filepath.Join(cmd.Dir, "bills.db")
	group := &processes{self: self, dir: cmd.Dir}
	running, stop := context.WithCancelCause(ctx)
	group.fail = stop
	defer group.stop()
	volatile := fmt.Sprint("--allow-volatile=", cmd.AllowVolatile)
	for n := 1; n <= 3; n++ {
		name := fmt.Sprint("replica", n)
		group.start(name, "store", "--dir", filepath.Join(cmd.Dir, name), "--listen", addr(n), volatile)
	}
	starting, cancel := context.WithTimeoutCause(running, upStartLimit, fmt.Errorf("not ready after %v: see the logs in %s", upStartLimit, cmd.Dir))
	defer cancel()
	err = awaitOK(starting, "/healthz", addr(1), addr(2), addr(3))
	if err == nil {
		err = group.run(starting, "init", "cell", "init", "--store", store, "--window", cmd.Window.String())
	}
	if err == nil {
		agent := []string{"agent", "--host", "local", "--dir", filepath.Join(cmd.Dir, "agent"), "--store", store, "--listen", addr(0), volatile}
		if disk.Fleeting([]string{disk.LastingDir()}) { // in a container, only this directory may last
			agent = append(agent, "--witness-dir", filepath.Join(cmd.Dir, "agent-witness"))
		}
		group.start("agent", agent...)
		group.start("tally", "tally", "--store", store, "--db", db, "--new-db", volatile)
		err = awaitOK(starting, "/readyz", addr(0))
	}
	if err == nil {
		fmt.Fprintf(c.Out, upGuide, cmd.Dir, addr(0), addr(1), shellWord(os.Args[0]), shellWord(db), link.LoopbackVariable, store)
		<-running.Done()
		err = context.Cause(running)
	}
	if ctx.Err() != nil {
		return nil
	}
	return err
}

// shellWord quotes s, if a shell would not take it as it is.
func shellWord(s string) string {
	if !strings.ContainsAny(s, " \t\n'\"\\$`&|;<>()*?[]{}#~!") {
		return s
	}
	return "'" + strings.ReplaceAll(s, "'", `'\''`) + "'"
}

// awaitOK returns once each address has answered a GET of the path.
func awaitOK(ctx context.Context, path string, addrs ...string) error {
	network, err := link.New(link.Options{Insecure: true})
	if err != nil {
		return err
	}
	for _, addr := range addrs {
		for network.Call(ctx, addr, http.MethodGet, path, nil, nil) != nil {
			if !clock.Sleep(ctx, 20*time.Millisecond) {
				return context.Cause(ctx)
			}
		}
	}
	return nil
}

// processes runs this program's own commands, each with a log file.
type processes struct {
	self, dir string
	fail      func(error) // told when one exits with an error of its own
	stops     []func()
}

// run returns when the command has exited. The end of ctx asks it to.
func (p *processes) run(ctx context.Context, name string, args ...string) error {
	path := filepath.Join(p.dir, name+".log")
	log, err := os.Create(path)
	if err != nil {
		return err
	}
	defer log.Close()
	child := proc.Command(ctx, p.self, args...)
	child.Env = append(child.Env, link.LoopbackVariable+"=true")
	child.Stdout, child.Stderr = log, log
	child.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGTERM}
	child.Cancel, child.WaitDelay = func() error { return child.Process.Signal(syscall.SIGTERM) }, 10*time.Second
	if err = child.Run(); err == nil || ctx.Err() != nil {
		return context.Cause(ctx)
	}
	text, _ := os.ReadFile(path) // the exit status stands without it
	lines := strings.Split(strings.TrimSpace(string(text)), "\n")
	return fmt.Errorf("%s stopped (%w): %s", name, err, lines[len(lines)-1])
}

// start runs a command until stop. One that is killed stays down, so that faults can be tried.
func (p *processes) start(name string, args ...string) {
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan struct{})
	p.stops = append(p.stops, func() { cancel(); <-done })
	go func() {
		defer close(done)
		err := p.run(ctx, name, args...)
		if exit, ok := errors.AsType[*exec.ExitError](err); err != nil && ctx.Err() == nil && (!ok || exit.Exited()) {
			p.fail(err)
		}
	}()
}

// stop ends the commands, the newest first.
func (p *processes) stop() {
	for _, stop := range slices.Backward(p.stops) {
		stop()
	}
}
