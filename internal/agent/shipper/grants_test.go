package shipper

import (
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/internal/agent/journal/grants"
)

func TestAnAskWaitsForNoPace(t *testing.T) {
	w, m := newWorld(t, 1)
	m.pace = 900 * time.Millisecond
	w.run(2 * time.Second)
	m.send()
	table := m.j.GrantTable()
	*table = *grants.New(true, 0)
	table.Welcome(grants.Stored{}, 0, 0)
	table.Use("t", 0, m.now().Boot)
	if up, _ := m.send(); len(up.GetGrants().GetAsks()) != 1 || up.Batch != nil {
		t.Fatalf("straight after its turn, the host sends %v", up)
	}
}
