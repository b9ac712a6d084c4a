package intake

import (
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/internal/format/wire"
)

func TestMoreCopiesThanMayConnectLeaveTheFirstOnesToFinish(t *testing.T) {
	r := newRig(t)
	owner := r.enrol("a")
	var copies []*host
	for run := range 2 * maxProducerSessions {
		hello := owner.restarted(2)
		if run == 0 {
			r.connect(hello).wantRefusal(wire.RefusalKind_REFUSAL_BUSY)
		}
		for _, h := range append([]*host{owner}, copies[:min(len(copies), 2)]...) {
			if h.refusal != nil {
				t.Fatalf("after %d copies, one of the first sessions gets %v", run, h.refusal)
			}
			h.up(&wire.Up{Seen: h.last.Standing.Index})
		}
		copied := r.connect(hello)
		if copied.welcome.GetRole() != wire.Role_ROLE_COPY {
			t.Fatalf("copy %d gets %v and %v", run, copied.welcome, copied.refusal)
		}
		copies = append(copies, copied)
	}
}

// Copies of a sealed journal begin no run of their own, so each is welcomed as the owner. A backlog needs credit,
// which can take longer to come than the displaced copy takes to connect again.
func TestMoreOwnersThanMayConnectLeaveTheFirstOneToFinish(t *testing.T) {
	r := newRig(t)
	first := r.enrol("a")
	for n := range 3 * maxProducerSessions {
		first.up(&wire.Up{Seen: first.last.Standing.Index})
		copied := r.connect(first.again())
		if copied.welcome.GetRole() != wire.Role_ROLE_OWNER {
			t.Fatalf("copy %d gets %v and %v", n, copied.welcome, copied.refusal)
		}
		if first.refusal != nil {
			t.Fatalf("after %d copies, the first session gets %v", n+1, first.refusal)
		}
	}
	first.send(at(time.Second), at(time.Second))
	r.settle()
	first.wantLanded(1)
}
