package opstest

import (
	"syscall"
	"testing"

	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func TestBug2274AHostThatReturnsToADroppedCellIsBilledOnceByTheFleetsDatabase(t *testing.T) {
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
	tally := func(flag, done string) {
		fleet.biller = l.start("tally", "--db", fleet.db, "--store", l.store, "--store", old.store, flag, "old")
		l.await(done, fleet.biller.output)
	}
	tally("--drop-cell", "dropped a cell")
	fleet.bills()
	_ = fleet.biller.end(syscall.SIGTERM)

	old.refused("--resume-cell old", "tally", "--db", old.path("own.db"), "--store", old.store, "--from", rightNow())
	tally("--resume-cell", "resumed a cell")
	old.reopen()
	h.boot(old.store)
	old.awaitState("h", "lost 1, live 101")
	if billed := fleet.metered(); billed != 100 {
		t.Errorf("100 were saved, and %d are billed", billed)
	}
}

func TestBug2290ACellThatIsRestoredFromBeforeItWasResumedTakesHosts(t *testing.T) {
	t.Parallel()
	l, old := startLab(t, labOptions{replicas: 1, name: "kept"}), startLab(t, labOptions{replicas: 1, name: "old"})
	d := &disaster{lab: old, to: old.inDirectory(), db: l.path("bills.db"), archiver: old.archiver(old.inDirectory(), "--retain", "1s")}
	tally := func(flag, done string) {
		d.biller = l.start("tally", "--db", d.db, "--store", l.store, "--store", old.store, flag, "old")
		l.await(done, d.biller.output)
	}
	tally("--drop-cell", "dropped a cell")
	old.awaitArchived(d.to, 0)
	d.freezeArchive()
	_ = d.biller.end(syscall.SIGTERM)
	tally("--resume-cell", "resumed a cell")
	old.reopen()
	d.bills()
	d.destroy(0)
	d.bringBack()
	old.machine("h").boot(old.store).save("claim")
}

func TestBug2127ARecoveryWithoutTheBillsLeavesOutNoHostOfAResumedCell(t *testing.T) {
	t.Parallel()
	l, old := startLab(t, labOptions{replicas: 1, name: "kept"}), startLab(t, labOptions{replicas: 1, name: "old"})
	d := &disaster{lab: old, to: old.inDirectory(), db: l.path("bills.db"), archiver: old.archiver(old.inDirectory())}
	tally := func(flags ...string) {
		d.biller = l.start(append([]string{"tally", "--db", d.db, "--store", l.store, "--store", old.store}, flags...)...)
	}
	tally("--drop-cell", "old")
	l.await("dropped a cell", d.biller.output)
	old.awaitArchived(d.to, 0)
	d.freezeArchive()
	_ = d.biller.end(syscall.SIGTERM)
	h := old.machine("h")
	h.process = old.start(h.args(old.store)...)
	old.await("--resume-cell old", h.output)

	tally("--resume-cell", "old")
	l.await("a cell that is billed is marked as dropped", d.biller.output)
	_ = d.biller.end(syscall.SIGTERM)
	old.reopen()
	h.save("claim")
	h.meter("t", 900)

	d.destroy(0)
	d.restore(0)
	d.replicas[0] = d.startReplica(0)
	d.run(d.recoverArgs("--watermark", rightNow())...)
	confirm := d.recoverArgs("--confirm", "--no-bills")
	d.refused("may have been resumed", confirm...)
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
