package journal

import (
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
)

// The cell has closed other tenants' windows without this host, so their events could not keep their times.
func TestP10AHostThatTurnsGrantsOffKeepsToThemUntilItHasAllTenants(t *testing.T) {
	r := newGrantRig(t, "a")
	r.wantGrants("a")
	r.options.Grants = false
	r.powerCut()
	r.save(of("a", event.Claim), of("b", event.Reap))
	if _, err := r.try(of("b", event.Claim)); cell.CodeOf(err) != cell.NoGrant {
		t.Fatalf("a claim with no grant gives %v", err)
	}
	if _, err := r.HoldFor(nil, "b", time.Second, r.now); cell.CodeOf(err) != cell.NoGrant {
		t.Fatalf("a hold with no grant gives %v", err)
	}
	r.welcome()
	r.exchange()
	r.wantGrants("*", "a")
	r.save(of("b", event.Claim))
}
