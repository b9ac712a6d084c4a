package opstest

import (
	"syscall"
	"testing"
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
