package journal

import (
	"testing"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/testing/memdisk"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func TestEventsThatWaitForAGrantAreReadOnceAndShipAsSoonAsItComes(t *testing.T) {
	r := newGrantRig(t)
	r.save(of("a", event.Renew))
	calls := map[memdisk.Op]int{}
	ship := func() event.Seq {
		r.disk.SetHook(func(op memdisk.Op, _ string) error {
			calls[op]++
			return nil
		})
		defer r.disk.SetHook(nil)
		return testkit.Must(r.Shippable(Position{}, r.Saved().Seq, start, r.now)).End.Seq
	}
	for _, tenant := range []string{"b", "c", "d"} {
		if shipped := ship(); shipped != 0 || calls[memdisk.OpRead] != 1 {
			t.Fatalf("with no grant, %d events ship after the calls %v", shipped, calls)
		}
		r.save(of(tenant, event.Renew))
	}
	r.exchange()
	if shipped := ship(); shipped != 4 {
		t.Errorf("with the grants, %d of 4 events ship", shipped)
	}
}
