package intake

import (
	"testing"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
)

func TestBug5066ACommitIsInDoubtOnlyIfTheLeaderHasChangedSinceItBegan(t *testing.T) {
	r, _ := newCutoffRig(t, 0)
	leader, standby := cell.Database{Owner: "db", ID: "a", Closing: t0}, cell.Database{Owner: "db", ID: "a"}
	r.tell(leader)
	if got := r.tell(standby).Databases[0].Closing; got != event.Unset {
		t.Errorf("the leader that would have heard of the commit gives %v", got)
	}
	r.failOver()
	r.failOver()
	for _, want := range []event.Time{t0, event.Unset} {
		if got := r.tell(standby).Databases[0].Closing; got != want {
			t.Errorf("a later leader gives %v, want %v", got, want)
		}
	}
}
