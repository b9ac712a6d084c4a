package dst

import (
	"net/http"
	"slices"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billdb"
	"github.com/larchpoint/plimsoll/internal/format/runs"
	"github.com/larchpoint/plimsoll/internal/sys/httpapi"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func (r *replay) names(w http.ResponseWriter, req *http.Request) {
	var request cell.NamesRequest
	must(httpapi.Decode(w, req, &request))
	if request.Life != r.life.id.Life {
		httpapi.Fail(w, cell.Errorf(cell.CursorDiverged, "the cell has been recovered"))
		return
	}
	names := runs.Set{}
	for _, e := range request.Events {
		names.AddAll(r.life.find(e.Producer).runs.Names(runs.RangesOf(e.Ends)))
	}
	httpapi.Reply(w, cell.Names{Names: names.Encode()})
}

// checkNames checks that the database names every event of the windows that it speaks for, and none
// that it has not billed.
func (b *billerRun) checkNames(db *billdb.DB, billedIn map[event.Time]*history) {
	if len(billedIn) == 0 {
		return
	}
	record := testkit.Must(db.BilledNames(b.t.Context(), b.check.current.id.Cell))
	billed, vouched, claimed := runs.Set{}, runs.Set{}, runs.Set{}
	claimed.AddAll(record.Names)
	for _, r := range b.replays {
		for f, at := range r.life.landed {
			// A tenant's rows can have closed in one life, and the rest of their window in the next.
			whole := billedIn[at.time.Window(window)]
			name := r.life.find(at.Producer).runs.Names(runs.Between(at.seq-1, at.seq))
			for _, earlier := range record.Earlier {
				if whole != nil && !slices.Contains(earlier.Held, f.event.Tenant) && len(name.Without(earlier.Names)) == 0 {
					claimed.AddAll(name)
				}
			}
			if whole != r.life && (whole == nil || b.billedEarlyIn(f.event.Tenant, at.time) != r.life) {
				continue
			}
			billed.AddAll(name)
			if at.time >= record.From || len(b.replays) == 1 {
				vouched.AddAll(name)
			}
		}
	}
	if lacking, extra := vouched.Without(claimed), claimed.Without(billed); len(lacking)+len(extra) > 0 {
		b.t.Errorf("P7: the biller's record from %s lacks %v, and has %v that it never billed", show(record.From), lacking, extra)
	}
}
