package intake

import (
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/internal/format/wire"
)

// The adopter of a copy is the first to reach a new leader.
func TestAnAdoptedCopyFencesNoOriginalThatHasYetToFindTheLeader(t *testing.T) {
	for _, originalRuns := range []bool{true, false} {
		r := newRig(t)
		original := r.enrol("h")
		adopter := original.again()
		adopter.Fence, adopter.Epochs[0].Copy = true, true
		r.failOver()
		r.connect(adopter)
		want := wire.State_STATE_LIVE
		if originalRuns {
			r.connect(original.again())
		} else {
			r.run(10 * time.Second)
			want = wire.State_STATE_FENCED
		}
		if again := r.connect(adopter); again.welcome == nil {
			t.Fatalf("the original runs %t: the adopter is refused: %v", originalRuns, again.refusal)
		}
		if got := r.follower.applied.Producer(original.id).State; got != want {
			t.Errorf("the original runs %t, and its epoch is in %v", originalRuns, got)
		}
	}
}
