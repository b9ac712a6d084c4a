package biller

import (
	"bytes"
	"compress/gzip"
	"flag"
	"fmt"
	"io"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing/billingtest"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

const frozenDB = "testdata/bills-v2.db.gz"

// frozenHistory must never change. At its third hour, where the frozen database ends, it has
// running, hibernated and reaped sandboxes, and each one's later bill depends on what was saved.
func frozenHistory() billingtest.History {
	h := billingtest.History{Cells: 1, Window: time.Hour, End: minute(300), Journals: []billingtest.Journal{
		{Producer: event.Producer{Host: "a", Epoch: 1}}, {Producer: event.Producer{Host: "a", Epoch: 2}}, {Producer: event.Producer{Host: "b", Epoch: 1}},
	}}
	for at, kinds := range [][3]event.Type{10: {event.Claim, event.Claim, event.Claim}, 70: {event.Renew, event.Renew, event.Renew},
		130: {event.Renew, event.Hibernate, event.Reap}, 250: {event.Adopt, event.Wake, event.Claim}} {
		for i := 0; i < len(kinds) && kinds[i] != 0; i++ {
			e := event.Event{Type: kinds[i], Tenant: []string{"acme", "b\x00\\é"}[i%2], Sandbox: fmt.Sprint("sb", i), Time: minute(at + i)}
			if at == 10 {
				e.Values = []event.Value{{Name: "egress", Amount: -7}, {Name: event.LeaseMS, Amount: 6e6}, {Name: event.MemoryMiB, Amount: 1 << 62}, {Name: event.VCPUMilli, Amount: 500}}
			}
			j := &h.Journals[at/120]
			j.Events = append(j.Events, e)
		}
	}
	return h
}

func thaw(t *testing.T, frozen, path string) {
	r := testkit.Must(gzip.NewReader(bytes.NewReader(testkit.Must(os.ReadFile(frozen)))))
	testkit.Check(t, os.WriteFile(path, testkit.Must(io.ReadAll(r)), 0o600))
}

func TestP7FrozenDatabaseResumes(t *testing.T) {
	t.Parallel()
	h, config := frozenHistory(), tempDB(t)
	config.Memory = 1 // so that it has archived sandboxes
	thaw(t, frozenDB, config.DB)
	if closed, err := openDB(t, config.DB).ClosedThrough(t.Context()); err != nil || closed != billingtest.Start.Add(3*h.Window) {
		t.Fatalf("closed through %v: %v", closed, err)
	}
	testkit.Check(t, billUntil(t.Context(), config, cellsOf(h, 2), h.End)) // another life, so that no cursor's value matters
	checkBills(t, config.DB, h, billingtest.Start)
}

var freeze = flag.Bool("freeze", false, "write the frozen database; only for a new format version, under a new name")

// The frozen database ends with sandboxes running, asleep and archived.
func TestP7FrozenDatabaseOfFormat3Resumes(t *testing.T) {
	t.Parallel()
	testkit.Slow(t)
	const frozen = "testdata/bills-v3.db.gz"
	h, config := upgradedHistory(), tempDB(t)
	if *freeze {
		early := upgradedHistory()
		early.End = upgradedAt
		for i := range early.Journals {
			j := &early.Journals[i]
			j.Events = slices.DeleteFunc(j.Events, func(e event.Event) bool { return e.Time >= upgradedAt })
		}
		billUntilSaved(t, config, cellsOf(early, 1), upgradedAt)
		var packed bytes.Buffer
		w := gzip.NewWriter(&packed)
		testkit.Must(w.Write(testkit.Must(os.ReadFile(config.DB))))
		testkit.Check(t, w.Close())
		testkit.Check(t, os.WriteFile(frozen, packed.Bytes(), 0o600))
	}
	thaw(t, frozen, config.DB)
	if closed, err := openDB(t, config.DB).ClosedThrough(t.Context()); err != nil || closed != upgradedAt {
		t.Fatalf("closed through %v: %v", closed, err)
	}
	testkit.Check(t, billUntil(t.Context(), config, cellsOf(h, 2), h.End))
	checkBills(t, config.DB, h, billingtest.Start)
}

// Release 0.2 closed three windows of this one for every tenant but one.
func TestP10FrozenDatabaseOfFormat3WithPartsResumes(t *testing.T) {
	t.Parallel()
	testkit.Slow(t)
	billingtest.Databases(t, func(t *testing.T, fresh func() string) {
		for _, byTenant := range []bool{true, false} {
			h, config := upgradedHistory(), Config{DB: fresh(), ByTenant: byTenant}
			billingtest.Thaw(t, "testdata/bills-v3-parts", config.DB)
			closed := testkit.Must(openDB(t, config.DB).Closed(t.Context()))
			if whole := upgradedAt.Add(-3 * h.Window); closed.Whole != whole || closed.Tenants.Through != upgradedAt || closed.Tenants.Of("t\x00\\3") != whole {
				t.Fatalf("%+v", closed)
			}
			testkit.Check(t, billUntil(t.Context(), config, cellsOf(h, 2), h.End))
			checkBills(t, config.DB, h, billingtest.Start)
		}
	})
}

// Release 0.2 upgraded this one from bills-v2-two-cells, and closed four more windows.
func TestP7FrozenDatabaseThatWasUpgradedToFormat3Resumes(t *testing.T) {
	t.Parallel()
	testkit.Slow(t)
	billingtest.Databases(t, func(t *testing.T, fresh func() string) {
		h, config := upgradedHistory(), Config{DB: fresh()}
		billingtest.Thaw(t, "testdata/bills-v3-from-v2", config.DB)
		early := h
		early.End = upgradedAt.Add(4 * h.Window)
		checkBills(t, config.DB, early, billingtest.Start) // as it is
		cells := cellsOf(h, 2)
		cells[1].id = 99 // as when the database was made
		testkit.Check(t, billUntil(t.Context(), config, cells, h.End))
		checkBills(t, config.DB, h, billingtest.Start)
	})
}
