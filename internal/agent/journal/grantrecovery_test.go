package journal

import (
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/grants"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// A survivor can have a grant that the journal has since released, and whose tenant was then billed.
func TestP10AGrantThatARecoveryBringsBackStartsAfterWhatWasPublished(t *testing.T) {
	r := newGrantRig(t, "a")
	survivors := grants.Stored{"a": r.stored["a"]}
	r.tend(2 * time.Minute)
	r.wantGrants()
	published := r.now.Wall
	r.stored, r.changes = survivors, 0
	r.GrantTable().Welcome(r.stored, published, r.Assigned())
	r.exchange()
	if from := r.GrantTable().From("a"); from != published {
		t.Errorf("it starts at %v, and %v was published", from, published)
	}
}

func TestP10AnEventWhoseGrantWasReleasedLandsAgainAtItsTime(t *testing.T) {
	r := newGrantRig(t, "a")
	r.save(of("a", event.Claim), of("a", event.Reap))
	first := testkit.Must(r.Read(0, 2))
	r.land()
	r.tend(2 * time.Minute)
	r.wantGrants()
	r.stored = grants.Stored{grants.All: 0} // as a recovered cell has
	r.welcome()
	again := testkit.Must(r.Shippable(Position{}, 2, start.Add(-time.Second), r.now))
	if again.End != first.End || string(again.Block) != string(first.Block) {
		t.Errorf("it ships up to %+v, and had landed up to %+v", again.End, first.End)
	}
}
