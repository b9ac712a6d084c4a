package intake

import (
	"testing"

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
