package shipper

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// saveForAFullTable saves a stop for each of more tenants than a host can have grants for.
func (m *machine) saveForAFullTable(prefix string) {
	padding := strings.Repeat("x", 20<<10)
	for i := range wire.MaxGrantBytes/len(padding) + 5 {
		m.stamp(1, func(e *event.Event) { e.Type, e.Tenant = event.Reap, fmt.Sprint(prefix, i, padding) })()
	}
}

func TestAHostThatLosesAFullTableOfGrantsShipsForOtherTenants(t *testing.T) {
	w, m := newWorld(t, 1)
	m.grants = true
	m.reboot()
	w.run(3 * time.Second)
	m.saveForAFullTable("old")
	for round := range 2 {
		w.run(500 * time.Millisecond) // too short for a grant to be idle
		m.goAway()
		m.fs.Kill()
		testkit.Check(t, m.fs.Remove("/j/grants"))
		m.open()
		m.saveForAFullTable(fmt.Sprint("new", round))
		m.cut = false
	}
	w.run(10 * time.Second)
	w.wantAllLanded()
	w.wantCurrentWatermark()
	if grants := w.store.ledger().Producer(producer(1)).Grants; grants.HasAll() || grants.Len() > 0 {
		t.Fatalf("the idle host keeps %d grants, and the one for all tenants: %v", grants.Len(), grants.HasAll())
	}
}
