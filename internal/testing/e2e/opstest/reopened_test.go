package opstest

import (
	"syscall"
	"testing"

	"github.com/larchpoint/plimsoll/internal/biller/billdb"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func TestBug2274AHostThatReturnsToADroppedCellIsBilledOnlyByADatabaseThatIsMeant(t *testing.T) {
	t.Parallel()
	l, old := startLab(t, labOptions{replicas: 1, name: "kept"}), startLab(t, labOptions{replicas: 1, name: "old"})
	h := old.machine("h").boot(old.store)
	old.awaitState("h", "live 1")
	_ = old.replicas[0].end(syscall.SIGTERM)
	h.meter("t", 100)
	_ = h.end(syscall.SIGKILL)
	old.replicas[0] = old.startReplica(0)
	(&disaster{lab: old}).lose("h")
	fleet := &disaster{lab: l, db: l.path("bills.db")}
	tally := []string{"tally", "--db", fleet.db, "--store", l.store, "--store", old.store}
	fleet.biller = l.start(append(tally, "--drop-cell", "old")...)
	l.await("dropped a cell", fleet.biller.output)
	fleet.bills()
	_ = fleet.biller.end(syscall.SIGTERM)

	own := &disaster{lab: old, db: old.path("own.db")}
	old.refused("--second-db", "tally", "--db", own.db, "--store", old.store)
	own.biller = old.start("tally", "--db", own.db, "--store", old.store, "--second-db")
	old.reopen()
	h.boot(old.store)
	old.awaitState("h", "lost 1, live 101")
	l.refused("has hosts again", tally...)
	if billed := own.metered(); billed != 100 {
		t.Errorf("100 were saved, and %d are billed", billed)
	}
}

// markDropped has a cell refuse hosts in the name of the database that still bills it, as after a restore from before the drop.
func (d *disaster) markDropped() {
	d.bills()
	db := testkit.Must(billdb.OpenExisting(d.ctx, d.db))
	defer db.Close()
	testkit.Check(d.T, d.client.MarkDropped(d.ctx, testkit.Must(db.Pinned(d.ctx)).Reader))
}

func TestBug2290ACellThatIsRestoredFromBeforeItWasReopenedTakesHosts(t *testing.T) {
	t.Parallel()
	l := startLab(t, labOptions{replicas: 1, name: "old"})
	d := &disaster{lab: l, to: l.inDirectory(), db: l.path("bills.db"), archiver: l.archiver(l.inDirectory(), "--retain", "1s")}
	d.biller = l.start("tally", "--db", d.db, "--store", l.store)
	d.markDropped()
	l.awaitArchived(d.to, 0)
	d.freezeArchive()
	l.reopen()
	d.bills()
	d.destroy(0)
	d.bringBack()
	l.machine("h").boot(l.store).save("claim")
}

func TestBug2127ARecoveryWithoutTheBillsLeavesOutNoHostOfAReopenedCell(t *testing.T) {
	t.Parallel()
	old := startLab(t, labOptions{replicas: 1, name: "old"})
	d := &disaster{lab: old, to: old.inDirectory(), db: old.path("bills.db"), archiver: old.archiver(old.inDirectory())}
	tally := func() { d.biller = old.start("tally", "--db", d.db, "--store", old.store) }
	tally()
	d.markDropped()
	old.awaitArchived(d.to, 0)
	d.freezeArchive()
	h := old.machine("h")
	h.process = old.start(h.args(old.store)...)
	old.await("has dropped cell", h.output)

	old.await("a cell that is billed is marked as dropped", d.biller.output)
	_ = d.biller.end(syscall.SIGTERM)
	old.reopen()
	h.save("claim")
	h.meter("t", 900)

	d.destroy(0)
	d.restore(0)
	d.replicas[0] = d.startReplica(0)
	d.run(d.recoverArgs("--watermark", rightNow())...)
	confirm := d.recoverArgs("--confirm", "--no-bills")
	d.refused("may have let hosts in", confirm...)
	old.reopen()
	d.awaitConnected("h")
	d.run(confirm...)
	tally()
	if billed := d.metered(); billed != 900 {
		t.Errorf("900 were saved, and %d are billed", billed)
	}
}

func TestBug2292ARecoveryKeepsTheDropThatAnotherDatabaseMade(t *testing.T) {
	t.Parallel()
	l := startLab(t, labOptions{replicas: 1, name: "old"})
	d := &disaster{lab: l, to: l.inDirectory(), db: l.path("bills.db"), archiver: l.archiver(l.inDirectory())}
	d.biller = l.start("tally", "--db", d.db, "--store", l.store)
	d.bills()
	testkit.Check(t, l.client.MarkDropped(l.ctx, "other"))
	l.awaitArchived(d.to, 0)
	d.freezeArchive()
	d.destroy(0)
	d.bringBack()
	if by := testkit.Must(l.client.Status(l.ctx)).DroppedBy; by != "other" {
		t.Errorf("the cell is dropped by %q", by)
	}
}
