package trackerid_test

import (
	"crypto/sha256"
	"fmt"
	"strings"
	"testing"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/running"
	"github.com/larchpoint/plimsoll/internal/agent/journal/trackerid"
)

// Stored ids depend on this form.
func FuzzTimedIDKeepsItsForm(f *testing.F) {
	f.Add("t", "sb", int64(1_800_000_000_000_000), "start")
	f.Add("", "", int64(-1), "")
	f.Add(strings.Repeat("é", 200), "%d \xff", int64(0), "meter 00ff")
	f.Fuzz(func(t *testing.T, tenant, sandbox string, at int64, reason string) {
		sum := sha256.Sum256(fmt.Appendf(nil, "%d %s %d %s%s", at, reason, len(tenant), tenant, sandbox))
		want := fmt.Sprintf("%x-%x-%x-%x-%x", sum[:4], sum[4:6], sum[6:8], sum[8:10], sum[10:16])
		if got := trackerid.TimedID(running.Name{Tenant: tenant, Sandbox: sandbox}, event.Time(at), reason); got != want {
			t.Errorf("got %s, want %s", got, want)
		}
	})
}

func TestANamedIDKeepsItsForm(t *testing.T) {
	e := event.Event{Type: event.Usage, Tenant: "t", Sandbox: "sb"}
	if e.ID = trackerid.NamedID(running.NameOf(&e), "a"); e.ID != "b837c0c7-2e46-508b-6c7c-16e01835fa1c" || !trackerid.HasNamedID(&e) {
		t.Errorf("the id is %s", e.ID)
	}
}
