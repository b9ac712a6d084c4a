package sim

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/larchpoint/plimsoll/internal/sys/proc"
	"github.com/larchpoint/plimsoll/internal/testing/sim/actor"
	"github.com/larchpoint/plimsoll/internal/testing/sim/fault"
	"github.com/larchpoint/plimsoll/internal/testing/sim/report"
	"github.com/larchpoint/plimsoll/internal/testing/sim/workload"
)

// ActorCommand is the hidden subcommand that runs actor.Main.
const ActorCommand = "sim-actor"

const (
	stopTimeout = 10 * time.Second
	// A process that dies is shown with this much of the end of its log.
	logTailBytes = 1500
)

// process is a child process through all its lives.
type process struct {
	run      *run
	name     string
	cell     int              // a replica's
	takeNote func(actor.Note) // a biller's
	sizes    []report.Size    // written by sampleSize alone

	mu      sync.Mutex
	spec    actor.Spec
	faults  []workload.Fault // in force
	life    *life            // nil while it is down
	cpu     time.Duration    // of the lives that have ended, less what was used before live load
	maxRSS  int64
	metered *metered

	notesMu   sync.Mutex
	ready     bool
	prepared  float64             // the share of its preparation that is done
	loads     map[int]*actor.Load // the last of each life
	farewells map[string]uint64   // by host, the events of its actor.Farewell notes
}

type life struct {
	cmd    *exec.Cmd
	orders io.WriteCloser
	exited chan struct{}
}

func (r *run) newProcess(name string, spec actor.Spec) *process {
	spec.Workload, spec.Cells, spec.SafeDir = r.Workload, r.layout.voters, filepath.Join(r.Dir, "kept", name)
	spec.Process, spec.Credentials = name, r.credentials
	p := &process{run: r, name: name, spec: spec, loads: map[int]*actor.Load{}, farewells: map[string]uint64{}}
	r.processes = append(r.processes, p)
	return p
}

func (p *process) logPath() string { return filepath.Join(p.run.Dir, "logs", p.name+".log") }

func (p *process) under(actions ...workload.Action) bool {
	return slices.ContainsFunc(p.faults, func(f workload.Fault) bool { return slices.Contains(actions, f.Do) })
}

// change edits the faults in force, if edit is not nil, and brings the process into line with
// them and with the run's timeline. Faults that overlap thus compose.
func (p *process) change(edit func([]workload.Fault) []workload.Fault) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if edit != nil {
		p.faults = edit(p.faults)
	}
	if p.under(workload.Reboot) && p.life != nil {
		p.spec.Reboots++
	}
	if p.under(workload.Kill, workload.Reboot, workload.Wipe, workload.Rollback, workload.Adopt, workload.Lose, workload.Join) {
		p.end(0)
		return nil
	}
	if p.under(workload.Destroy) {
		return p.halt() // for good; the kernel would tell the peers of a process that was killed
	}
	if p.spec.Role == actor.Biller && p.spec.Order.Full && !p.under(workload.DiskFull) {
		p.end(0) // it may be on its way out for want of room, so start it as a supervisor would
	}
	p.spec.Order = actor.Order{Timeline: *p.run.timeline.Load(), Freezes: p.spec.Order.Freezes, Cut: p.under(workload.Cut), Full: p.under(workload.DiskFull)}
	for _, f := range p.faults {
		switch f.Do {
		case workload.Slow:
			p.spec.Order.Delay += f.By
		case workload.SlowDisk:
			p.spec.Order.SyncDelay += f.By
		case workload.ClockStep:
			p.spec.Order.Step += f.By
		}
	}
	if p.life == nil {
		if err := p.start(); err != nil {
			return fmt.Errorf("starting %s: %w", p.name, err)
		}
	}
	// These fail only if the process has died, which watch reports.
	_ = json.NewEncoder(p.life.orders).Encode(p.spec.Order)
	p.freeze(p.under(workload.Pause, workload.Freeze))
	if p.spec.Role == actor.Biller {
		// SQLite opens its own files, so its disk is filled by a limit on their size.
		limit := unix.Rlimit{Cur: unix.RLIM_INFINITY, Max: unix.RLIM_INFINITY}
		if p.spec.Order.Full {
			limit.Cur = 0
		}
		if err := unix.Prlimit(p.life.cmd.Process.Pid, unix.RLIMIT_FSIZE, &limit, nil); err != nil && p.spec.Order.Full {
			return err
		}
	}
	return nil
}

// announceFreeze tells the process when its boot-time clock will stop, and waits until then. If it
// learned that only on waking, the clock would go back.
func (p *process) announceFreeze(ctx context.Context, d time.Duration) error {
	const notice = 200 * time.Millisecond
	err := p.change(func(faults []workload.Fault) []workload.Fault {
		p.spec.Order.Freezes = p.spec.Order.Freezes.Then(fault.Real().Add(notice), max(d-notice, 0))
		return faults
	})
	return errors.Join(err, fault.Sleep(ctx, notice))
}

func (p *process) freeze(frozen bool) {
	signal := syscall.SIGCONT
	if frozen {
		signal = syscall.SIGSTOP
	}
	if p.life != nil {
		_ = p.life.cmd.Process.Signal(signal) // fails only if it has died
	}
}

func (p *process) start() error {
	if err := errors.Join(os.MkdirAll(p.spec.Dir, 0o700), os.MkdirAll(p.spec.SafeDir, 0o700)); err != nil {
		return err
	}
	log, err := os.OpenFile(p.logPath(), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	binary, args := p.run.Binary, []string{ActorCommand}
	if p.isTally() {
		binary = p.run.BillerBinary
		if args, err = p.tallyArgs(); err != nil {
			return err
		}
	}
	cmd := proc.Command(context.Background(), binary, args...)
	cmd.Env = append(cmd.Env, "PLIMSOLL_ALLOW_VOLATILE=true") // a variable, as an earlier release's biller has no such flag
	if p.spec.Role == actor.Hosts && !p.spec.Hosts[0].Backlogged {
		cmd.Env = append(cmd.Env, fmt.Sprint("GOMAXPROCS=", p.cores()))
	}
	// Its own group keeps an interrupt from reaching it before the parent has noticed.
	cmd.Stderr, cmd.SysProcAttr = log, &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	orders, err := cmd.StdinPipe()
	if err != nil {
		return err
	}
	notes, err := cmd.StdoutPipe()
	if err != nil {
		return err
	}
	if err := cmd.Start(); err != nil {
		return err
	}
	p.life = &life{cmd, orders, make(chan struct{})}
	go p.watch(p.life, p.spec.Life, notes)
	err = json.NewEncoder(orders).Encode(p.spec)
	p.spec.Life++
	return err
}

// watch reads a life's notes, and fails the run if it ends unasked.
func (p *process) watch(l *life, number int, notes io.Reader) {
	for decoder := json.NewDecoder(notes); ; {
		var note actor.Note
		if decoder.Decode(&note) != nil {
			break
		}
		p.notesMu.Lock()
		p.prepared = max(p.prepared, note.Prepared)
		if p.ready = p.ready || note.Ready; note.Load != nil {
			p.loads[number] = note.Load
		}
		if f := note.Farewell; f != nil {
			p.farewells[f.Host] += f.Events
		}
		p.notesMu.Unlock()
		if note.Misdated != "" {
			p.run.violations.Addf("P9", "%s", note.Misdated)
		}
		if note.Closed != nil || note.Part != nil || note.Watermark != nil {
			p.takeNote(note)
		}
	}
	_ = l.cmd.Wait() // how it ended is in ProcessState
	close(l.exited)
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.life != l {
		return
	}
	p.life = nil
	if p.spec.Role == actor.Biller && p.under(workload.DiskFull) {
		return // it is started again when there is room
	}
	log, _ := os.ReadFile(p.logPath())
	if panicked := bytes.Index(log, []byte("panic: ")); panicked >= 0 {
		log = log[panicked:min(len(log), panicked+logTailBytes)]
	}
	p.run.abort(fmt.Errorf("%s stopped by itself (%s). Its log has:\n%s", p.name, l.cmd.ProcessState, log[max(0, len(log)-logTailBytes):]))
}

// end asks the process to stop, and kills it after grace. It is called with p.mu held.
func (p *process) end(grace time.Duration) {
	l := p.life
	if l == nil {
		return
	}
	cpu, _, peak := p.usage()
	p.cpu, p.maxRSS = p.cpu+cpu, max(p.maxRSS, peak)
	if grace > 0 {
		p.freeze(false)
		_ = l.orders.Close()
		if p.isTally() {
			_ = l.cmd.Process.Signal(syscall.SIGTERM) // fails if it has stopped
		}
		select {
		case <-l.exited:
		case <-time.After(grace):
		}
	}
	_ = l.cmd.Process.Kill() // fails if it has stopped
	<-l.exited
	p.life = nil
}

func (p *process) stop(grace time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.end(grace)
}

func (p *process) isReady() bool {
	p.notesMu.Lock()
	defer p.notesMu.Unlock()
	return p.ready
}

// isDone reports whether a group of hosts is down for good, or has landed all of its load.
func (p *process) isDone() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.notesMu.Lock()
	defer p.notesMu.Unlock()
	load := p.loads[p.spec.Life-1]
	return p.under(workload.Adopt, workload.Lose, workload.Destroy) || load != nil && load.Done
}

// snapshot copies the disk as it is at one instant.
func (p *process) snapshot(to string, frozen func() error) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	defer p.freeze(p.under(workload.Pause, workload.Freeze, workload.Destroy))
	if err := p.halt(); err != nil {
		return err
	}
	return errors.Join(os.MkdirAll(p.spec.Dir, 0o700), os.CopyFS(to, os.DirFS(p.spec.Dir)), frozen())
}

// halt freezes the process, and returns once it has stopped. It is called with p.mu held.
func (p *process) halt() error {
	if p.life == nil {
		return nil
	}
	p.freeze(true)
	var info unix.Siginfo
	err := unix.Waitid(unix.P_PID, p.life.cmd.Process.Pid, &info, unix.WSTOPPED|unix.WEXITED|unix.WNOWAIT, nil)
	if errors.Is(err, unix.EINTR) {
		return p.halt()
	}
	return err
}
