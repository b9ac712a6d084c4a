package opstest

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/host"
	"github.com/larchpoint/plimsoll/internal/biller/billing/billingtest"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// item is one amount of one line.
type item struct {
	window                   event.Time
	tenant, dimensions, name string
}

// items has no amount of 0.
type items map[item]int64

func (all items) add(i item, amount int64) {
	if all[i] += amount; all[i] == 0 {
		delete(all, i)
	}
}

// printedLine is a line of a row or of an adjustment.
type printedLine struct {
	Start      event.Time `json:"window_start"`
	For        event.Time `json:"for_window_start"`
	Tenant     string
	Dimensions map[string]string
	Running    int64            `json:"running_us"`
	VCPU       int64            `json:"vcpu_milli_us"`
	Sizes      map[string]int64 `json:"sizes_us"`
	Values     map[string]int64
}

// parseLines returns the printed lines of the windows before end.
func parseLines(output string, end event.Time) (lines []printedLine) {
	for text := range strings.Lines(output) {
		var line printedLine
		if testkit.OK(json.Unmarshal([]byte(text), &line)); line.Start < end {
			lines = append(lines, line)
		}
	}
	return lines
}

func (all items) addLine(l printedLine, window event.Time, sign int64) {
	for _, amounts := range []map[string]int64{{"running": l.Running, "vcpu": l.VCPU}, l.Sizes, l.Values} {
		for name, amount := range amounts {
			all.add(item{window, l.Tenant, fmt.Sprint(l.Dimensions), name}, sign*amount)
		}
	}
}

func itemsOf(output string, end event.Time) items {
	all := items{}
	for _, line := range parseLines(output, end) {
		all.addLine(line, line.Start, 1)
	}
	return all
}

func (l *lab) wantItems(what string, got, want items) {
	l.Helper()
	excess := maps.Clone(got)
	for i, amount := range want {
		excess.add(i, -amount)
	}
	for i := range excess {
		l.Fatalf("%s: %d of %d amounts differ, such as %+v, which is %d and should be %d", what, len(excess), len(want), i, got[i], want[i])
	}
}

// gpuCloud runs sandboxes, and keeps what they really use. It knows none of the billing rules.
type gpuCloud struct {
	*rand.Rand
	hosts     []*host.Journal
	sandboxes []gpuSandbox
	unsent    []report
	truth     items
}

type gpuSandbox struct {
	tenant, name, gpuType, region string
	host                          int
	gpus                          int64
	since                         event.Time // Unset while it sleeps
}

// report is an event, and when its daemon gets round to appending it.
type report struct {
	event.Event
	host int
	due  event.Time
}

func (s *gpuSandbox) dimensions() map[string]string {
	if s.gpus == 0 {
		return nil
	}
	return map[string]string{"gpu_type": s.gpuType, "region": s.region}
}

func labelsOf(dimensions map[string]string) []event.Label {
	labels := []event.Label{}
	for name, text := range dimensions {
		labels = append(labels, event.Label{Name: name, Text: text})
	}
	return labels
}

// ranUntil adds to the truth what a sandbox has used since it last changed.
func (c *gpuCloud) ranUntil(s *gpuSandbox, now event.Time) {
	for s.since != event.Unset && s.since < now {
		window := s.since.Window(time.Second)
		micros := int64(min(now, window.Add(time.Second)) - s.since)
		c.truth.addLine(printedLine{
			Tenant: s.tenant, Dimensions: s.dimensions(), Running: micros, VCPU: 2000 * micros, Sizes: map[string]int64{"gpu": s.gpus * micros},
		}, window, 1)
		s.since += event.Time(micros)
	}
}

// report has one event in ten reach its journal up to four windows late.
func (c *gpuCloud) report(s *gpuSandbox, e event.Event, now event.Time) {
	e.Tenant, e.Sandbox, e.Time = s.tenant, s.name, now
	if c.IntN(10) == 0 {
		now = now.Add(time.Duration(c.Int64N(int64(4 * time.Second))))
	}
	c.unsent = append(c.unsent, report{e, s.host, now})
}

// equip gives a sandbox other GPUs, or none, and returns the event that says so.
func (c *gpuCloud) equip(s *gpuSandbox, kind event.Type) event.Event {
	s.gpus, s.gpuType, s.region = c.Int64N(9), []string{"a100", "h100", "l4"}[c.IntN(3)], []string{"eu", "us"}[c.IntN(2)]
	return event.Event{Type: kind, Values: gpuValues(), Sizes: []event.Value{{Name: "gpu", Amount: s.gpus}}, Dimensions: labelsOf(s.dimensions())}
}

func gpuValues() []event.Value {
	return []event.Value{{Name: event.LeaseMS, Amount: 600_000}, {Name: event.MemoryMiB, Amount: 512}, {Name: event.VCPUMilli, Amount: 2000}}
}

// step has something happen to a sandbox.
func (c *gpuCloud) step(s *gpuSandbox, now event.Time) {
	c.ranUntil(s, now)
	switch draw := c.IntN(10); {
	case s.gpuType == "":
		s.since = now
		c.report(s, c.equip(s, event.Claim), now)
	case s.since == event.Unset: // the wake leaves out the sizes and dimensions, and so keeps them
		s.since = now
		c.report(s, event.Event{Type: event.Wake, Values: gpuValues()}, now)
	case draw == 0:
		s.since = event.Unset
		c.report(s, event.Event{Type: event.Hibernate}, now)
	case draw < 3:
		c.report(s, c.equip(s, event.Renew), now)
	case draw < 6:
		tokens, dimensions := 1+c.Int64N(4000), map[string]string{"model": fmt.Sprint("m", c.IntN(3)), "region": s.region}
		c.truth.addLine(printedLine{Tenant: s.tenant, Dimensions: dimensions, Values: map[string]int64{"tokens": tokens}}, now.Window(time.Second), 1)
		c.report(s, event.Event{Type: event.Usage, Values: []event.Value{{Name: "tokens", Amount: tokens}}, Dimensions: labelsOf(dimensions)}, now)
	default:
		c.report(s, event.Event{Type: event.Renew, Values: gpuValues()}, now)
	}
}

// send appends the reports that are due by a time.
func (c *gpuCloud) send(l *lab, by event.Time) {
	batches := make([][]event.Event, len(c.hosts))
	c.unsent = slices.DeleteFunc(c.unsent, func(r report) bool {
		if r.due <= by {
			batches[r.host] = append(batches[r.host], r.Event)
		}
		return r.due <= by
	})
	for i, events := range batches {
		for batch := range slices.Chunk(events, 500) {
			if _, err := c.hosts[i].Append(l.ctx, batch); err != nil {
				l.Error(err)
			}
		}
	}
}

// run goes on until stop is closed, and then reaps every sandbox. It returns the end of the last window with an event.
func (c *gpuCloud) run(l *lab, stop <-chan struct{}) event.Time {
	for stopped := false; !stopped; {
		select {
		case <-stop:
			stopped = true
		case <-time.After(20 * time.Millisecond):
		}
		now := event.TimeOf(time.Now())
		for i := range c.sandboxes {
			if s := &c.sandboxes[i]; stopped {
				c.ranUntil(s, now)
				c.report(s, event.Event{Type: event.Reap}, now)
			} else if c.IntN(20) == 0 {
				c.step(s, now)
			}
		}
		c.send(l, now)
	}
	c.send(l, event.MaxTime)
	return event.TimeOf(time.Now()).Window(time.Second).Add(2 * time.Second)
}

// awaitBilled waits until a database has closed the windows before end.
func (l *lab) awaitBilled(db string, end event.Time) {
	testkit.Retry(l, func() error {
		time.Sleep(100 * time.Millisecond)
		return l.start("bills", "--db", db, "--windows", "--to", end.String()).wait()
	})
}

// One biller has SQLite, and another a PostgreSQL server whose standby takes over without the last windows.
func TestP9LinesAreWhatRanThroughKillsLateEventsAndAFailover(t *testing.T) {
	l := newLab(t)
	admin, url := billingtest.Postgres(t)
	example, primary := testkit.Program(t, "examples/biller"), admin.Config().Host
	cloud := &gpuCloud{Rand: rand.New(rand.NewPCG(41, 1)), hosts: l.embed("gpu", 4), truth: items{}}
	for i := range 2000 {
		cloud.sandboxes = append(cloud.sandboxes, gpuSandbox{tenant: fmt.Sprint("tenant-", i%50), name: fmt.Sprint("sb-", i), host: i % len(cloud.hosts)})
	}
	running, stop := context.WithCancel(l.ctx)
	var end event.Time
	var load sync.WaitGroup
	load.Go(func() { end = cloud.run(l, running.Done()) })
	defer load.Wait()
	defer stop()

	dbs, billers := []string{l.path("bills.db"), url}, make([]*process, 2)
	restartBillers := func() (billed event.Time) {
		for i, db := range dbs {
			if billers[i] != nil {
				_ = billers[i].end(syscall.SIGKILL)
			}
			billers[i] = l.start("tally", "--store", l.store, "--db", db, "--second-db")
		}
		billed = event.TimeOf(time.Now()).Window(time.Second).Add(2 * time.Second)
		for _, db := range dbs {
			l.awaitBilled(db, billed)
		}
		return billed
	}
	for round := range 4 { // so that the kills fall at different places in a window
		restartBillers()
		time.Sleep(time.Duration(round) * 290 * time.Millisecond)
	}
	standby := billingtest.Standby(t, admin)
	dbs[1] += "," + standby
	lost := restartBillers()
	beforeFailover := itemsOf(l.run("bills", "--db", url, "--lines", "--json"), lost)
	var postmaster int
	testkit.Must(fmt.Sscan(readFile(filepath.Join(primary, "data", "postmaster.pid")), &postmaster))
	testkit.Check(t, syscall.Kill(postmaster, syscall.SIGQUIT))
	promoted := testkit.Must(pgx.Connect(l.ctx, strings.Replace(url, primary, standby, 1)))
	defer promoted.Close(l.ctx)
	var kept event.Time
	testkit.Check(t, promoted.QueryRow(l.ctx, "SELECT closed_through FROM biller").Scan((*int64)(&kept)))
	if kept >= lost {
		t.Fatal("the failover loses no window")
	}
	testkit.Must(promoted.Exec(l.ctx, "SELECT pg_promote()"))
	l.awaitBilled(dbs[1], lost.Add(2*time.Second))
	restartBillers()
	stop()
	load.Wait()

	for _, db := range dbs {
		l.awaitBilled(db, end)
		printed := l.run("bills", "--db", db, "--lines", "--json")
		billed := itemsOf(printed, end)
		l.wantItems("the windows before the failover", itemsOf(printed, lost), beforeFailover)
		l.wantItems("the example biller", itemsOf(string(testkit.Must(exec.CommandContext(l.ctx, example, "--store", l.store).Output())), end), billed)
		refunds := 0
		for _, adjustment := range parseLines(l.run("bills", "--db", db, "--adjustments", "--lines", "--json"), end) {
			billed.addLine(adjustment, adjustment.Start, -1)
			billed.addLine(adjustment, adjustment.For, 1)
			if adjustment.Sizes["gpu"] < 0 {
				refunds++
			}
		}
		l.wantItems("with each adjustment in the window that it is for", billed, cloud.truth)
		if t.Logf("%d amounts are what ran, after %d refunds of GPU time", len(billed), refunds); refunds == 0 {
			t.Error("no late change was adjusted")
		}
	}
}
