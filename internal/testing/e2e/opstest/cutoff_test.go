package opstest

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/bills"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// leave kills a host's agent, with so many metered events saved that have not landed.
func (m *machine) leave(events int) {
	l := m.lab
	l.awaitSealed()
	_ = m.end(syscall.SIGKILL)
	l.replicas[0].signal(syscall.SIGSTOP)
	m.boot(l.store).meter("t", events)
	_ = m.end(syscall.SIGKILL)
	l.replicas[0].signal(syscall.SIGCONT)
}

func (m *machine) comeBack() { m.process = m.lab.start(m.args(m.lab.store)...) }

func (d *disaster) startTally(flags ...string) {
	d.biller = d.start(append([]string{"tally", "--store", d.store, "--db", d.db}, flags...)...)
}

// awaitWindow returns the first window to end after the present that has passed just the given hosts, and is complete if there is none.
func (d *disaster) awaitWindow(passed ...string) (found bills.Window) {
	d.Helper()
	from := event.TimeOf(time.Now()).Window(time.Second)
	testkit.Retry(d, func() error {
		p := d.start("bills", "--db", d.db, "--cursor", "start")
		_ = p.wait() // a failure shows as no window
		for line := range strings.Lines(p.output()) {
			if found = (bills.Window{}); !strings.HasPrefix(line, `{"type":"window"`) || json.Unmarshal([]byte(line), &found) != nil || found.Start < from {
				continue
			}
			isHost := func(p bills.Passed, host string) bool { return p.Host == host }
			slices.SortFunc(found.Passed, func(a, b bills.Passed) int { return strings.Compare(a.Host, b.Host) })
			if slices.EqualFunc(found.Passed, passed, isHost) && (found.CompleteThrough == found.End) == (len(passed) == 0) {
				return nil
			}
		}
		return fmt.Errorf("no window passes %v; the last is %+v", passed, found)
	})
	return found
}

// billsSay wants the command to succeed, and to print some words.
func (d *disaster) billsSay(words string, flags ...string) {
	d.Helper()
	p := d.start(append([]string{"bills", "--db", d.db}, flags...)...)
	if testkit.Check(d, p.wait()); !strings.Contains(p.output(), words) {
		d.Errorf("bills %v lacks %q:\n%s", flags, words, p.output())
	}
}

func TestTheCutoffEndsAStallAndAnotherDatabaseGivesTheSameRows(t *testing.T) {
	l := newLab(t)
	d, addr := &disaster{lab: l, db: l.path("bills.db")}, l.freeAddr()
	l.refused("leave out --by-tenant", "tally", "--store", l.store, "--db", d.db, "--close-at", "cutoff", "--by-tenant")
	here, away := l.machine("here").boot(l.store), l.machine("away").boot(l.store)
	d.startTally()
	away.claim("t")
	d.awaitWindow()
	away.leave(100)
	here.meter("t", 10)
	_ = d.biller.end(syscall.SIGTERM)

	d.startTally("--close-at", "cutoff", "--metrics-listen", addr)
	cut := d.awaitWindow("away")
	if said := d.biller.output(); strings.Contains(said, "the cells have changed") {
		t.Errorf("the change of the flag is logged as a fault:\n%s", said)
	}
	to := []string{"--to", cut.End.String()}
	if billed := d.metered(); billed != 10 {
		t.Errorf("%d are billed while the host is away", billed)
	}
	d.billsSay(fmt.Sprintf(`proven only through %v, and the later windows were closed without some hosts, 1 in all`, cut.CompleteThrough), to...)
	d.billsSay(`"passed":[{"cell":"test","host":"away","epoch":1,`, "--windows", "--json")
	d.billsSay("sb-away", "--explain", "--tenant", "t")
	l.awaitMetric(addr, "plimsoll_biller_passed_hosts", 1)
	l.await(fmt.Sprintf(`"complete_through":"%v","passed":[{"cell":"test","host":"away"`, cut.CompleteThrough), func() string { return get(addr, "/v1/usage?tenant=t") })
	rows := func() string { return d.run(append([]string{"bills", "--db", d.db, "--json"}, to...)...) }
	closed := rows()

	_ = d.biller.end(syscall.SIGKILL)
	d.startTally("--close-at", "cutoff", "--metrics-listen", addr)
	away.comeBack()
	proof := d.awaitWindow()
	l.awaitMetric(addr, "plimsoll_biller_complete_through_timestamp_seconds", float64(proof.End)/1e6)
	if billed := d.metered(); billed != 110 || rows() != closed {
		t.Errorf("%d are billed; the rows were\n%s\nand are\n%s", billed, closed, rows())
	}
	d.billsSay("has since been billed in later windows", to...)
	d.billsSay(`"values":{"n":100}`, "--adjustments", "--json")

	to[1] = proof.End.String()
	closed = rows()
	_ = d.biller.end(syscall.SIGKILL)
	d.db = l.path("new.db")
	d.startTally("--new-db") // with no --close-at
	if d.awaitWindow(); rows() != closed {
		t.Errorf("the rows were\n%s\nand a new database has\n%s", closed, rows())
	}
	l.await("windows close at the watermark", d.biller.output)
}

func TestTheCutoffListsALossInTheNextWindowAndForTheRangesThatItTouches(t *testing.T) {
	l := newLab(t)
	d := &disaster{lab: l, db: l.path("bills.db")}
	l.machine("here").boot(l.store)
	away := l.machine("away").boot(l.store)
	d.startTally("--close-at", "cutoff")
	away.leave(100)
	cut := d.awaitWindow("away")
	d.lose("away")
	d.awaitWindow()
	d.billsSay("usage may be missing: a loss is declared", "--to", cut.End.String())
	if billed := d.metered(); billed != 0 {
		t.Errorf("%d are billed", billed)
	}
}

// One host's late events are billed after the archive's end, and another's are not. Both land again in windows that are closed.
func TestP7ARecoveryUnderTheCutoffBillsEachLateEventOnce(t *testing.T) {
	t.Parallel()
	for name, withBills := range map[string]bool{"with the bills": true, "without": false} {
		t.Run(name, func(t *testing.T) {
			l := newLab(t)
			d := &disaster{lab: l, to: l.inDirectory(), db: l.path("bills.db"), archiver: l.archiver(l.inDirectory())}
			here, billed, unbilled := l.machine("here").boot(l.store), l.machine("billed").boot(l.store), l.machine("unbilled").boot(l.store)
			d.startTally("--close-at", "cutoff")
			d.awaitWindow()
			d.freezeArchive()
			_ = billed.end(syscall.SIGKILL)
			_ = unbilled.end(syscall.SIGKILL)
			l.replicas[0].signal(syscall.SIGSTOP)
			billed.boot(l.store).meter("t", 10)
			unbilled.boot(l.store).meter("t", 100)
			_ = billed.end(syscall.SIGKILL)
			_ = unbilled.end(syscall.SIGKILL)
			l.replicas[0].signal(syscall.SIGCONT)
			here.meter("t", 1)
			d.awaitWindow("billed", "unbilled")
			billed.comeBack()
			if d.awaitWindow("unbilled"); d.metered() != 11 {
				t.Fatalf("%d are billed before the recovery", d.metered())
			}

			_ = d.biller.end(syscall.SIGKILL)
			d.destroy(0)
			d.restore(0)
			d.replicas[0] = d.startReplica(0)
			d.run(d.recoverArgs("--watermark", rightNow())...)
			unbilled.comeBack()
			for _, host := range []string{"here", "billed", "unbilled"} {
				d.awaitConnected(host)
			}
			if withBills {
				d.run(d.recoverArgs("--bills", d.db)...)
				d.run(d.recoverArgs("--confirm")...)
			} else {
				d.run(d.recoverArgs("--confirm", "--no-bills")...)
			}
			d.startTally("--close-at", "cutoff")
			testkit.Eventually(t, "the events to be billed", func() bool { return d.metered() >= 111 })
			d.awaitWindow()
			if unresolved := d.run("bills", "--db", d.db, "--unresolved"); d.metered() != 111 || strings.Contains(unresolved, "resealed") {
				t.Errorf("%d are billed, and these are unresolved:\n%s", d.metered(), unresolved)
			}
			_ = d.biller.end(syscall.SIGKILL)
			l.refused("only the earlier database knows", "tally", "--store", l.store, "--db", l.path("new.db"), "--new-db")
		})
	}
}

// The bills tell the cell that no window since its archive's end had a late event, and how the database closes.
func TestBug5011ARecoveryThatLosesNoLateEventLetsTheDatabaseBeReplaced(t *testing.T) {
	l := newLab(t)
	d := &disaster{lab: l, to: l.inDirectory(), db: l.path("bills.db"), archiver: l.archiver(l.inDirectory())}
	here := l.machine("here").boot(l.store)
	d.startTally("--close-at", "cutoff")
	d.awaitWindow()
	d.freezeArchive()
	here.meter("t", 1)
	testkit.Eventually(t, "the event to be billed", func() bool { return d.metered() == 1 })
	d.awaitWindow()
	_ = d.biller.end(syscall.SIGKILL)
	d.destroy(0)
	d.restore(0)
	d.replicas[0] = d.startReplica(0)
	d.run(d.recoverArgs("--watermark", rightNow())...)
	d.awaitConnected("here")
	d.run(d.recoverArgs("--bills", d.db)...)
	d.run(d.recoverArgs("--confirm")...)

	d.db = l.path("new.db")
	d.startTally("--close-at", "cutoff", "--new-db")
	if d.awaitWindow(); d.metered() != 1 {
		t.Errorf("%d are billed", d.metered())
	}
}
