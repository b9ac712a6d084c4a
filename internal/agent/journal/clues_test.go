package journal

import (
	"fmt"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
)

func TestP1AnotherTimeIsAConflictAfterAPowerCutWhateverSharedItsCommit(t *testing.T) {
	for _, pairs := range []int{1, 2 * maxDatingParts} {
		for _, compacted := range []bool{false, true} {
			r := newRig(t, 1)
			var events []event.Event
			for i := range pairs {
				events = append(events, identified(fmt.Sprint("dated", i), r.now.Wall), identified(fmt.Sprint("stamped", i), event.Unset))
			}
			if r.save(events...); compacted {
				r.must(r.CloseSegment())
				r.do(r.NextCompaction(0))
				r.must(r.disk.SyncDir("/j"))
			}
			r.disk.CrashKeeping(0)
			r.reopen()
			for _, e := range events {
				dated := e.Time != event.Unset
				e.Time = start.Add(-time.Second)
				if saved, err := r.try(e); dated && cell.CodeOf(err) != cell.IDConflict || !dated && (err != nil || !saved[0].Duplicate) {
					t.Fatalf("of %d pairs, compacted %t, %s gets %+v and %v", pairs, compacted, e.ID, saved, err)
				}
			}
		}
	}
}
