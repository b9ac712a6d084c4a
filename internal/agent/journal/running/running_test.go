package running

import (
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
)

func TestOneLateRenewDoesNotBringAStoppedSandboxBack(t *testing.T) {
	var table Table
	for _, step := range []struct {
		kind   event.Type
		second float64
		listed int
	}{
		{event.Claim, 1, 1}, {event.Reap, 2, 0},
		{event.Renew, 2.5, 0}, {event.Renew, 5, 0}, {event.Renew, 5.5, 0}, // all were under way at the reap
		{event.Renew, 8, 1}, // so it runs after all
		{event.Hibernate, 9, 0}, {event.Renew, 20, 0},
	} {
		var b event.Builder
		at := event.Time(1e15).Add(time.Duration(step.second * float64(time.Second)))
		b.Add(&event.Event{Type: step.kind, Tenant: "t", Sandbox: "s", Time: at})
		if table.Note(&b.Columns, Source{}); len(table.List()) != step.listed || table.Len() != step.listed {
			t.Fatalf("after the %v at %v s, it lists %+v", step.kind, step.second, table.List())
		}
	}
}
