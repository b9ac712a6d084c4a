package opstest

import (
	"encoding/json"
	"net/http"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// reopen lets hosts enrol in a cell that was dropped.
func (l *lab) reopen() {
	request := testkit.Must(http.NewRequestWithContext(l.ctx, http.MethodDelete, "http://"+l.addrs[0]+"/v1/cell/dropped", nil))
	reply, err := http.DefaultClient.Do(request)
	testkit.Check(l, err)
	defer reply.Body.Close()
	if reply.StatusCode != http.StatusNoContent {
		l.Fatal(reply.Status)
	}
}

func TestP7ADroppedCellRefusesNewHostsAndReturningDisks(t *testing.T) {
	t.Parallel()
	l, old := startLab(t, labOptions{replicas: 1, name: "kept"}), startLab(t, labOptions{replicas: 1, name: "old"})
	lost := old.deadMachine("lost")
	testkit.Eventually(t, "the loss", func() bool {
		return old.start("host", "declare-lost", "lost", "--epoch", "1", "--store", old.store, "--reason", "fire", "--yes").wait() == nil
	})
	biller := l.start("tally", "--db", l.path("bills.db"), "--store", l.store, "--store", old.store, "--drop-cell", "old")
	l.await("dropped a cell", biller.output)
	_ = biller.end(syscall.SIGKILL)
	_ = old.replicas[0].end(syscall.SIGTERM)
	old.replicas[0] = old.startReplica(0)

	fresh := old.machine("fresh")
	fresh.process = old.start(fresh.args(old.store)...)
	old.await("has dropped cell", fresh.output)
	if err := fresh.try("claim"); err == nil {
		t.Error("a new host's event was saved")
	}
	adopt := []string{"host", "adopt", "--from", lost.dir, "--store", old.store}
	old.refused("has dropped cell", adopt...)
	landed := func() int { return strings.Count(old.run("read", "--store", old.store, "--host", "lost"), `"sb-lost"`) }
	if n := landed(); n != 1 {
		t.Errorf("%d of its events have landed", n)
	}

	old.reopen()
	fresh.save("claim")
	if old.run(adopt...); landed() != 2 {
		t.Error("the returning disk has not landed")
	}
}

// The archive knows neither of the drop, nor that the cell's host had left.
func TestP7ADroppedCellThatIsRestoredFromBeforeItsDropRefusesNewHosts(t *testing.T) {
	t.Parallel()
	l, old := startLab(t, labOptions{replicas: 1, name: "kept"}), startLab(t, labOptions{replicas: 1, name: "old"})
	d := &disaster{lab: old, to: old.inDirectory(), db: l.path("bills.db"), archiver: old.archiver(old.inDirectory(), "--retain", "1s")}
	leaver := old.machine("leaver").boot(old.store)
	old.awaitState("leaver", "live 1")
	d.biller = l.start("tally", "--db", d.db, "--store", l.store, "--store", old.store, "--drop-cell", "old")
	old.awaitArchived(d.to, 1)
	d.freezeArchive()
	old.run("host", "retire", "leaver", "--store", old.store, "--no-archive")
	_ = leaver.end(syscall.SIGTERM)
	l.await("dropped a cell", d.biller.output)
	d.destroy(0)
	d.bringBack()
	old.run(d.recoverArgs("--bills", d.db)...) // each command can be run again
	old.run("host", "adopt", "--from", leaver.dir, "--store", old.store)
	testkit.Retry(t, func() error { return old.start(d.recoverArgs("--confirm")...).wait() })

	fresh := old.machine("fresh")
	fresh.process = old.start(fresh.args(old.store)...)
	testkit.Eventually(t, "an answer to the new host", func() bool {
		if fresh.try("claim") == nil {
			t.Fatal("a new host's event was saved")
		}
		return strings.Contains(fresh.output(), "has dropped cell")
	})
	old.reopen()
	fresh.save("claim")
}

func TestBug2412TheDatabaseThatDroppedACellSaysNothingOfItsLaterEvents(t *testing.T) {
	t.Parallel()
	l, old := startLab(t, labOptions{replicas: 1, name: "kept"}), startLab(t, labOptions{replicas: 1, name: "old"})
	fleet := &disaster{lab: l, db: l.path("bills.db")}
	fleet.biller = l.start("tally", "--db", fleet.db, "--store", l.store, "--store", old.store, "--drop-cell", "old")
	l.await("dropped a cell", fleet.biller.output)
	l.await(`"readers":[]`, func() string { return get(old.addrs[0], "/v1/readers") })
	_ = fleet.biller.end(syscall.SIGTERM)
	fleet.biller = l.start("tally", "--db", fleet.db, "--store", l.store)
	old.reopen()
	d := &disaster{lab: old, to: old.inDirectory(), db: old.path("bills.db"), archiver: old.archiver(old.inDirectory())}
	h := old.machine("h").boot(old.store)
	old.awaitArchived(d.to, 1)
	d.restore(1) // a survivor that has not heard of the cell's own database
	d.biller = old.start("tally", "--db", d.db, "--store", old.store, "--second-db")
	h.meter("t", 100)
	d.bills()
	reported := event.TimeOf(time.Now())
	testkit.Eventually(t, "the biller to report", func() bool {
		var list struct{ Readers []cell.ReaderStatus }
		_ = json.Unmarshal([]byte(strings.TrimPrefix(get(old.addrs[0], "/v1/readers"), "200 OK")), &list) // an error shows as no readers
		return slices.ContainsFunc(list.Readers, func(r cell.ReaderStatus) bool { return r.Owner != cell.ArchiveOwner && r.ClosedThrough > reported })
	})
	d.freezeArchive()
	fleet.bills()
	for _, p := range []*process{h.process, d.biller, fleet.biller} {
		_ = p.end(syscall.SIGTERM)
	}
	begin := func() {
		d.replicas[0] = d.startReplica(0)
		d.run(d.recoverArgs("--watermark", rightNow())...)
	}
	d.destroy(0)
	d.restore(0)
	begin()
	d.refused("has billed it since", d.recoverArgs("--bills", fleet.db)...)

	d.destroy(0)
	testkit.Check(t, os.Rename(d.path("replica1"), d.path("replica0")))
	begin()
	d.run(d.recoverArgs("--bills", fleet.db)...)
	old.reopen()
	h.boot(old.store)
	d.awaitConnected("h")
	d.run(d.recoverArgs("--confirm")...)
	d.biller = old.start("tally", "--db", d.db, "--store", old.store)
	if billed := d.metered(); billed != 100 {
		t.Errorf("100 were saved, and %d are billed", billed)
	}
}
