package opstest

import (
	"database/sql"
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/larchpoint/plimsoll/bills"
	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billdb"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// backUp returns a function that stops the biller, and restores the database as it is now.
func (d *disaster) backUp() (restore func()) {
	db := testkit.Must(sql.Open("sqlite", d.db))
	defer db.Close()
	backup := d.path("backup")
	testkit.Must(db.Exec("VACUUM INTO $1", backup))
	return func() {
		_ = d.biller.end(syscall.SIGTERM)
		for _, file := range testkit.Must(filepath.Glob(d.db + "*")) {
			testkit.Check(d, os.Remove(file))
		}
		testkit.Check(d, os.Rename(backup, d.db))
	}
}

// awaitWitnessed returns once the cell knows that the present is closed.
func (d *disaster) awaitWitnessed() {
	end := d.awaitSealed().End
	testkit.Eventually(d, "the cell to hear of the close", func() bool {
		t, _ := d.client.Witness(d.ctx, cell.WitnessRequest{}) // an error shows as no databases
		return len(t.Databases) > 0 && t.Databases[len(t.Databases)-1].ClosedThrough >= end
	})
}

func TestACellWitnessesARestoreAMistypedDatabaseAndAReplacement(t *testing.T) {
	t.Parallel()
	l := startLab(t, labOptions{replicas: 1, name: "east"})
	d, h, addr := &disaster{lab: l, db: l.path("bills.db")}, l.machine("h").boot(l.store), l.freeAddr()
	tally := func(flags ...string) (page bills.Page) {
		d.biller = l.start(append([]string{"tally", "--store", l.store, "--db", d.db, "--metrics-listen", addr}, flags...)...)
		d.bills()
		testkit.Check(t, json.Unmarshal([]byte(strings.TrimPrefix(get(addr, "/v1/bills"), "200 OK")), &page))
		return page
	}
	h.meter("t", 100)
	first := tally()
	l.refused("check --db", "tally", "--store", l.store, "--db", l.path("bils.db"))
	restore := d.backUp()
	h.meter("t", 10)
	d.bills()
	d.awaitWitnessed()
	restore()
	restored := tally()
	testkit.Eventually(t, "the old position to go", func() bool {
		readers := testkit.Must(l.client.Readers(l.ctx))
		return len(readers) == 1 && strings.Contains(readers[0].Owner, ".")
	})

	_ = d.biller.end(syscall.SIGTERM)
	l.replicas[0].signal(syscall.SIGKILL)
	_ = l.replicas[0].wait()
	l.replicas[0], d.db = l.startReplica(0), l.path("new.db")
	replaced := tally("--new-db")
	if first.IDPrefix == "" || !strings.HasPrefix(first.Rows[0].ID, first.IDPrefix) || replaced.Rows[0].ID != first.Rows[0].ID {
		t.Errorf("the first row was %+v, and is %+v", first.Rows[0], replaced.Rows[0])
	}
	if len(first.Setbacks) != 0 || len(restored.Setbacks) != 1 || len(replaced.Setbacks) != 1 || d.metered() != 110 {
		t.Errorf("the setbacks are %+v, %+v and %+v", first.Setbacks, restored.Setbacks, replaced.Setbacks)
	}
}

func TestBug2432ARestoreFromBeforeARecoverysBillsStops(t *testing.T) {
	t.Parallel()
	l := startLab(t, labOptions{replicas: 1, name: "east"})
	d := &disaster{lab: l, to: l.inDirectory(), db: l.path("bills.db"), archiver: l.archiver(l.inDirectory())}
	tally := []string{"tally", "--store", l.store, "--db", d.db}
	d.biller = l.start(tally...)
	h := l.machine("h").boot(l.store)
	h.meter("t", 100)
	d.bills()
	l.awaitArchived(d.to, 101)
	d.freezeArchive()
	restore := d.backUp()
	h.meter("t", 900)
	d.bills()
	_ = h.end(syscall.SIGKILL)
	d.destroy(0)
	d.bringBack()
	d.lose("h")
	d.run(d.recoverArgs("--confirm")...)

	restore()
	l.refused("--accept-loss", tally...)
	d.biller = l.start(append(tally, "--accept-loss", rightNow())...)
	if billed := d.metered(); billed != 100 {
		t.Errorf("the cell has 100, and %d are billed", billed)
	}
	from := d.awaitSealed().End
	d.bills()
	later := l.start("bills", "--db", d.db, "--from", from.String())
	if testkit.Check(t, later.wait()); !strings.Contains(later.output(), "unresolved entries") {
		t.Errorf("a later range says %s", later.output())
	}
}

func TestBug2289And3014ADestroyedCellsUnsealedUsageIsBilledAndItsLossShown(t *testing.T) {
	t.Parallel()
	l, doomed := startLab(t, labOptions{replicas: 1, name: "kept"}), startLab(t, labOptions{replicas: 1, name: "doomed"})
	d, addr := &disaster{lab: l, db: l.path("bills.db")}, l.freeAddr()
	tally := []string{"tally", "--store", l.store, "--store", doomed.store, "--db", d.db, "--metrics-listen", addr}
	usage := func() string { return get(addr, "/v1/usage?tenant=t") }
	d.biller = l.start(tally...)
	h := doomed.machine("h").boot(doomed.store)
	d.bills()
	away := l.deadMachine("away")
	doomed.deadMachine("gone")
	(&disaster{lab: doomed}).lose("gone")
	h.meter("t", 500)
	l.await(`"n":500`, usage)
	before := len(d.biller.output())
	doomed.replicas[0].signal(syscall.SIGKILL)
	l.await("stored what was read", func() string { return d.biller.output()[before:] })
	_ = d.biller.end(syscall.SIGKILL)

	d.biller = l.start(tally...)
	l.await(`"cell":"doomed","host":"gone"`, usage)
	_ = d.biller.end(syscall.SIGTERM)
	l.refused("give that cell's --store", "tally", "--store", l.store, "--db", d.db, "--lost-cell", "doomed")
	d.biller = l.start(append(tally, "--lost-cell", "doomed")...)
	l.await("the whole cell was destroyed", usage)
	away.boot(l.store)
	if billed := d.metered(); billed != 500 {
		t.Errorf("500 were read, and %d are billed", billed)
	}
}

func TestBug3014ACellThatIsDownKeepsItsDropsAcrossARestart(t *testing.T) {
	t.Parallel()
	l := startLab(t, labOptions{replicas: 1, name: "east"})
	path, addr := l.path("bills.db"), l.freeAddr()
	l.deadMachine("away") // which keeps the windows open
	spot := l.machine("spot").boot(l.store, "--ack", "landed")
	other := startLab(t, labOptions{replicas: 1, name: "west"})
	tally := []string{"tally", "--store", l.store, "--store", other.store, "--db", path, "--metrics-listen", addr}
	biller := l.start(tally...)
	spot.save("claim")
	_ = spot.end(syscall.SIGKILL)
	testkit.Eventually(t, "the drop to be stored", func() bool {
		db, err := billdb.OpenExisting(l.ctx, path)
		if err != nil {
			return false
		}
		defer db.Close()
		drops, _ := db.DropsSince(l.ctx, event.Unset) // an error shows as none
		return len(drops["east"]) > 0
	})
	l.replicas[0].signal(syscall.SIGKILL)
	_ = biller.end(syscall.SIGKILL)

	l.start(tally...)
	l.await(`"cell":"east","host":"spot"`, func() string { return get(addr, "/v1/usage?tenant=acme") })
}

func TestBug3015BillsSaysThatALostHostHasSinceBeenBilled(t *testing.T) {
	t.Parallel()
	l := startLab(t, labOptions{replicas: 1, name: "east"})
	d := &disaster{lab: l, db: l.path("bills.db")}
	d.biller = l.start("tally", "--store", l.store, "--db", d.db)
	says := func() string {
		p := l.start("bills", "--db", d.db)
		testkit.Check(t, p.wait())
		return p.output()
	}
	h := l.deadMachine("h")
	d.lose("h")
	namesake := l.start("agent", "--host", "h", "--dir", l.path("reimaged"), "--store", l.store)
	l.awaitState("h", "lost 1, live 0")
	d.bills()
	d.bills()
	if said := says(); !strings.Contains(said, "usage may be missing") {
		t.Errorf("with another journal of that name it says %s", said)
	}
	l.run("host", "retire", "h", "--store", l.store, "--yes")
	_ = namesake.end(syscall.SIGTERM)
	h.boot(l.store)
	l.await("have since been billed", says)
	l.await("an image, what it saved after that is still missing", says) // bug 5062
}
