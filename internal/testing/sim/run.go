// Package sim runs a workload on real processes and checks every promise.
//
// A run has one or more machines. Each works out its own part from the workload and the list of
// machines, starts its processes (package actor), applies the faults that hit them, and writes a
// record. They talk to the cells, and at the end fetch what landed from the cells' checkers.
// Package report merges the records.
package sim

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/producer"
	"github.com/larchpoint/plimsoll/internal/sys/link"
	"github.com/larchpoint/plimsoll/internal/sys/proc"
	"github.com/larchpoint/plimsoll/internal/testing/sim/actor"
	"github.com/larchpoint/plimsoll/internal/testing/sim/check"
	"github.com/larchpoint/plimsoll/internal/testing/sim/fault"
	"github.com/larchpoint/plimsoll/internal/testing/sim/report"
	"github.com/larchpoint/plimsoll/internal/testing/sim/workload"
	"github.com/larchpoint/plimsoll/reader"
)

const (
	hostsPerProcess, lightHostsPerProcess = 200, 5000
	// The jump of the clocks costs an election and every host's connection.
	leastSettle = 3 * time.Second
	// settlePerWindow is enough to close an empty window on a distant database.
	settlePerWindow = 80 * time.Millisecond
	// A phase fails after basePatience, and a second more for each slowestRate events of backlog.
	basePatience = time.Minute
	slowestRate  = 500_000
	pollEvery    = 50 * time.Millisecond
	// operator is the name on the certificate of the simulator itself.
	operator = "simulator"
)

// Config says what to run, and where.
type Config struct {
	Workload *workload.Workload
	Binary   string // the plimsoll command
	Dir      string // empty or missing
	HostDir  string // likewise; under Dir if it is not given

	// TLS gives every process and host a certificate of its own. They come from the CA in CADir,
	// which several machines must share, or else from a new one.
	TLS   bool
	CADir string

	// For a run on several machines: their names, this one's place among them, when live load
	// starts, and the first of the replicas' ports. With no Start, it starts once all are ready.
	Machines []string
	Index    int
	Start    event.Time
	Port     int
	// Resume joins a run in progress with whatever Dir holds, as after a power cut or on a
	// replacement. Only a machine that has nothing but replicas can.
	Resume bool

	// BillerBinary, if set, is a plimsoll command of any release, whose `tally` is the biller.
	BillerBinary string
	// Postgres gives each biller a PostgreSQL server. DBDelay is added to each round trip to it,
	// and a connection is dropped DBDrop before the end of the first live window, if that is set.
	Postgres        bool
	DBDelay, DBDrop time.Duration

	// Narrate is told what happens, one call at a time. Windows are told too if NarrateWindows.
	Narrate        func(at time.Duration, text string)
	NarrateWindows bool
}

// run is one machine's part of a run.
type run struct {
	Config
	layout      layout
	sample      map[string]bool // see sampled
	credentials actor.Credentials
	net         *link.Net        // as an operator
	clients     []*reader.Client // for each cell
	timeline    atomic.Pointer[fault.Timeline]
	violations  check.Violations
	abort       context.CancelCauseFunc
	background  sync.WaitGroup

	processes []*process
	replicas  []*process
	groups    []*process // of hosts
	billers   []*bills
	standby   *standby // nil unless this machine has another's standby
	observers []*observer
	audits    []*audit
	counters  []report.Counters // written by sampleMachine alone

	// On machine 0 of a run that is given no start: which machines are ready, and whether the start is set.
	ready   []atomic.Bool
	started chan struct{}

	mu         sync.Mutex // also orders calls of Narrate
	faultsDone []int
	swapped    time.Duration // the longest time from a replica's destruction to its swap
}

// Run carries out this machine's part. Once processes have started, what goes wrong is a
// violation in the record and not an error.
func Run(ctx context.Context, config Config) (*report.Record, error) {
	r := &run{Config: config}
	if err := r.plan(); err != nil {
		return nil, err
	}
	ctx, r.abort = context.WithCancelCause(ctx)
	record := &report.Record{Workload: *r.Workload, Machine: r.Index, Machines: len(r.Machines), HostDir: r.HostDir, TLS: r.TLS}
	began := time.Now()
	err := r.prepare(ctx)
	record.Ready = time.Since(began)
	if err == nil {
		err = r.live(ctx)
	}
	if err == nil {
		err = r.drain(ctx)
	}
	if err != nil {
		record.Aborted = true
		r.violations.Addf(check.Run, "%v", cmp.Or(context.Cause(ctx), err))
	}
	r.abort(nil)
	r.background.Wait()
	for _, p := range r.processes {
		p.stopMeter()
		p.stop(0) // a hand-over among replicas that are all stopping would only take time
	}
	for _, b := range r.billers {
		b.stopPostgres()
	}
	for _, client := range r.clients {
		_ = client.Close() // it only read
	}
	r.net.Client().CloseIdleConnections()
	r.fill(record)
	return record, nil
}

func (r *run) patience() time.Duration {
	b := r.Workload.Backlog
	return basePatience + time.Duration(float64(b.Hosts)*b.RatePerHost*float64(b.Span)/slowestRate)
}

// rereadPatience is how long a reader may take for the whole log, live load included.
func (r *run) rereadPatience() time.Duration {
	w := r.Workload
	return r.patience() + time.Duration(float64(w.Cells)*w.Rate*float64(w.Duration)/slowestRate)
}

// settle is the time from the jump of the clocks to the start of live load. Under the cutoff, the windows of a
// backlog's span would have closed one by one while its hosts were away. They all close after the jump instead.
func (r *run) settle() time.Duration {
	if w := r.Workload; w.AtCutoff() {
		return max(leastSettle, settlePerWindow*time.Duration(int64(w.Backlog.Span/w.Window)))
	}
	return leastSettle
}

// firstTimeline puts a run with a backlog in the past, so far that it cannot reach the backlog's
// start before the hosts have enrolled. A run that is given no start begins when it is ready.
func (r *run) firstTimeline() *fault.Timeline {
	w, t := r.Workload, &fault.Timeline{Origin: r.Start, Start: r.Start}
	if r.Start != event.Unset {
		t.JumpAt = r.Start.Add(-r.settle())
	}
	if w.Backlog.Hosts > 0 {
		from := cmp.Or(r.Start, fault.Real()).Add(-w.Backlog.Span).Window(w.Window)
		t.Origin = from.Add(w.Backlog.Span)
		t.PastShift = from.Sub(cmp.Or(r.Start, fault.Real().Add(r.patience())))
	}
	return t
}

func (r *run) elapsed() time.Duration { return r.timeline.Load().Elapsed() }

func (r *run) narrate(format string, args ...any) {
	r.mu.Lock()
	defer r.mu.Unlock()
	at := -time.Second
	if r.timeline.Load().Start != event.Unset {
		at = r.elapsed()
	}
	if r.Narrate != nil {
		r.Narrate(at, fmt.Sprintf(format, args...))
	}
}

// spawn runs a task until the run ends. Its failure ends the run.
func (r *run) spawn(task func() error) {
	r.background.Go(func() {
		if err := task(); err != nil {
			r.abort(err)
		}
	})
}

// retry calls try until it succeeds or patience runs out.
func retry(ctx context.Context, patience time.Duration, what string, try func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for {
		err := try(ctx)
		if err == nil {
			return nil
		}
		if fault.Sleep(ctx, pollEvery) != nil {
			return fmt.Errorf("gave up after %s on %s: %w", patience.Round(time.Second), what, err)
		}
	}
}

// awaitGroups waits until every group of hosts has reached a state.
func (r *run) awaitGroups(ctx context.Context, patience time.Duration, what string, reached func(*process) bool) error {
	return retry(ctx, patience, what, func(context.Context) error {
		for _, p := range r.groups {
			if !reached(p) {
				return fmt.Errorf("%s, with %s, has not finished", p.name, p.spec.Hosts[0].Name)
			}
		}
		return nil
	})
}

// command runs one of the product's own commands on a cell until it succeeds.
func (r *run) command(ctx context.Context, patience time.Duration, cell int, args ...string) error {
	what := "`" + strings.Join(args, " ") + "`"
	args = append(args, r.securityFlag(operator), "--store", actor.Target(r.layout.voters, cell).String())
	return retry(ctx, patience, what, func(ctx context.Context) error {
		if output, err := proc.Command(ctx, r.Binary, args...).CombinedOutput(); err != nil {
			return fmt.Errorf("%w: %s", err, output)
		}
		return nil
	})
}

// listen answers the simulator's other machines at addr, until ctx ends.
func (r *run) listen(ctx context.Context, name, addr string, handler http.Handler) error {
	if err := r.credentials.Issue(link.Replica, name, addr); err != nil {
		return err
	}
	network, err := link.New(r.credentials.Options(name))
	if err != nil {
		return err
	}
	listener, err := network.Listen(listenAddr(addr))
	if err != nil {
		return err
	}
	r.spawn(func() error { return cmp.Or(network.Serve(ctx, listener, handler), ctx.Err()) })
	return nil
}

// securityFlag lets a command connect under a name that has been issued a certificate.
func (r *run) securityFlag(name string) string {
	if r.TLS {
		return "--tls-dir=" + r.credentials.Options(name).TLSDir
	}
	return "--insecure"
}

func changeAll(processes []*process) error {
	for _, p := range processes {
		if err := p.change(nil); err != nil {
			return err
		}
	}
	return nil
}

// prepare starts everything, and returns once the hosts have enrolled and written their backlogs.
func (r *run) prepare(ctx context.Context) error {
	if r.Resume {
		return changeAll(r.replicas)
	}
	w, patience := r.Workload, r.patience()
	if r.Start != event.Unset {
		patience = -r.elapsed() - r.settle()
	} else if err := r.shareFirstTimeline(ctx); err != nil {
		return err
	}
	if patience <= 0 {
		return fmt.Errorf("the start, %s, has passed or is less than %s away", r.Start, r.settle())
	}
	r.narrate("starting: cells %d, replicas in each %d, hosts %d, billers %d", w.Cells, w.Replicas, w.Hosts, w.Billers)
	if err := changeAll(r.replicas); err != nil {
		return err
	}
	for _, o := range r.observers {
		if err := r.command(ctx, patience, o.cell, "cell", "init", "--window", w.Window.String()); err != nil {
			return err
		}
		if err := r.addSpares(ctx, patience, o.cell); err != nil {
			return err
		}
		if err := o.start(ctx); err != nil {
			return err
		}
	}
	if r.Postgres {
		for _, b := range r.billers {
			if err := b.startPostgres(ctx); err != nil {
				return err
			}
			if err := b.serveStandby(ctx); err != nil {
				return err
			}
		}
	}
	if err := r.standby.connect(ctx, patience); err != nil {
		return err
	}
	if b := w.Backlog; b.Hosts > 0 {
		r.narrate("%d hosts are cut off, and write %s of backlog each", b.Hosts, b.Span)
	}
	if err := changeAll(r.processes); err != nil {
		return err
	}
	for _, b := range r.billers {
		b.start(ctx)
	}
	if r.Start != event.Unset {
		r.background.Go(func() { r.warnIfLate(ctx) })
		return r.awaitGroups(ctx, -r.elapsed()-r.settle(), "getting ready before the start, which must be later", (*process).isReady)
	}
	if err := r.awaitGroups(ctx, patience, "enrolling and writing backlogs", (*process).isReady); err != nil {
		return err
	}
	if err := r.agreeOnStart(ctx); err != nil {
		return err
	}
	return changeAll(r.processes)
}

// live returns once the load has been offered and landed, and every fault is undone.
func (r *run) live(ctx context.Context) error {
	if err := r.sleepUntil(ctx, 0); err != nil {
		return err
	}
	for _, p := range r.processes {
		p.startMeter()
	}
	for _, p := range r.replicas {
		r.spawn(func() error { return p.sampleSize(ctx) })
	}
	r.spawn(func() error { return r.sampleMachine(ctx) })
	r.narrate("live load runs until %s", r.Workload.Duration)
	if err := errors.Join(r.inflictAll(ctx), r.sleepUntil(ctx, r.Workload.End())); err != nil {
		return err
	}
	r.narrate("live load has ended; draining and checking")
	if w := r.Workload; w.Window > workload.ShortWindow && w.AwaitsLastWindow() { // that wait would use up the patience
		if err := r.sleepUntil(ctx, r.finalWatermark().Sub(r.timeline.Load().Origin)-workload.ShortWindow); err != nil {
			return err
		}
	}
	var waits errgroup.Group
	if len(r.Machines) > 1 {
		waits.Go(func() error {
			if err := r.awaitFinal(ctx, r.finalWatermark()); err != nil {
				return err
			}
			return r.awaitNextWindow(ctx, r.finalWatermark())
		})
	}
	waits.Go(func() error {
		return r.awaitGroups(ctx, r.patience(), "landing what the hosts saved", (*process).isDone)
	})
	return waits.Wait()
}

// awaitFinal waits until each cell here has passed final, and so no longer needs its hosts' bounds.
func (r *run) awaitFinal(ctx context.Context, final event.Time) error {
	var cells errgroup.Group
	for _, cell := range r.cellsHere() {
		cells.Go(func() error {
			return retry(ctx, r.patience(), fmt.Sprintf("cell %d's watermark reaching %s", cell, final), func(ctx context.Context) error {
				w, err := r.clients[cell].Watermark(ctx)
				if err == nil && w.Watermark < final {
					err = fmt.Errorf("it is %s, held by %+v", w.Watermark, w.HeldBy[:min(1, len(w.HeldBy))])
					_ = fault.Sleep(ctx, time.Duration(len(r.Machines))*time.Millisecond) // every machine is asking
				}
				return err
			})
		})
	}
	return cells.Wait()
}

func (r *run) sleepUntil(ctx context.Context, at time.Duration) error {
	return fault.Sleep(ctx, at-r.elapsed())
}

// finalWatermark is above the time of every event of the run.
func (r *run) finalWatermark() event.Time {
	w, last := r.Workload, r.elapsed()
	if len(r.Machines) > 1 {
		last = w.End() + workload.Overtime + time.Second
	}
	if w.StepsClocks(workload.OnHost, workload.Leader, workload.Follower, workload.Replicas) {
		last += producer.DefaultMaxSkew
	}
	final := r.timeline.Load().Origin.Add(last + w.ClockSkew)
	if w.AwaitsLastWindow() {
		final = final.Window(w.Window).Add(w.Window)
	}
	return max(final, w.AccountedUntil(r.timeline.Load().Origin))
}

// drain waits until this machine's readers have seen every event, and until no other machine
// needs its replicas.
func (r *run) drain(ctx context.Context) error {
	final := r.finalWatermark()
	if len(r.Machines) == 1 {
		if err := r.awaitFinal(ctx, final); err != nil {
			return err
		}
	}
	for _, b := range r.billers {
		if err := b.awaitFinal(ctx, final); err != nil {
			return err
		}
		if err := b.awaitComplete(ctx); err != nil {
			return err
		}
	}
	for _, p := range r.processes {
		p.stopMeter() // what follows is the checker's work, which may read the whole log again
	}
	var errs []error
	for _, o := range r.observers {
		errs = append(errs, o.finish(ctx, final))
	}
	if len(r.Machines) == 1 {
		r.stopHosts() // they would only take time and memory from the checks
	}
	for _, b := range r.billers {
		errs = append(errs, b.finish(ctx))
	}
	errs = append(errs, r.standby.finish(ctx))
	if err := errors.Join(errs...); err != nil {
		return err
	}
	if err := r.auditAll(ctx); err != nil || len(r.Machines) == 1 {
		return err
	}
	for _, o := range r.observers {
		if err := o.evidence.outlastAudits(ctx); err != nil {
			return err
		}
	}
	r.stopHosts() // their connections keep the cells up
	return r.outlastClients(ctx)
}

func (r *run) stopHosts() {
	for _, p := range r.groups {
		p.stop(0)
	}
}

// cellsHere returns the cells that this machine has hosts or replicas of.
func (r *run) cellsHere() (cells []int) {
	for _, p := range r.replicas {
		cells = append(cells, p.cell)
	}
	for _, p := range r.groups {
		for _, h := range p.spec.Hosts {
			cells = append(cells, h.Cell)
		}
	}
	slices.Sort(cells)
	return slices.Compact(cells)
}

// fill completes the record, once the processes have stopped.
func (r *run) fill(record *report.Record) {
	record.Origin, record.FaultsDone = r.timeline.Load().Origin, r.faultsDone
	record.Swapped, record.Counters = r.swapped, r.counters
	if err := r.fillHosts(record); err != nil {
		r.violations.Addf(check.Run, "%v", err)
	}
	for _, p := range r.replicas {
		record.Replicas = append(record.Replicas, report.Replica{Cell: p.cell, Bytes: p.metered.bytes, CPU: p.metered.cpu, MaxRSS: p.maxRSS, Sizes: p.sizes})
	}
	for _, o := range r.observers {
		record.Cells = append(record.Cells, o.result())
	}
	for _, b := range r.billers {
		for _, p := range b.rivals {
			b.takeCost(billerCost{p.metered.cpu, p.maxRSS})
		}
		record.Billers = append(record.Billers, b.Biller)
	}
	record.Violations = r.violations.List()
}
