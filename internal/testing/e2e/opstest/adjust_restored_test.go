package opstest

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// receiver is a webhook that charges each id once.
type receiver struct {
	mu      sync.Mutex
	charged map[string]int64 // of meter n, by id
	through event.Time       // the start of the last window whose marker has come
}

func (r *receiver) ServeHTTP(w http.ResponseWriter, request *http.Request) {
	var events []struct {
		ID, Type string
		Time     event.Time
		Data     struct{ Values map[string]json.Number }
	}
	if err := json.NewDecoder(request.Body).Decode(&events); err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, e := range events {
		if _, has := r.charged[e.ID]; e.Type == "plimsoll.window.closed" {
			r.through = max(r.through, e.Time)
		} else if !has && e.Data.Values["n"] != "" {
			r.charged[e.ID] = testkit.Must(e.Data.Values["n"].Int64())
		}
	}
}

// deliverTo runs a delivery with a new state until it has passed the present, and returns all that the receiver has charged.
func (d *disaster) deliverTo(r *receiver) (sum int64) {
	server, dir, now := httptest.NewServer(r), d.TempDir(), event.TimeOf(time.Now())
	defer server.Close()
	testkit.Check(d, os.WriteFile(dir+"/secret", []byte("whsec_"+strings.Repeat("A", 43)+"="), 0o600))
	delivery := d.start("deliver", "--db", d.db, "--state", dir+"/state", "--to", server.URL, "--secret-file", dir+"/secret")
	testkit.Eventually(d, "the present window's marker", func() bool {
		r.mu.Lock()
		defer r.mu.Unlock()
		sum = 0
		for _, n := range r.charged {
			sum += n
		}
		return r.through > now
	})
	_ = delivery.end(syscall.SIGKILL)
	return sum
}

// copyBills copies a database and its log. No process may have either open.
func (d *disaster) copyBills(from, to string) {
	for _, suffix := range []string{"", "-wal", "-shm"} {
		testkit.Check(d, os.RemoveAll(to+suffix))
		if data, err := os.ReadFile(from + suffix); !os.IsNotExist(err) {
			testkit.Check(d, err)
			testkit.Check(d, os.WriteFile(to+suffix, data, 0o600))
		}
	}
}

// The cell, the bills and the delivery's state all go back to before some amendments. One receiver has those, and one has not.
func TestBug4024AnAmendmentThatIsRepeatedAfterAllIsRestoredIsChargedOnce(t *testing.T) {
	l := newLab(t)
	d, m := &disaster{lab: l, to: l.inDirectory(), db: l.path("bills.db"), archiver: l.archiver(l.inDirectory())}, l.machine("m").boot(l.store)
	ahead, behind := &receiver{charged: map[string]int64{}}, &receiver{charged: map[string]int64{}}
	d.startTally()
	credit := d.meterAndClose(m, 1111)
	d.deliverTo(behind)
	_ = d.biller.end(syscall.SIGTERM)
	d.copyBills(d.db, d.path("backup.db"))
	d.startTally()
	voided := d.meterAndClose(m, 5)(1)[3] // which the backup has not closed
	void := []string{"--void", "--sandbox", "s", "--from", voided, "--to", testkit.Must(event.ParseTime(voided)).Add(time.Second).String()}
	d.freezeArchive()
	creditRow, voidRow := d.adjust("c", credit(1)...)[0].Start, d.adjust("v", void...)[0].Start
	if got := d.deliverTo(ahead); got != 1110 {
		t.Fatalf("the receiver has charged %d", got)
	}

	restoreBills := func() {
		_ = d.biller.end(syscall.SIGKILL)
		d.copyBills(d.path("backup.db"), d.db)
	}
	restoreBills()
	d.destroy(0)
	d.restore(0)
	d.replicas[0] = d.startReplica(0)
	d.run(d.recoverArgs("--watermark", rightNow())...)
	d.run(d.recoverArgs("--bills", d.db)...)
	d.awaitConnected("m")
	d.run(d.recoverArgs("--confirm")...)

	inRow := func(row string, flags []string) []string { return slices.Concat(flags, []string{"--row", row}) }
	l.refused("may have this one already", d.adjustArgs("c", credit(1)...)...)
	l.refused("cannot have had", d.adjustArgs("c", inRow(credit(1)[3], credit(1))...)...)
	l.refused("no receiver has this one", d.adjustArgs("c", inRow("2199-01-01T00:00:00Z", credit(1))...)...)
	d.adjust("c", inRow(creditRow, credit(1))...)
	l.refused("closed and proven", d.adjustArgs("v", inRow(voidRow, void)...)...)
	d.startTally()
	d.bills()
	l.refused("may have this one already", d.adjustArgs("v", void...)...)
	if said := d.run(d.adjustArgs("v", inRow(voidRow, void)...)...); !strings.Contains(said, "restore the database again") {
		t.Errorf("a repeat that comes too late says %s", said)
	}
	l.await("missed,t,,,v\n", func() string { return d.run("bills", "--db", d.db, "--unresolved") })
	restoreBills()
	d.startTally()
	d.adjust("c", credit(1)...) // a retry needs no row
	testkit.Retry(t, func() error { return d.start(d.adjustArgs("new", inRow("next", credit(100))...)...).wait() })
	if billed, first, second := d.metered(), d.deliverTo(ahead), d.deliverTo(behind); billed != 1010 || first != billed || second != billed {
		t.Errorf("the bills have %d, and the receivers %d and %d, want 1010", billed, first, second)
	}
}
