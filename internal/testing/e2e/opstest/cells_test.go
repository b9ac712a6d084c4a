package opstest

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/host"
	"github.com/larchpoint/plimsoll/internal/biller/billdb"
	"github.com/larchpoint/plimsoll/internal/biller/billing/billingtest"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// dice are shared by the goroutines of all tests.
var dice = testkit.Rand(1)

// crowd runs sandboxes that move among some hosts, and keeps what really ran.
type crowd struct {
	*lab
	mu    sync.Mutex
	hosts []*host.Journal // that take sandboxes
	using map[*host.Journal]int
	owed  map[string]int64 // vcpu_milli_us, by tenant
}

// save appends an event, and returns when it happened. That is now, unless at is set.
func (c *crowd) save(j *host.Journal, kind event.Type, tenant, sandbox string, vcpu int64, at event.Time) event.Time {
	if at == event.Unset {
		at = event.TimeOf(time.Now())
	}
	e := event.Event{Type: kind, Tenant: tenant, Sandbox: sandbox, Time: at}
	if kind != event.Reap {
		e.Values = []event.Value{{Name: event.LeaseMS, Amount: 600_000}, {Name: event.VCPUMilli, Amount: vcpu}}
	}
	if _, err := j.Append(c.ctx, []event.Event{e}); err != nil {
		c.Error(err)
	}
	return at
}

func (c *crowd) charge(tenant string, vcpu int64, from, to event.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.owed[tenant] += vcpu * int64(to-from)
}

// enter picks a host, which leave gives back.
func (c *crowd) enter() *host.Journal {
	c.mu.Lock()
	defer c.mu.Unlock()
	j := c.hosts[dice.IntN(len(c.hosts))]
	c.using[j]++
	return j
}

func (c *crowd) leave(j *host.Journal) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.using[j]--
}

// use changes the hosts, and waits until the others have no sandbox.
func (c *crowd) use(hosts ...[]*host.Journal) {
	c.mu.Lock()
	c.hosts = slices.Concat(hosts...)
	c.mu.Unlock()
	testkit.Eventually(c, "the other hosts to be empty", func() bool {
		c.mu.Lock()
		defer c.mu.Unlock()
		return !slices.ContainsFunc(slices.Collect(maps.Keys(c.using)), func(j *host.Journal) bool { return c.using[j] > 0 && !slices.Contains(c.hosts, j) })
	})
}

// live is one sandbox's life. It changes its size as it moves, and its end may be reported after its window has closed.
func (c *crowd) live(tenant, sandbox string) {
	j, vcpu := c.enter(), 1+dice.Int64N(9)
	since := c.save(j, event.Claim, tenant, sandbox, vcpu, 0)
	for moves := dice.IntN(3); ; moves-- {
		for range 3 {
			time.Sleep(time.Duration(dice.Int64N(int64(100 * time.Millisecond))))
			c.save(j, event.Renew, tenant, sandbox, vcpu, 0)
		}
		if moves == 0 {
			break
		}
		next, size := c.enter(), 1+dice.Int64N(9)
		moved := c.save(next, event.Adopt, tenant, sandbox, size, 0)
		c.charge(tenant, vcpu, since, moved)
		if next != j {
			c.save(j, event.Reap, tenant, sandbox, 0, 0)
		}
		c.leave(j)
		j, vcpu, since = next, size, moved
		time.Sleep(1100 * time.Millisecond) // two moves within a second could be told in either order
	}
	end := event.TimeOf(time.Now())
	if dice.IntN(4) == 0 {
		time.Sleep(1500 * time.Millisecond)
	}
	c.charge(tenant, vcpu, since, c.save(j, event.Reap, tenant, sandbox, 0, end))
	c.leave(j)
}

// run keeps so many sandboxes alive until stop is called.
func (c *crowd) run(sandboxes int) (stop func()) {
	var stopped atomic.Bool
	var running sync.WaitGroup
	for slot := range sandboxes {
		running.Go(func() {
			for n := 0; !stopped.Load() && !c.Failed(); n++ {
				c.live(fmt.Sprint("tenant-", slot%7), fmt.Sprint("sb-", slot, "-", n))
			}
		})
	}
	stop = func() { stopped.Store(true); running.Wait() }
	c.Cleanup(stop)
	return stop
}

// killedBillers keeps two billers running, each killed at random and started again with the flags of the moment.
func (l *lab) killedBillers(flags *atomic.Pointer[[]string]) (stop func()) {
	ctx, cancel := context.WithCancel(l.ctx)
	var running sync.WaitGroup
	for range 2 {
		running.Go(func() {
			for ctx.Err() == nil {
				given := flags.Load()
				p := l.start(append([]string{"tally"}, *given...)...)
				kill := time.AfterFunc(time.Duration(dice.Int64N(int64(3*time.Second))), func() { p.signal(syscall.SIGKILL) })
				_ = p.wait() // it is judged by its last words
				outdated := given != flags.Load() && strings.Contains(p.output(), "which no --store names")
				if kill.Stop() && !outdated {
					l.Errorf("a biller ended by itself: %s", p.output())
					return
				}
				if !l.Failed() {
					p.log = "" // a failure need not show them all
				}
			}
		})
	}
	stop = func() { cancel(); running.Wait() }
	l.Cleanup(stop)
	return stop
}

// amount is a line of `bills --format jsonl`, of any kind.
type amount struct {
	Tenant, Cell string
	VCPU         int64 `json:"vcpu_milli_us"`
}

func (l *lab) amounts(db string, flags ...string) (lines []amount) {
	l.Helper()
	for line := range strings.Lines(l.run(append([]string{"bills", "--db", db, "--format", "jsonl"}, flags...)...)) {
		lines = append(lines, amount{})
		testkit.Check(l, json.Unmarshal([]byte(line), &lines[len(lines)-1]))
	}
	return lines
}

func TestP7CellsAreAddedAndDroppedUnderLoadByBillersThatAreKilled(t *testing.T) {
	t.Parallel()
	billingtest.Databases(t, func(t *testing.T, fresh func() string) {
		a, b := startLab(t, labOptions{replicas: 1, name: "a"}), startLab(t, labOptions{replicas: 1, name: "b"})
		db, inA, inB := fresh(), a.embed("a", 2), b.embed("b", 2)
		var flags atomic.Pointer[[]string]
		setFlags := func(more ...string) {
			flags.Store(new(append([]string{"--db", db, "--by-tenant", "--store", a.store}, more...)))
		}
		awaitPin := func(what string, holds func(billdb.Pin) bool) {
			testkit.Eventually(t, what, func() bool { return holds(pinOf(a.ctx, db)) })
		}
		awaitBilled := func(tenant string) {
			end := event.TimeOf(time.Now()).Window(time.Second).Add(time.Second)
			testkit.Eventually(t, "the present to be billed for "+tenant, func() bool {
				return a.start("bills", "--db", db, "--tenant", tenant, "--to", end.String()).wait() == nil
			})
		}
		setFlags("--store", b.store)
		stopBillers := a.killedBillers(&flags)
		c := &crowd{lab: a, using: map[*host.Journal]int{}, owed: map[string]int64{}}
		c.use(inA, inB)
		stopCrowd := c.run(100)

		// The new cell comes while windows are closed for only some tenants.
		away := a.machine("away")
		away.process = a.start(away.args(a.store, "--grants")...)
		away.claim("held")
		a.awaitState("away", "live 1")
		awaitBilled("held")
		_ = away.end(syscall.SIGKILL)
		awaitBilled("tenant-0")
		fresher := startLab(t, labOptions{replicas: 1, name: "c"})
		setFlags("--store", b.store, "--store", fresher.store, "--add-cell", "c")
		awaitPin("c to be added", func(pin billdb.Pin) bool { return len(pin.Cells) == 3 })
		inC := fresher.embed("c", 2)
		c.use(inA, inB, inC)
		setFlags("--store", b.store, "--store", fresher.store, "--add-cell", "c", "--drop-cell", "b")
		awaitBilled("tenant-0")
		away.process = a.start(away.args(a.store, "--grants")...)
		awaitBilled("held")
		if pinOf(a.ctx, db).Cells[0].Dropped() || pinOf(a.ctx, db).Cells[1].Dropped() {
			t.Fatal("a cell was dropped with its hosts")
		}

		// One sandbox leaves b, and its new host says so only when b is gone.
		claimed := c.save(inB[0], event.Claim, "straggler", "s", 2, 0)
		c.use(inA, inC)
		moved := event.TimeOf(time.Now())
		c.save(inB[0], event.Reap, "straggler", "s", 0, 0)
		for _, j := range inB {
			testkit.Check(t, j.Retire(a.ctx))
		}
		awaitPin("b to be dropped", func(pin billdb.Pin) bool { return slices.ContainsFunc(pin.Cells, billdb.Cell.Dropped) })
		setFlags("--store", fresher.store, "--add-cell", "c", "--drop-cell", "b")
		_ = b.replicas[0].end(syscall.SIGKILL)
		awaitBilled("straggler")
		c.charge("straggler", 2, claimed, c.save(inC[0], event.Adopt, "straggler", "s", 5, moved))
		c.charge("straggler", 5, moved, c.save(inC[0], event.Reap, "straggler", "s", 0, 0))
		stopCrowd()
		awaitBilled("held")
		stopBillers()

		// A dropped cell that is still named, and dead, holds up no biller that is told to drop it.
		a.start("tally", "--db", db, "--store", a.store+";"+b.store+";"+fresher.store, "--drop-cell", "b")
		awaitBilled("held")
		c.checkBills(db)
	})
}

func pinOf(ctx context.Context, dsn string) (pin billdb.Pin) {
	if db, err := billdb.OpenExisting(ctx, dsn); err == nil {
		defer db.Close()
		pin, _ = db.Pinned(ctx) // an error shows as no cells
	}
	return pin
}

// checkBills wants the rows, and the stays that explain them, to be just what ran.
func (c *crowd) checkBills(db string) {
	billed, explained, cells := map[string]int64{}, map[string]int64{}, map[string]bool{}
	for _, row := range c.amounts(db) {
		billed[row.Tenant] += row.VCPU
	}
	delete(billed, "held") // which has no size
	for tenant := range c.owed {
		for _, stay := range c.amounts(db, "--explain", "--tenant", tenant) {
			explained[tenant] += stay.VCPU
			cells[stay.Cell] = true
		}
	}
	if !maps.Equal(billed, c.owed) || !maps.Equal(explained, c.owed) || len(cells) != 3 {
		c.Errorf("what ran: %v\nbilled: %v\nexplained: %v, in %v", c.owed, billed, explained, cells)
	}
	if adjusted := c.amounts(db, "--adjustments", "--tenant", "straggler"); len(adjusted) == 0 {
		c.Error("the dropped cell's history was not adjusted")
	}
	if unresolved := c.amounts(db, "--unresolved"); len(unresolved) > 0 {
		c.Errorf("unresolved: %v", unresolved)
	}
}
