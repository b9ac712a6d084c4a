package opstest

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/bills"
	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/sys/link"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// amended is a record of `plimsoll adjust` or `plimsoll bills`.
type amended struct {
	ID, By, Tenant string
	Start          string `json:"window_start"`
	Dimensions     map[string]string
	RunningUS      int64 `json:"running_us"`
	Values         map[string]int64
	SizesUS        map[string]int64 `json:"sizes_us"`
}

func recordsIn(output string) (records []amended) {
	for line := range strings.Lines(output) {
		if strings.HasPrefix(line, "{") {
			var r amended
			testkit.OK(json.Unmarshal([]byte(line), &r))
			records = append(records, r)
		}
	}
	return records
}

func (d *disaster) adjustArgs(id string, flags ...string) []string {
	return append([]string{"adjust", "--store", d.store, "--db", d.db, "--json", "--tenant", "t", "--reason", "a test", "--id", id}, flags...)
}

func (d *disaster) adjust(id string, flags ...string) []amended {
	d.Helper()
	return recordsIn(d.run(d.adjustArgs(id, flags...)...))
}

// listed waits until the present window has closed, and returns what `plimsoll bills` then prints.
func (d *disaster) listed(flags ...string) []amended {
	d.bills()
	return recordsIn(d.run(append([]string{"bills", "--db", d.db, "--json"}, flags...)...))
}

// meterAndClose has so many of meter n billed to tenant t, and returns the flags that credit an amount for their window.
func (d *disaster) meterAndClose(m *machine, n int) (credit func(n int) []string) {
	m.meter("t", n)
	rows := d.listed("--tenant", "t")
	return func(n int) []string {
		return []string{"--credit", fmt.Sprint("values.n=", n), "--for", rows[len(rows)-1].Start}
	}
}

// wantRebuilt replaces the database with a new one, which must have the same rows under the same ids, and the same amendments.
func (d *disaster) wantRebuilt(flags ...string) {
	d.Helper()
	end := event.TimeOf(time.Now()).Window(time.Second).Add(time.Second).String()
	all := func() []string {
		d.bills()
		lines := slices.Collect(strings.Lines(d.run("bills", "--db", d.db, "--amendments", "--to", end) + d.run("bills", "--db", d.db, "--adjustments", "--lines", "--to", end)))
		for line := range strings.Lines(d.run("bills", "--db", d.db, "--cursor", "start")) {
			if r := recordsIn(line); strings.HasPrefix(line, `{"type":"row"`) && r[0].Start < end {
				lines = append(lines, line)
			}
		}
		return slices.Sorted(slices.Values(lines))
	}
	was := all()
	_ = d.biller.end(syscall.SIGKILL)
	d.db = d.path("rebuilt.db")
	d.startTally(append(flags, "--new-db")...)
	if now := all(); !slices.Equal(now, was) {
		d.Errorf("the bills were\n%s\nand a new database has\n%s", was, now)
	}
}

func TestVoidsAndCreditsCancelWhatWasChargedAndAreUndone(t *testing.T) {
	l := newLab(t)
	d, m := &disaster{lab: l, db: l.path("bills.db")}, l.machine("m").boot(l.store)
	d.startTally()
	save := func(kind, sandbox, fields string) event.Time {
		return testkit.Must(m.agent.Append(l.ctx, fmt.Appendf(nil, `{"type":%q,"tenant":"t","sandbox":%q%s}`, kind, sandbox, fields), 0))[0].Time
	}
	const terms = `,"values":{"vcpu_milli":2000,"lease_ms":600000},"sizes":{"gpu":4},"dimensions":{"gpu_type":"h100"}`
	began, kept := save("claim", "bad", terms), save("claim", "good", terms)
	l.awaitSealed()
	save("renew", "bad", `,"values":{"n":7},"sizes":{"gpu":2},"dimensions":{"gpu_type":"a100"}`)
	save("usage", "good", `,"values":{"n":100}`)
	l.awaitSealed()
	l.awaitSealed()
	ran, ended := int64(save("reap", "good", "")-kept), save("reap", "bad", "")
	void := []string{"--void", "--sandbox", "bad", "--from", began.String(), "--to", (ended + 1).String()}
	period := []string{"--sum", "--lines", "--tenant", "t", "--to", ended.Window(time.Second).Add(time.Second).String()}
	sum := func(flags ...string) string { return fmt.Sprint(d.listed(slices.Concat(period, flags)...)) }
	billed, asUsed := sum(), sum("--as-used")

	l.refused("closed and proven", d.adjustArgs("v", "--void", "--sandbox", "bad", "--from", began.String(), "--to", began.Add(time.Hour).String())...)
	l.refused("charged nothing", d.adjustArgs("v", "--void", "--sandbox", "none", "--from", began.String(), "--to", ended.String())...)
	l.refused("inside a window", d.adjustArgs("c", "--credit", "values.n=1", "--for", (began|1).String())...)
	l.refused("has no bill", d.adjustArgs("c", "--credit", "values.n=1", "--for", "2020-01-01T00:00:00Z")...)
	l.refused("must be a closed window", d.adjustArgs("c", "--credit", "values.n=1", "--for", "2199-01-01T00:00:00Z")...)
	l.refused("no amendment", d.adjustArgs("u", "--undo", "v")...)
	dry := d.adjust("v", append(void, "--dry-run")...)
	if len(dry) != 2 || dry[0].RunningUS+dry[1].RunningUS != int64(began-ended) || dry[0].Values["n"] != -7 || len(d.listed("--amendments")) > 0 {
		t.Fatalf("the dry run has %+v", dry)
	}

	if only := d.adjust("v", append(void, "--dry-run", "--time-only")...); only[0].RunningUS != dry[0].RunningUS || len(only[0].Values) > 0 {
		t.Errorf("with --time-only it has %+v", only)
	}

	first := d.adjust("v", void...)
	l.refused("already covers", d.adjustArgs("other", void...)...)
	l.refused("is taken", d.adjustArgs("v", append(void, "--time-only")...)...)
	good := fmt.Sprint([]amended{
		{Tenant: "t", Dimensions: map[string]string{"gpu_type": "h100"}, RunningUS: ran, SizesUS: map[string]int64{"gpu": 4 * ran}},
		{Tenant: "t", Values: map[string]int64{"n": 100}},
	})
	if got := sum("--as-used"); got != good || sum() != billed {
		t.Errorf("as used, the sum is %s, want %s", got, good)
	}
	if again, record := d.adjust("v", void...), d.listed("--amendments"); fmt.Sprint(again, record) != fmt.Sprint(first, first) {
		t.Errorf("the void was %+v, its retry is %+v, and the record has %+v", first, again, record)
	}

	save("reap", "bad", fmt.Sprintf(`,"time":%q`, ended.Add(-time.Second)))
	l.await("voided,t,bad,,v\n", func() string { return d.run("bills", "--db", d.db, "--unresolved") })
	d.adjust("undo-v", "--undo", "v")
	if said := d.run(d.adjustArgs("v", void...)...); !strings.Contains(said, `"undo-v" has undone it`) {
		t.Errorf("a repeat of the undone void says %s", said)
	}
	d.adjust("v2", void...)
	d.adjust("c", "--credit", "sizes_us.gpu=1s", "--credit", "running_us=5", "--dimension", "gpu_type=h100", "--for", began.Window(time.Second).String())
	if got := d.listed(append(period, "--as-used")...); got[0].SizesUS["gpu"] != 4*ran-1e6 || got[0].RunningUS != ran-5 {
		t.Errorf("as used, the credited sum is %+v", got)
	}
	d.adjust("undo-c", "--undo", "c")
	if got := sum("--as-used"); got != good || good == asUsed {
		t.Errorf("as used, the sum is %s, want %s", got, good)
	}
	d.wantRebuilt()
}

func TestOnlyAnOperatorCanAmendAndItsCertificateNamesIt(t *testing.T) {
	t.Parallel()
	l := startLab(t, labOptions{replicas: 1, name: "test", tls: true})
	d, host, biller := &disaster{lab: l, db: l.path("bills.db")}, l.issue("host", "m"), l.issue("biller", "biller")
	d.startTally("--tls-dir", biller)
	credit := d.meterAndClose(l.machine("m").boot(l.store, "--tls-dir", host), 10)
	for _, dir := range []string{host, biller, l.issue("reader", "reader")} {
		l.refused("operator", d.adjustArgs("c", append(credit(1), "--tls-dir", dir)...)...)
		network := testkit.Must(link.New(link.Options{TLSDir: dir}))
		if err := network.Call(l.ctx, l.addrs[0], http.MethodPost, "/v1/amendments", bills.Amendment{}, nil); cell.CodeOf(err) != cell.Forbidden {
			t.Errorf("%s gets %v", dir, err)
		}
	}
	d.adjust("c", append(credit(3), "--tls-dir", l.issue("operator", "support"))...)
	if record := d.listed("--amendments"); len(record) != 1 || record[0].By != "support" || d.metered() != 7 {
		t.Errorf("the record has %+v", record)
	}
}

// Operators credit a tenant, and repeat each command until it succeeds, while replicas and billers are killed under load.
func TestP7EachCreditIsInTheRowThatItsCommandNamedWhateverIsKilled(t *testing.T) {
	t.Parallel()
	whileAway := map[string]string{"by tenant": "was charged nothing", "at the cutoff": "needs windows that are closed and proven"}
	for name, flags := range map[string][]string{"by tenant": {"--by-tenant"}, "at the cutoff": {"--close-at", "cutoff"}} {
		t.Run(name, func(t *testing.T) {
			l := startLab(t, labOptions{replicas: 3, name: "test"})
			d := &disaster{lab: l, db: l.path("bills.db"), ran: map[row]int64{}}
			d.startTally(flags...)
			m, stopLoad := d.daemon("busy", "--grants")
			m.save("reap") // the cell lists a host before that has heard of it
			credit, away := d.meterAndClose(m, 1), l.machine("away").boot(l.store, "--grants")
			other := d.biller
			d.startTally(flags...)

			var mu sync.Mutex
			var made atomic.Int64
			want := map[string]int64{} // by window
			stop := testkit.Background(t, func(ctx context.Context) error {
				for n := 1; ctx.Err() == nil; n++ {
					args := d.adjustArgs(fmt.Sprint("c", n), credit(n)...)
					first := d.start(args...)
					if n%3 == 0 {
						time.Sleep(time.Duration(n%40) * time.Millisecond) // it may be killed at any point
						first.signal(syscall.SIGKILL)
					}
					second := d.start(args...)
					for second.wait() != nil && l.ctx.Err() == nil {
						second = d.start(args...)
					}
					_ = first.wait()
					mu.Lock()
					want[recordsIn(second.output())[0].Start] -= int64(n)
					mu.Unlock()
					made.Add(1)
				}
				return nil
			})
			awaitMore := func() {
				enough := made.Load() + 4
				testkit.Eventually(t, "more credits", func() bool { return made.Load() >= enough })
			}
			awaitMore()
			_ = away.end(syscall.SIGKILL)
			for i := range d.replicas {
				_ = d.replicas[i].end(syscall.SIGKILL)
				_ = other.end(syscall.SIGKILL)
				awaitMore()
				d.replicas[i], other = d.startReplica(i), d.biller
				d.startTally(flags...)
				awaitMore()
				now := event.TimeOf(time.Now()).Window(time.Second).String()
				testkit.Retry(t, func() error { return d.start("bills", "--db", d.db, "--tenant", "t", "--to", now).wait() })
			}
			stop()
			stopLoad()
			end := event.TimeOf(time.Now()).Window(time.Second)
			testkit.Retry(t, func() error { return d.start("bills", "--db", d.db, "--tenant", "t", "--to", end.String()).wait() })
			void := []string{"--void", "--sandbox", "s", "--from", (end - 1).String(), "--to", end.String()}
			l.await(whileAway[name], func() string { // the biller may have yet to save its state
				p := d.start(d.adjustArgs("v", void...)...)
				_ = p.wait()
				return p.output()
			})
			away.process = l.start(away.args(l.store, "--grants")...)
			_ = other.end(syscall.SIGKILL)

			got := map[string]int64{}
			for _, r := range d.listed("--adjustments", "--tenant", "t") {
				got[r.Start] += r.Values["n"]
			}
			if record := d.listed("--amendments"); !maps.Equal(got, want) || len(record) != int(made.Load()) {
				t.Errorf("the rows have %v, want %v; the record has %d of %d", got, want, len(record), made.Load())
			}
			d.wantRebuilt(flags...)
		})
	}
}

// One credit is in the archive, one was billed after its end, and one was neither.
func TestP7ARecoveryRestoresTheBilledAmendmentsAndARepeatAnyOther(t *testing.T) {
	t.Parallel()
	for name, withBills := range map[string]bool{"with the bills": true, "without": false} {
		t.Run(name, func(t *testing.T) {
			l := newLab(t)
			d, m := &disaster{lab: l, to: l.inDirectory(), db: l.path("bills.db"), archiver: l.archiver(l.inDirectory())}, l.machine("m").boot(l.store)
			d.startTally()
			credit := d.meterAndClose(m, 111)
			d.adjust("archived", credit(1)...)
			d.freezeArchive()
			billed := d.adjust("billed", credit(10)...)
			d.bills()
			_ = d.biller.end(syscall.SIGKILL)
			d.adjust("neither", credit(100)...)

			d.destroy(0)
			d.restore(0)
			d.replicas[0] = d.startReplica(0)
			d.run(d.recoverArgs("--watermark", rightNow())...)
			d.awaitConnected("m")
			if !withBills {
				d.run(d.recoverArgs("--confirm", "--no-bills")...)
			} else if said := d.run(d.recoverArgs("--bills", d.db)...); !strings.Contains(said, "all 2 amendments that were billed, of which it had lost 1") {
				t.Fatal(said)
			} else {
				l.refused("until its recovery is confirmed", d.adjustArgs("neither", append(credit(100), "--row", "next")...)...)
				d.run(d.recoverArgs("--confirm")...)
			}
			d.startTally()
			if again := d.adjust("billed", credit(10)...); again[0].Start != billed[0].Start || d.metered() != 100 {
				t.Errorf("the credit was %+v and is %+v, and %d are billed", billed, again, d.metered())
			}
			d.adjust("archived", credit(1)...)
			if d.adjust("neither", append(credit(100), "--row", "next")...); d.metered() != 0 {
				t.Errorf("%d are billed", d.metered())
			}
			d.wantRebuilt()
		})
	}
}

// A late meter is billed after the archive's end, and is then lost with its host. Its own window is not sealed again.
func TestBug4021AVoidIsRefusedIfARecoveryMayHaveLostALateMeter(t *testing.T) {
	l := newLab(t)
	d, m := &disaster{lab: l, to: l.inDirectory(), db: l.path("bills.db"), archiver: l.archiver(l.inDirectory())}, l.machine("m").boot(l.store)
	d.startTally()
	use := func(tenant, fields string) event.Time {
		return testkit.Must(m.agent.Append(l.ctx, fmt.Appendf(nil, `{"type":"usage","tenant":%q,"sandbox":"s","values":{"n":1}%s}`, tenant, fields), 0))[0].Time
	}
	from, to := use("t", ""), use("punctual", "")+1
	d.bills()
	d.freezeArchive()
	use("t", fmt.Sprintf(`,"time":%q`, from))
	awaitVoid := func(tenant, words string) {
		l.await(words, func() string {
			p := d.start(d.adjustArgs("v", "--tenant", tenant, "--void", "--sandbox", "s", "--from", from.String(), "--to", to.String(), "--dry-run")...)
			_ = p.wait()
			return p.output()
		})
	}
	awaitVoid("t", `"n":-2`)
	_ = m.end(syscall.SIGKILL)
	d.destroy(0)
	_ = d.biller.end(syscall.SIGTERM)
	d.restore(0)
	d.replicas[0] = d.startReplica(0)
	d.run(d.recoverArgs("--watermark", rightNow())...)
	d.run(d.recoverArgs("--bills", d.db)...)
	d.lose("m")
	d.run(d.recoverArgs("--confirm")...)
	awaitVoid("t", "has closed no window since")
	d.startTally()
	awaitVoid("t", "are not known")
	awaitVoid("punctual", `"n":-1`)
}

func TestOneCellTakesTheAmendmentsAndTheNextTakesOverWhenItIsDropped(t *testing.T) {
	t.Parallel()
	a, b := startLab(t, labOptions{replicas: 1, name: "a"}), startLab(t, labOptions{replicas: 1, name: "b"})
	d, both := &disaster{lab: a, db: a.path("bills.db")}, a.store+";"+b.store
	d.biller = d.start("tally", "--store", both, "--db", d.db)
	credit := d.meterAndClose(b.machine("m").boot(b.store), 111)
	window := credit(1)[3]
	void := []string{"--void", "--sandbox", "s", "--from", window, "--to", testkit.Must(event.ParseTime(window)).Add(time.Second).String(), "--dry-run"}
	a.refused("must be read from cell b too", d.adjustArgs("v", void...)...)
	if dry := d.adjust("v", append(void, "--store", b.store)...); dry[0].Values["n"] != -111 {
		t.Errorf("the void has %+v", dry)
	}
	inB := &disaster{lab: b, db: d.db}
	b.refused(`cell "a" takes`, inB.adjustArgs("first", credit(1)...)...)
	d.adjust("first", credit(1)...)
	_ = d.biller.end(syscall.SIGTERM)
	d.adjust("last", credit(10)...)

	d.biller = d.start("tally", "--store", both, "--db", d.db, "--drop-cell", "a")
	a.await("dropped a cell", d.biller.output)
	a.refused(`cell "b" takes`, d.adjustArgs("next", credit(100)...)...)
	inB.adjust("last", credit(10)...)
	b.refused("may have this one already", inB.adjustArgs("next", credit(100)...)...)
	inB.adjust("undo", "--undo", "first", "--row", "next")
	if inB.adjust("next", append(credit(100), "--row", "next")...); d.metered() != 1 || len(testkit.Must(b.client.Amendments(b.ctx, 0)).Amendments) != 4 {
		t.Errorf("%d are billed, with %+v", d.metered(), d.listed("--amendments"))
	}
}
