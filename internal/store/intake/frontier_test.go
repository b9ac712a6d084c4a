package intake

import (
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// Every machine in reach has rebooted. They agree, and are all an hour fast.
func TestP10TheFrontierPassesNoAbsentHostByATimeThatIsNotProven(t *testing.T) {
	r := newRig(t)
	here, away := r.enrolByTenant("here"), r.enrolByTenant("away", "own")
	r.leader.Close(away.session)
	r.rebootAll(time.Hour)
	here = r.connect(here.again())
	r.keepUp(8*time.Second, here)
	held := testkit.Must(r.leader.TenantWatermark("stranger", r.now))
	if held.Watermark > r.now.Wall.Add(-time.Hour) || held.HeldBy[0].Host != "away" || len(held.Troubles) != 1 || held.Troubles[0].Cause != cell.CauseCellClock {
		t.Fatalf("by a time that is not proven, a stranger has %+v", held)
	}
	r.check(r.leader.AcceptClocks())
	r.clocks.Judge(nil, 1, r.now)
	r.keepUp(2*time.Second, here)
	if got := testkit.Must(r.leader.TenantWatermark("stranger", r.now)); got.Watermark < r.now.Wall.Add(-2*time.Second) || len(got.Troubles) > 0 {
		t.Fatalf("at %v, by a proven time, a stranger has %+v", r.now.Wall, got)
	}
}
