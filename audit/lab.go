package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// patience is how long the lab waits for anything that the docs say will happen.
const patience = 90 * time.Second

const window = 2 * second

// withLives lists the scenarios that also run true lives. The others need a journal to stand still, or all of its callers to follow a copy.
var withLives = []string{"daemons", "clocks", "rescue", "autoscale", "absence", "upgrade", "storm", "return", "replicas", "minority", "rotate", "full", "recover", "recover-absent", "recover-part", "search", "fleet", "revoke"}

type runCommand struct {
	Scenario string        `arg:"" enum:"return,replicas,forks,recover,recover-fork,recover-loss,recover-return,recover-wait,recover-absent,recover-part,search,fleet,bulk,revoke,retire,twins,tail,full,guards,minority,rot,retention,rotate,daemons,clocks,rescue,autoscale,disposable,absence,upgrade,storm" help:"One of ${enum}."`
	Plimsoll string        `default:"plimsoll" help:"The binary."`
	Released string        `help:"For upgrade: the binary of the previous release."`
	Dir      string        `required:"" help:"A new directory for data, logs and record.jsonl. Keep its name short: sockets go in it."`
	DB       string        `help:"An empty database for the biller. By default, SQLite in --dir."`
	Cells    int           `default:"1" help:"Cells. Faults hit the first."`
	Replicas int           `default:"3" help:"Replicas in each cell: 3 or 5."`
	Hosts    int           `default:"8" help:"Hosts in each cell; at least 6."`
	Rate     int           `default:"100" help:"Events a second on each host, at most."`
	Lives    int           `default:"60" help:"Sandboxes that live true lives at once, in the scenarios that have them."`
	Grants   bool          `help:"Run the agents with --grants, and the billers with --by-tenant. The scenarios absence and recover-part always do."`
	Archive  bool          `help:"Archive the first cell, and check the files. A recovery then has no survivor, and starts from the archive."`
	LocalIDs bool          `name:"local-ids" help:"Run each agent with --local-ids at every other start."`
	Seed     uint64        `default:"1" help:"Seeds the events and the faults."`
	For      time.Duration `default:"1m" help:"The length of storm, daemons, clocks, search, autoscale and disposable."`
}

func (c *runCommand) Run() error {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	lines, err := c.record(ctx)
	if lines == nil {
		return err
	}
	return errors.Join(err, check(lines).report(os.Stdout))
}

// lab runs cells, hosts and billers as processes on loopback, with TLS.
type lab struct {
	runCommand
	ctx     context.Context
	abort   context.CancelCauseFunc
	rec     *recorder
	net     *network
	client  *client
	running sync.WaitGroup
	serial  atomic.Int64
	issued  sync.Map // from each certificate's directory to the command that made it

	cells   []*cell
	billers []*process
	lives   *fleet

	commands             string // the binary that the operator runs
	upgraded             micros // the end of the last window that the previous release closed
	stopBills, stopLives func()
}

type cell struct {
	*lab
	name     string
	addrs    []string
	replicas []*process
	hosts    []*host

	stopWatcher, stopArchivers func()
	archiveIsFrozen            atomic.Bool
	beforeDisaster             func() (after func()) // what else is going on when the replicas are destroyed

	mu    sync.Mutex
	disks []*host // the hosts, and their clones
}

// halt unwinds a scenario that cannot go on. Only guard recovers it.
type halt struct{ error }

func must(err error) {
	if err != nil {
		panic(halt{err})
	}
}

func (l *lab) guard(step func()) {
	defer func() {
		switch r := recover().(type) {
		case nil:
		case halt:
			l.abort(r.error)
		default:
			panic(r)
		}
	}()
	step()
}

// together runs steps at once, and waits for all.
func (l *lab) together(steps ...func()) {
	var group sync.WaitGroup
	for _, step := range steps {
		group.Go(func() { l.guard(step) })
	}
	group.Wait()
	must(l.ctx.Err())
}

func (c *runCommand) record(ctx context.Context) (_ []line, err error) {
	if c.Hosts < 6 || c.Cells < 1 || c.Replicas != 3 && c.Replicas != 5 {
		return nil, errors.New("a run needs a cell of 3 or 5 replicas and at least 6 hosts")
	}
	if (c.Scenario == "upgrade") != (c.Released != "") {
		return nil, errors.New("--released and the scenario upgrade go together")
	}
	l := &lab{runCommand: *c, net: &network{pids: map[string]int{}, cut: map[string]bool{}}}
	l.Grants = l.Grants || l.Scenario == "absence" || l.Scenario == "recover-part"
	if l.Scenario == "fleet" {
		l.Cells = max(l.Cells, 2)
	}
	if err := os.Mkdir(l.Dir, 0o755); err != nil {
		return nil, err
	}
	if l.rec, err = newRecorder(l.path("record.jsonl")); err != nil {
		return nil, err
	}
	l.ctx, l.abort = context.WithCancelCause(ctx)
	l.guard(l.play)
	failure := context.Cause(l.ctx)
	l.abort(nil)
	l.running.Wait()
	if err := errors.Join(failure, l.rec.close()); err != nil {
		return nil, err
	}
	return load(l.path("record.jsonl"))
}

func (l *lab) play() {
	l.commands = cmp.Or(l.Released, l.Plimsoll)
	l.run("certs", "ca", "--ca-dir", l.path("ca"))
	l.certify("operator", "ops")
	var err error
	l.client, err = newClient(l.certify("reader", "audit"), "", impatience)
	must(err)
	l.DB = cmp.Or(l.DB, l.path("bills.db"))
	tally := []string{"tally", "--db", l.DB, "--tls-dir", l.certify("reader", "billing")}
	if l.Grants {
		l.note(faultGrants, "")
		tally = append(tally, "--by-tenant")
	}
	if l.LocalIDs {
		l.note(faultLocalIDs, "")
	}
	for i := range l.Cells {
		c := l.newCell(fmt.Sprint("c", i))
		if l.retains() {
			c.register("audit", "billing")
		}
		if l.Archive && i == 0 {
			l.certify("reader", "archive")
			c.startArchivers()
		}
		l.populate(c)
		tally = append(tally, c.storeFlag()...)
	}
	// Two billers race for every window, one of them with the least memory allowed.
	l.billers = []*process{{lab: l, name: "tally-a", args: tally}, {lab: l, name: "tally-b", args: slices.Concat(tally, []string{"--memory", "64MiB"})}}
	if len(l.cells) > 1 && !l.upgrades() { // and with an address of one cell among another's, as when a machine has moved
		list := &l.billers[1].args[slices.Index(tally, "--store")+1]
		*list = strings.Replace(*list, "=", "="+l.cells[1].addrs[0]+",", 1)
	}
	for _, biller := range l.billers {
		biller.start()
	}
	l.watchBills()
	l.stopLives = func() {}
	if slices.Contains(withLives, l.Scenario) {
		l.stopLives = l.startLives(l.Lives)
	}

	rng := rand.New(rand.NewPCG(l.Seed, 0))
	scenarios[l.Scenario](l.cells[0], rng)

	writers := []func(){l.stopLives}
	for _, c := range l.cells {
		for _, h := range c.disks {
			writers = append(writers, h.stopWriter)
		}
	}
	l.together(writers...)
	end := now() + 2*second // past the events that were stamped ahead
	l.awaitBills(end)
	l.stopBills()
	l.recordStatements(rng)
	if l.Archive {
		l.cells[0].recordArchive(end)
	}
	var stops []func()
	for _, c := range l.cells {
		stops = append(stops, c.stopWatcher)
	}
	l.together(stops...)
	if !l.retains() {
		l.cells[0].export(rng)
	}
}

// populate gives a cell its hosts and its watcher.
func (l *lab) populate(c *cell) {
	for range l.Hosts {
		c.hosts = append(c.hosts, c.join())
	}
	l.cells = append(l.cells, c)
	c.stopWatcher = l.background(watcher{c.addrs, l.path("tls/audit"), l.Grants, l.retains()}.record)
}

// watchBills lists the bills with the billers' own binary.
func (l *lab) watchBills() {
	l.stopBills = l.background(billWatcher{l.billers[0].binary(), l.DB}.record)
}

// background starts a recorder, and returns the function that ends it.
func (l *lab) background(record func(context.Context, *recorder) error) func() {
	ctx, cancel := context.WithCancel(l.ctx)
	done := make(chan error, 1)
	go func() { done <- record(ctx, l.rec) }()
	return sync.OnceFunc(func() {
		cancel()
		must(<-done)
	})
}

func (l *lab) newCell(name string) *cell {
	c := &cell{lab: l, name: name}
	for range l.Replicas {
		p, addr := c.newReplica()
		c.addrs, c.replicas = append(c.addrs, addr), append(c.replicas, p)
	}
	c.operate("cell", "init", "--name", name, "--window", fmt.Sprint(int(window/second), "s"))
	return c
}

// newReplica starts an empty replica, and gives the address of its proxy.
func (c *cell) newReplica() (*process, string) {
	l := c.lab
	// An address of its own keeps other programs from taking its port while it is down.
	ip := fmt.Sprintf("127.%d.%d.%d", 1+rand.IntN(254), rand.IntN(256), 1+rand.IntN(254))
	p, listen := &process{lab: l, name: fmt.Sprint("store", l.serial.Add(1))}, ip+":7401"
	addr, err := l.net.proxy(l.ctx, ip, p.name, listen)
	must(err)
	p.args = []string{"store", "--dir", p.dir(), "--witness-dir", p.dir() + ".witness", "--listen", listen, "--advertise", addr,
		"--tls-dir", l.certify("replica", p.name, "--cell", c.name, "--addr", ip)}
	if l.retains() {
		p.args = append(p.args, "--retain", shortRetain.String(), "--max-bytes", "4MiB")
	} else if l.Scenario == "search" {
		p.args = append(p.args, "--max-bytes", "16MiB") // for small segments
	}
	p.start()
	return p, addr
}

func (l *lab) path(name string) string { return filepath.Join(l.Dir, name) }

func (l *lab) note(kind, target string) {
	l.rec.add(line{Sent: now(), Fault: &fault{Kind: kind, Target: target}})
}

func (l *lab) broken(format string, args ...any) { l.note(faultBroken, fmt.Sprintf(format, args...)) }

func (l *lab) sleep(seconds float64) {
	rest(l.ctx, time.Duration(seconds*float64(time.Second)))
	must(l.ctx.Err())
}

func (l *lab) await(what string, done func() bool) {
	for deadline := time.Now().Add(patience); !done(); l.sleep(0.2) {
		if time.Now().After(deadline) {
			must(fmt.Errorf("waited %v for %s", patience, what))
		}
	}
}

// attempt runs a command, and kills it after limit.
func (l *lab) attempt(limit time.Duration, args ...string) error {
	ctx, cancel := context.WithTimeout(l.ctx, limit)
	defer cancel()
	output, err := exec.CommandContext(ctx, l.commands, args...).CombinedOutput()
	l.note("command", fmt.Sprintf("%s: %v: %s", strings.Join(args, " "), err, output))
	if err != nil {
		return fmt.Errorf("%s: %w: %s", strings.Join(args, " "), err, output)
	}
	return nil
}

func (l *lab) run(args ...string) { must(l.attempt(patience, args...)) }

func (l *lab) certify(role, name string, extra ...string) string {
	dir := l.path("tls/" + name)
	issue := slices.Concat([]string{"certs", "issue", role, name, "--out", dir}, extra)
	l.issued.Store(dir, issue)
	l.run(append(issue, "--ca-dir", l.path("ca"))...)
	return dir
}

func (c *cell) asOperator(args ...string) []string {
	return slices.Concat(args, []string{"--store", strings.Join(c.addrs, ","), "--tls-dir", c.path("tls/ops")})
}

// operate runs an operator's command until it succeeds, as the runbook says to.
func (c *cell) operate(args ...string) {
	c.await(strings.Join(args, " "), func() bool { return c.attempt(patience, c.asOperator(args...)...) == nil })
}

// refuse runs a command that must exit with 1.
func (c *cell) refuse(args ...string) { c.expectRefusal(c.asOperator(args...)...) }

func (l *lab) expectRefusal(args ...string) {
	err := l.attempt(patience, args...)
	if exit, ok := errors.AsType[*exec.ExitError](err); !ok || exit.ExitCode() != 1 {
		l.broken("%v was not refused: %v", args, err)
	}
}

// ask gets path from any replica that answers.
func (c *cell) ask(path string, reply any) bool {
	return slices.ContainsFunc(c.addrs, func(addr string) bool { return c.client.call(c.ctx, addr, path, nil, reply) == nil })
}

// leader waits until all replicas are ready and serve, and gives the index of the one that leads.
func (c *cell) leader() (leader int) {
	c.await("every replica to serve", func() bool {
		leader = -1
		for i, addr := range c.addrs {
			var status replicaStatus
			if c.client.call(c.ctx, addr, "/v1/status", nil, &status) != nil || c.client.call(c.ctx, addr, "/readyz", nil, nil) != nil ||
				c.client.call(c.ctx, addr, "/v1/watermark", nil, &watermarkReply{}) != nil {
				return false
			} else if status.Role == "leader" {
				leader = i
			}
		}
		return leader >= 0
	})
	return leader
}

// settle waits until the watermark has passed the present.
func (c *cell) settle() {
	goal := now()
	var reply watermarkReply
	c.await("the watermark to pass "+goal.String(), func() bool {
		return c.ask("/v1/watermark", &reply) && reply.Watermark > goal
	})
}
