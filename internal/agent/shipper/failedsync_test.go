package shipper

import (
	"fmt"
	"testing"
	"time"
)

// The journal cannot see the retry while it reads the host's ids, and its next start finds it.
// The store fails the test if an event lands twice.
func TestP1ARetryWhoseSyncFailedLandsOnceThoughTheStoppedJournalRecalledItsFirstTry(t *testing.T) {
	for _, more := range []bool{false, true} {
		withAndWithoutLocalIDs(t, fmt.Sprintf("more lands %t", more), func(t *testing.T, w *world, m *machine) {
			other := m.successor(m.fs.Copy())
			other.give(other.meter("enrols"))
			w.run(5 * time.Second)
			other.goAway()
			first := m.meter("first")
			m.give(first)
			w.run(3 * time.Second)
			other.fs.FailSyncs()
			if _, err := other.try(first); err == nil {
				t.Fatal("an event was saved without a sync")
			}
			other.fs.SetHook(nil)
			w.comeBack(other)
			w.run(3 * time.Second)
			if other.goAway(); more {
				m.give(m.meter("more"))
				w.run(3 * time.Second)
			}
			stopped := other.j.Saved().Seq
			other.fs.Kill()
			if other.open(); other.j.Saved().Seq != stopped+1 {
				t.Fatal("the start did not find the retry")
			}
			other.give(other.meter("after"))
			w.comeBack(other)
			w.run(5 * time.Second)
			w.wantAllLanded()
		})
	}
}
