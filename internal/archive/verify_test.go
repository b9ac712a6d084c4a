package archive

import (
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
)

func TestAllOfACellsWindowsPassForExpiredOnlyIfTheyAreOldAndNotAskedFor(t *testing.T) {
	for _, c := range []struct {
		age      time.Duration
		since    event.Time
		problems int
	}{{48 * time.Hour, event.Unset, 0}, {48 * time.Hour, 1, 1}, {time.Hour, event.Unset, 1}} {
		var r Report
		end := event.TimeOf(time.Now().Add(-c.age)).Window(time.Hour)
		r.checkEnds(extent{From: end.Add(-time.Hour), To: end}, c.since, time.Hour)
		if len(r.Problems) != c.problems || len(r.Notes) != 1-c.problems {
			t.Errorf("%+v gives %+v", c, r)
		}
	}
}
