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

func TestBug736AnOlderChangeAltersNothing(t *testing.T) {
	const resized = event.Time(1e15)
	note := func(table *Table, kind event.Type, at event.Time, change string, size int64) {
		var b event.Builder
		values := []event.Value{{Name: event.VCPUMilli, Amount: size}}
		b.Add(&event.Event{Type: kind, Tenant: "t", Sandbox: "s", Time: at, Tracked: true, Change: change, Values: values})
		table.Note(&b.Columns, Source{})
	}
	for _, kind := range []event.Type{event.Renew, event.Reap, event.Claim} {
		for _, age := range []time.Duration{time.Second, 2 * reorderWindow} {
			for _, restarted := range []bool{false, true} {
				table := new(Table)
				note(table, event.Renew, resized, "resize", 2)
				if note(table, event.Renew, resized.Add(time.Second), "", 2); restarted {
					var stored []Stored
					for s := range table.Store(true) {
						stored = append(stored, *s)
					}
					table = new(Table)
					table.Restore(stored, Moment{})
				}
				note(table, kind, resized.Add(-age), "older", 1)
				if list := table.List(); len(list) != 1 || list[0].VCPUMilli != 2 {
					t.Errorf("restarted %t: after a %v that is older by %v, it lists %+v", restarted, kind, age, list)
				}
			}
		}
	}
}
