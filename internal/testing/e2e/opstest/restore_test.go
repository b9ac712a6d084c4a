package opstest

import (
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/testing/s3test"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// disaster is a cell with a biller, an archiver and daemons that keep the truth.
type disaster struct {
	*lab
	to               place
	db               string
	biller, archiver *process

	mu     sync.Mutex
	events int64
	ran    map[row]int64 // in vCPU thousandths and microseconds
}

type row struct {
	Start  event.Time `json:"window_start"`
	Tenant string     `json:"tenant"`
}

func newDisaster(t *testing.T, to func(*lab) place) *disaster {
	l := startLab(t, labOptions{replicas: 3, name: "test"})
	d := &disaster{lab: l, to: to(l), db: l.path("bills.db"), ran: map[row]int64{}}
	d.startReaders()
	return d
}

func (d *disaster) startReaders() {
	d.biller = d.start("tally", "--store", d.store, "--db", d.db)
	d.archiver = d.lab.archiver(d.to, "--retain", "1s")
}

// daemon starts an agent, and runs sandboxes on it until stop is called, which reaps them.
func (d *disaster) daemon(name string, flags ...string) (m *machine, stop func()) {
	m = d.machine(name)
	m.process = d.start(m.args(d.store, flags...)...)
	d.awaitState(name, "live 0")
	type sandbox struct {
		name, tenant string
		size         int64
		since        event.Time
	}
	save := func(kind string, s sandbox) event.Time {
		body := fmt.Appendf(nil, `{"id":"%s-%s","type":%[1]q,"tenant":%[3]q,"sandbox":%[2]q,"values":{"vcpu_milli":%[4]d,"lease_ms":600000}}`, kind, s.name, s.tenant, s.size)
		for d.ctx.Err() == nil {
			if saved, err := m.agent.Append(d.ctx, body, 0); err == nil {
				return saved[0].Time
			}
		}
		return event.Unset
	}
	var stopped atomic.Bool
	var running sync.WaitGroup
	for worker := range uint64(8) {
		running.Go(func() {
			random := rand.New(rand.NewPCG(1, worker))
			for n := 0; !stopped.Load(); n++ {
				s := sandbox{name: fmt.Sprint(name, "-", worker, "-", n), tenant: fmt.Sprint(name, "-", random.IntN(3)), size: 1 + random.Int64N(4000)}
				s.since = save("claim", s)
				time.Sleep(time.Duration(random.Int64N(int64(10 * time.Millisecond << worker))))
				d.charge(s.tenant, s.size, s.since, save("reap", s))
			}
		})
	}
	stop = func() { stopped.Store(true); running.Wait() }
	d.Cleanup(func() { stopped.Store(true) })
	return m, stop
}

func (d *disaster) charge(tenant string, size int64, from, to event.Time) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.events += 2
	for from < to {
		start := from.Window(time.Second)
		end := min(to, start.Add(time.Second))
		d.ran[row{start, tenant}] += size * int64(end-from)
		from = end
	}
}

// bills waits until the window that holds the present is closed, and returns all the rows so far.
func (d *disaster) bills() map[row]int64 {
	end := event.TimeOf(time.Now()).Window(time.Second).Add(time.Second)
	var p *process
	testkit.Retry(d, func() error {
		p = d.start("bills", "--db", d.db, "--json", "--to", end.String())
		return p.wait()
	})
	rows := map[row]int64{}
	for line := range strings.Lines(testkit.WithoutNotes(p.output())) {
		var r struct {
			row
			Amount json.Number `json:"vcpu_milli_us"`
		}
		testkit.Check(d, json.Unmarshal([]byte(line), &r))
		if amount := testkit.Must(r.Amount.Int64()); amount != 0 {
			rows[r.row] += amount
		}
	}
	return rows
}

// freezeArchive kills the archiver once its checkpoint is later than now.
func (d *disaster) freezeArchive() {
	now := event.TimeOf(time.Now())
	testkit.Eventually(d, "a checkpoint", func() bool { return d.verify(d.to).Checkpoint > now })
	_ = d.archiver.end(syscall.SIGKILL)
}

func (d *disaster) destroy(replicas ...int) {
	for _, i := range replicas {
		d.replicas[i].signal(syscall.SIGKILL)
	}
	for _, i := range replicas {
		_ = d.replicas[i].wait()
		testkit.Check(d, os.RemoveAll(d.path(fmt.Sprint("replica", i))))
		testkit.Check(d, os.RemoveAll(d.path(fmt.Sprint("replica", i, ".witness"))))
	}
}

func (d *disaster) restore(i int) {
	d.run(append([]string{"cell", "recover", "--from", d.to.url, "--dir", d.path(fmt.Sprint("replica", i))}, d.to.direct...)...)
}

func (d *disaster) recoverArgs(flags ...string) []string {
	return append([]string{"cell", "recover", "--store", d.addrs[0], "--replica", d.addrs[0]}, flags...)
}

// bringBack takes the runbook's steps, up to the one that compares the hosts.
func (d *disaster) bringBack() {
	_ = d.biller.end(syscall.SIGTERM)
	stopped := event.TimeOf(time.Now())
	d.restore(0)
	d.restore(0) // each command can be run again
	for i := range d.replicas {
		d.replicas[i] = d.startReplica(i)
	}
	d.run(d.recoverArgs("--watermark", stopped.String())...)
	d.run(d.recoverArgs("--bills", d.db)...)
}

func (d *disaster) awaitConnected(name string) {
	testkit.Eventually(d, name+" connect", func() bool {
		hosts, _ := d.client.Hosts(d.ctx) // an error shows as no hosts
		for _, h := range hosts {
			if h.Host == name && h.Connected {
				return true
			}
		}
		return false
	})
}

func (d *disaster) wantBilled(want, got map[row]int64) {
	d.Helper()
	all := maps.Clone(want)
	maps.Copy(all, got)
	for r := range all {
		if want[r] != got[r] {
			d.Errorf("%v: billed %d, want %d", r, got[r], want[r])
		}
	}
	if len(want) < 10 {
		d.Errorf("only %d rows", len(want))
	}
}

// The biller has closed windows that the archive lacks, or has yet to read some that only the archive
// has. The archive never heard of one host, nor that another left.
func TestEveryDiskOfACellIsDestroyedAndNoBillDiffersFromWhatRan(t *testing.T) {
	t.Parallel()
	for name, to := range map[string]func(*lab) place{
		"file": (*lab).inDirectory,
		"s3":   func(l *lab) place { return inBucket(s3test.Start(l)) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			d := newDisaster(t, to)
			_, stopA := d.daemon("a")
			_, stopB := d.daemon("b", "--grants")
			stops := []func(){stopA, stopB}
			for round, billerBehind := range []bool{false, true, false} { // after the first, the archive's log is of several lives
				goOn := func() { d.bills() }
				leaver, stopLeaver := d.daemon(fmt.Sprint("leaver", round))
				goOn()
				if billerBehind {
					_ = d.biller.end(syscall.SIGKILL)
					goOn = func() { d.awaitSealed(); d.awaitSealed() }
				}
				goOn()
				d.freezeArchive()
				late, stopLate := d.daemon(fmt.Sprint("late", round))
				stops = append(stops, stopLate)
				goOn()
				stopLeaver()
				d.run("host", "retire", leaver.name, "--store", d.store, "--no-archive")
				_ = leaver.end(syscall.SIGTERM)
				d.destroy(0, 1, 2)

				d.bringBack()
				d.run("host", "adopt", "--from", leaver.dir, "--store", d.store)
				d.awaitConnected(late.name)
				d.run(d.recoverArgs("--confirm")...)
				d.startReaders()
			}
			d.bills()
			for _, stop := range stops {
				stop()
			}
			d.wantBilled(d.ran, d.bills())
			if r := d.awaitArchived(d.to, d.events); len(r.Notes) > 0 {
				t.Error(r.Notes)
			}
			if unresolved := d.run("bills", "--db", d.db, "--unresolved", "--json"); unresolved != "" {
				t.Error(unresolved)
			}
		})
	}
}

// Events that landed after the archive's end are on no disk: one host has deleted them, and one was wiped.
func TestEventsThatNeitherArchiveNorHostHasStallTheCellUntilDeclaredLost(t *testing.T) {
	t.Parallel()
	d := newDisaster(t, (*lab).inDirectory)
	_, stopKeeper := d.daemon("keeper")
	forgetter, stopForgetter := d.daemon("forgetter", "--max-bytes", "2MiB")
	wiped, stopWiped := d.daemon("wiped")
	d.bills()
	d.freezeArchive()
	// The archive's windows go on, as they would if its later checkpoints were lost.
	checkpoints, frozen := d.path("archive/recovery"), d.path("frozen")
	testkit.Check(t, os.CopyFS(frozen, os.DirFS(checkpoints)))
	d.archiver = d.lab.archiver(d.to)
	d.bills()
	stopForgetter()
	stopWiped()
	for range 150 { // these charge nothing, and push what has landed off the journal's disk
		body := fmt.Appendf(nil, `{"type":"reap","tenant":"t","sandbox":"s","labels":{"noise":%q}}`, noise(20<<10))
		testkit.Retry(t, func() error { _, err := forgetter.agent.Append(d.ctx, body, 0); return err })
		d.events++
	}
	d.run("host", "retire", "wiped", "--store", d.store)
	_ = wiped.end(syscall.SIGTERM)
	last := event.TimeOf(time.Now())
	d.bills()
	d.bills()
	testkit.Eventually(t, "their windows, which can trail the checkpoints", func() bool { return d.verify(d.to).To > last })
	d.freezeArchive()
	d.destroy(0, 1, 2)
	testkit.Check(t, os.RemoveAll(checkpoints))
	testkit.Check(t, os.Rename(frozen, checkpoints))

	d.bringBack()
	d.run(d.recoverArgs("--confirm")...)
	d.startReaders()
	for _, stall := range []string{"forgetter/1 (damaged)", "wiped/1 (unreachable)"} {
		testkit.Retry(t, func() error {
			p := d.start("status", "--store", d.store)
			_ = p.wait() // it fails while the cell serves no reads
			if !strings.Contains(p.output(), stall) {
				return fmt.Errorf("no %q in %s", stall, p.output())
			}
			return nil
		})
	}
	for _, name := range []string{"forgetter", "wiped"} {
		d.run("host", "declare-lost", name, "--epoch", "1", "--reason", "gone with the cell", "--yes", "--store", d.store)
	}
	d.bills()
	stopKeeper()
	d.wantBilled(d.ran, d.bills())                             // those events had been billed
	notes := fmt.Sprint(d.awaitArchived(d.to, d.events).Notes) // it keeps the first version of each window
	for _, want := range []string{"sealed again with other events", "may lack events of forgetter/1", "may lack events of wiped/1"} {
		if !strings.Contains(notes, want) {
			t.Errorf("the archive does not say %q: %s", want, notes)
		}
	}
}

// However many replicas are restored, and whatever still runs, only `cell recover` lets one serve.
func TestARestoredReplicaNeverServesTheLifeThatItCameFrom(t *testing.T) {
	t.Parallel()
	d := newDisaster(t, (*lab).inDirectory)
	_, stop := d.daemon("a")
	d.bills()
	d.freezeArchive()
	d.bills()
	restart := func(replicas ...int) {
		d.destroy(replicas...)
		for _, i := range replicas {
			d.restore(i)
			d.replicas[i] = d.startReplica(i)
		}
		time.Sleep(3 * time.Second) // longer than the restart gate and an election
		for _, i := range replicas {
			d.await("restored from an archive", func() string { return get(d.addrs[i], "/readyz") })
		}
	}
	now := func() string { return event.TimeOf(time.Now()).String() }
	restart(0)
	d.refused("needs no recovery", d.recoverArgs("--watermark", now())...)
	stop()
	d.wantBilled(d.ran, d.bills())
	restart(1)
	d.refused(d.addrs[2]+" has more of the log", d.recoverArgs("--watermark", now())...)
	restart(2)
}
