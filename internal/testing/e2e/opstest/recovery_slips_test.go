package opstest

import (
	"encoding/json"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func rightNow() string { return event.TimeOf(time.Now()).String() }

// meter adds n to a tenant's meter, one event at a time.
func (m *machine) meter(tenant string, n int) {
	line := fmt.Sprintf(`{"type":"reap","tenant":%q,"sandbox":"s","values":{"n":1}}`+"\n", tenant)
	testkit.Must(m.agent.Append(m.lab.ctx, []byte(strings.Repeat(line, n)), 0))
}

func (d *disaster) metered() (n int64) {
	d.bills()
	for line := range strings.Lines(d.run("bills", "--db", d.db, "--json")) {
		var r struct{ Values map[string]int64 }
		testkit.Check(d, json.Unmarshal([]byte(line), &r))
		n += r.Values["n"]
	}
	return n
}

func (d *disaster) lose(name string) {
	testkit.Retry(d, func() error {
		return d.start("host", "declare-lost", name, "--epoch", "1", "--reason", "presumed dead", "--yes", "--store", d.store).wait()
	})
}

// A host's events are billed after the archive's end, and it is declared lost. Its disk turns up after the recovery.
func TestP7ASlipInARecoveryIsCorrectedAndNothingIsBilledTwice(t *testing.T) {
	t.Parallel()
	for name, slip := range map[string]func(d *disaster, low, died, stale string){
		"a low watermark, which the bills show": func(d *disaster, low, _, _ string) {
			d.run(d.recoverArgs("--watermark", low)...)
			if said := d.run(d.recoverArgs("--bills", d.db)...); !strings.Contains(said, "was too low") {
				d.Error(said)
			}
		},
		"a low watermark, given again": func(d *disaster, low, died, _ string) {
			d.run(d.recoverArgs("--watermark", low)...)
			d.run(d.recoverArgs("--watermark", died)...)
			if said := d.run(d.recoverArgs("--bills", d.db)...); strings.Contains(said, "was too low") {
				d.Error(said)
			}
		},
		"stale bills": func(d *disaster, _, died, stale string) {
			d.run(d.recoverArgs("--watermark", died)...)
			d.run(d.recoverArgs("--bills", stale)...)
			d.run(d.recoverArgs("--bills", d.db)...)
			d.refused("have closed more", d.recoverArgs("--bills", stale)...)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			d := newDisaster(t, (*lab).inDirectory)
			d.machine("steady").boot(d.store)
			h := d.machine("h").boot(d.store)
			d.bills()
			d.freezeArchive()
			low := rightNow()
			d.bills()
			testkit.Check(t, d.biller.end(syscall.SIGTERM))
			stale := d.path("stale.db")
			testkit.Check(t, os.WriteFile(stale, []byte(readFile(d.db)), 0o600))
			d.biller = d.start("tally", "--store", d.store, "--db", d.db)
			h.meter("t", 100)
			d.bills()
			_ = h.end(syscall.SIGTERM)
			d.lose("h")
			d.bills()
			d.destroy(0, 1, 2)
			_ = d.biller.end(syscall.SIGTERM)

			d.restore(0)
			for i := range d.replicas {
				d.replicas[i] = d.startReplica(i)
			}
			slip(d, low, rightNow(), stale)
			d.lose("h")
			d.run(d.recoverArgs("--confirm")...)
			d.startReaders()
			d.bills()
			h.boot(d.store).meter("t", 1)
			testkit.Eventually(t, "its new event billed", func() bool { return d.metered() > 100 })
			if n := d.metered(); n != 101 {
				t.Errorf("101 events were saved, and %d billed", n)
			}
			d.refused("keep its disk: 100 of its events", "host", "retire", "h", "--store", d.store)
			if !strings.Contains(h.output(), "keep this disk") {
				t.Error("the agent has not warned of the events that it holds")
			}
		})
	}
}

func TestBug5445ASurvivorFromBeforeTheFirstEventTakesTheBills(t *testing.T) {
	t.Parallel()
	l := startLab(t, labOptions{replicas: 3, name: "test"})
	d := &disaster{lab: l, to: l.inDirectory(), db: l.path("bills.db")}
	d.archiver = l.archiver(d.to)
	h := d.machine("h").boot(d.store)
	d.freezeArchive()
	later := d.verify(d.to).Checkpoint.Add(3 * time.Second)
	testkit.Eventually(t, "a later window", func() bool { return testkit.Must(d.client.Watermark(d.ctx)).Watermark > later })
	h.meter("t", 100)
	d.biller = d.start("tally", "--store", d.store, "--db", d.db)
	d.bills()
	d.destroy(0, 1, 2)

	d.bringBack()
	d.run(d.recoverArgs("--confirm")...)
	d.biller = d.start("tally", "--store", d.store, "--db", d.db)
	h.meter("t", 1)
	testkit.Eventually(t, "its new event billed", func() bool { return d.metered() > 100 })
	if n := d.metered(); n != 101 {
		t.Errorf("101 events were saved, and %d billed", n)
	}
}

func TestBillsCanHoldATenantWithTheLongestName(t *testing.T) {
	t.Parallel()
	l := startLab(t, labOptions{replicas: 1, name: "test"})
	d := &disaster{lab: l, to: l.inDirectory(), db: l.path("bills.db")}
	d.biller, d.archiver = d.start("tally", "--store", d.store, "--db", d.db, "--by-tenant"), l.archiver(d.to)
	d.machine("steady").boot(d.store, "--grants")
	away := d.machine("away").boot(d.store, "--grants")
	d.bills()
	d.freezeArchive()
	tenant := strings.Repeat("<", 60<<10) // JSON takes six bytes for each
	testkit.Retry(t, func() error {
		_, err := away.agent.Append(l.ctx, fmt.Appendf(nil, `{"type":"claim","tenant":%q,"sandbox":"s"}`, tenant), 0)
		return err
	})
	d.bills()
	_ = away.end(syscall.SIGKILL)
	later := event.TimeOf(time.Now()).Window(time.Second).Add(3 * time.Second).String()
	testkit.Retry(t, func() error { return d.start("bills", "--db", d.db, "--tenant", "other", "--to", later).wait() })
	d.destroy(0)
	d.bringBack()
}

// The live replicas cannot dial the trial's, so it never hears them.
func TestADrillCannotRecoverACellThatServes(t *testing.T) {
	t.Parallel()
	d := newDisaster(t, (*lab).inDirectory)
	d.freezeArchive()
	trial, dir := d.freeAddr(), d.path("trial")
	d.run("cell", "recover", "--from", d.to.url, "--dir", dir)
	d.start("store", "--dir", dir, "--listen", trial, "--advertise", d.freeAddr(), "--witness-dir", dir+".witness")
	d.refused("needs no recovery", "cell", "recover", "--store", trial, "--replica", trial, "--watermark", rightNow())
	d.awaitSealed()
}

func TestNeitherARestoreNorAReplicaChangesADirectoryThatIsInUse(t *testing.T) {
	t.Parallel()
	l := startLab(t, labOptions{replicas: 1, name: "test"})
	d := &disaster{lab: l, to: l.inDirectory()}
	d.archiver = l.archiver(d.to)
	_ = l.machine("journal").boot(l.store).end(syscall.SIGTERM)
	d.freezeArchive()
	testkit.Check(t, l.replicas[0].end(syscall.SIGTERM))
	testkit.Check(t, os.MkdirAll(l.path("home/log"), 0o700))
	testkit.Check(t, os.WriteFile(l.path("home/log/syslog"), []byte("someone else's"), 0o600))
	for name, lost := range map[string]string{"no-manifest": "log/manifest.*", "no-state": "state.*"} {
		testkit.Check(t, os.CopyFS(l.path(name), os.DirFS(l.path("replica0"))))
		for _, file := range testkit.Must(filepath.Glob(l.path(name + "/" + lost))) {
			testkit.Check(t, os.Remove(file))
		}
	}
	contents := func(dir string) map[string]string {
		all := map[string]string{}
		testkit.Check(t, filepath.WalkDir(dir, func(path string, _ fs.DirEntry, err error) error {
			all[path] = readFile(path)
			return err
		}))
		return all
	}
	for _, name := range []string{"home", "journal", "replica0", "no-manifest", "no-state"} {
		before := contents(l.path(name))
		l.refused("an empty directory", "cell", "recover", "--from", d.to.url, "--dir", l.path(name))
		if !maps.Equal(before, contents(l.path(name))) {
			t.Errorf("%s was changed", name)
		}
	}
	l.refused("syslog is no part of a log", "store", "--dir", l.path("home"), "--listen", l.freeAddr(), "--witness-dir", l.path("witness"))

	// An empty replica has only just been set up.
	empty := l.start("store", "--dir", l.path("new"), "--listen", l.addrs[0], "--witness-dir", l.path("witness"))
	l.await("it is empty", func() string { return get(l.addrs[0], "/readyz") })
	testkit.Check(t, empty.end(syscall.SIGTERM))
	l.run("cell", "recover", "--from", d.to.url, "--dir", l.path("new"))
}

// The host first started after the archive's end, and is down. An event that it has not landed may wait for
// the confirmation, and its adoption with it.
func TestP6ARecoveryIsNotConfirmedWhileTheBillsNameAHostThatItForgot(t *testing.T) {
	t.Parallel()
	for name, unlanded := range map[string]int{"all had landed": 0, "one had not": 1, "one had not, in a sealed window": 1} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			d := newDisaster(t, (*lab).inDirectory)
			d.machine("steady").boot(d.store)
			d.bills()
			d.freezeArchive()
			late := d.machine("late").boot(d.store)
			late.meter("t", 10)
			d.bills()
			d.bills()
			d.destroy(0, 1, 2)
			if unlanded > 0 {
				late.meter("t", unlanded)
			}
			_ = late.end(syscall.SIGTERM)
			if strings.HasSuffix(name, "sealed window") {
				time.Sleep(time.Second) // so the recovery's watermark is in a later one
			}
			d.bringBack()
			d.awaitConnected("steady")
			d.refused("a journal that the cell does not know", d.recoverArgs("--confirm")...)
			adoption := d.start("host", "adopt", "--from", late.dir, "--store", d.store)
			if unlanded == 0 {
				testkit.Check(t, adoption.wait())
			}
			testkit.Eventually(t, "the adoption to end, or to say what it waits for", func() bool {
				return strings.Contains(adoption.output(), "has left the watermark") || strings.Contains(adoption.output(), "`--confirm`")
			})
			d.run(d.recoverArgs("--confirm")...)
			testkit.Check(t, adoption.wait())
			d.startReaders()
			if n := d.metered(); n != int64(10+unlanded) {
				t.Errorf("%d events were saved, and %d billed", 10+unlanded, n)
			}
		})
	}
}

// loseArchivedEvents leaves a recovered cell whose archive has windows that the biller had not closed.
// The 100 events in them are lost with their host.
func loseArchivedEvents(t *testing.T) *disaster {
	d := newDisaster(t, (*lab).inDirectory)
	d.machine("steady").boot(d.store)
	h := d.machine("h").boot(d.store)
	d.bills()
	d.freezeArchive()
	_ = d.biller.end(syscall.SIGTERM)
	// The archive's windows go on, as they do past a survivor that lags.
	checkpoints, frozen := d.path("archive/recovery"), d.path("frozen")
	testkit.Check(t, os.CopyFS(frozen, os.DirFS(checkpoints)))
	d.archiver = d.lab.archiver(d.to)
	d.awaitSealed()
	h.meter("t", 100)
	d.awaitArchived(d.to, 102) // each boot saves one
	_ = d.archiver.end(syscall.SIGKILL)
	_ = h.end(syscall.SIGKILL)
	d.destroy(0, 1, 2)
	testkit.Check(t, os.RemoveAll(checkpoints))
	testkit.Check(t, os.Rename(frozen, checkpoints))

	d.bringBack()
	d.lose("h")
	d.run(d.recoverArgs("--confirm")...)
	return d
}

func (d *disaster) wantOnlyTheBilledVersionsForQueries() {
	d.startReaders()
	billed := d.metered()
	if notes := fmt.Sprint(d.awaitArchived(d.to, 2+billed).Notes); billed != 0 || !strings.Contains(notes, "resealed/") {
		d.Errorf("%d were billed, and the archive says %s", billed, notes)
	}
}

func TestQueriesOfTheArchiveFindTheVersionOfAWindowThatWasBilled(t *testing.T) {
	t.Parallel()
	loseArchivedEvents(t).wantOnlyTheBilledVersionsForQueries()
}

func TestQueriesOfTheArchiveFindTheVersionThatWasBilledInALifeThatNoArchiverSaw(t *testing.T) {
	t.Parallel()
	d := loseArchivedEvents(t)
	d.biller = d.start("tally", "--store", d.store, "--db", d.db)
	d.bills()
	_ = d.biller.end(syscall.SIGTERM)
	d.destroy(1, 2)
	d.replicas[1], d.replicas[2] = d.startReplica(1), d.startReplica(2)
	stopped := rightNow()
	testkit.Retry(t, func() error { return d.start(d.recoverArgs("--watermark", stopped)...).wait() })
	d.run(d.recoverArgs("--bills", d.db)...)
	testkit.Retry(t, func() error { return d.start(d.recoverArgs("--confirm")...).wait() })
	d.wantOnlyTheBilledVersionsForQueries()
}

func TestP1AHostThatEnrolledInARecoveryLandsAfterThatIsGivenUp(t *testing.T) {
	t.Parallel()
	d := newDisaster(t, (*lab).inDirectory)
	steady := d.machine("steady").boot(d.store)
	d.bills()
	_ = d.replicas[1].end(syscall.SIGKILL)
	_ = d.replicas[2].end(syscall.SIGKILL)
	_ = d.biller.end(syscall.SIGTERM)
	_ = d.archiver.end(syscall.SIGTERM)
	stopped := rightNow()
	testkit.Retry(t, func() error { return d.start(d.recoverArgs("--watermark", stopped)...).wait() })
	d.run(d.recoverArgs("--bills", d.db)...)
	late := d.machine("late").boot(d.store)
	late.meter("t", 100)
	steady.meter("t", 10)
	d.destroy(0)
	for i := range d.replicas {
		d.replicas[i] = d.startReplica(i)
	}
	late.meter("t", 1)
	d.startReaders()
	testkit.Eventually(t, "every event billed", func() bool { return d.metered() >= 111 })
	if n := d.metered(); n != 111 {
		t.Errorf("111 events were saved, and %d billed", n)
	}
}

func TestP6TheBillsNameAForgottenHostWhileAnotherIsAway(t *testing.T) {
	t.Parallel()
	d := newDisaster(t, (*lab).inDirectory)
	away := d.machine("away").boot(d.store)
	d.bills()
	d.freezeArchive()
	late := d.machine("late").boot(d.store)
	late.meter("t", 10)
	d.bills()
	d.bills()
	d.destroy(0, 1, 2)
	_, _ = late.end(syscall.SIGTERM), away.end(syscall.SIGTERM)
	d.bringBack()
	d.refused("a journal that the cell does not know, of late", d.recoverArgs("--confirm")...)
}
