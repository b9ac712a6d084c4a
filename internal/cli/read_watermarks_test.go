package cli

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/store/feed/feedtest"
	"github.com/larchpoint/plimsoll/internal/sys/link"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func TestWatermarksInAPipeSayWhichWindowsAreCompleteAndWhereToGoOn(t *testing.T) {
	log := feedtest.NewLog(3, 100)
	r := log.Serve(t, 1, link.Options{})[0]
	counts, events, sealed := map[event.Time]uint64{}, 0, 0
	var last watermarkRecord
	consume := func(out string) {
		for line := range strings.Lines(out) {
			var record struct {
				watermarkRecord
				Time event.Time
			}
			testkit.Check(t, json.Unmarshal([]byte(line), &record))
			if record.Type == "watermark" {
				last = record.watermarkRecord
			} else if record.Time < last.Watermark {
				t.Fatalf("%s follows watermark %v", line, last.Watermark)
			} else {
				counts[record.Time.Window(feedtest.Window)]++
				events++
			}
			for _, m := range record.Sealed {
				if sealed++; counts[m.Start] != m.Events {
					t.Fatalf("window %v is sealed with %d events, after %d", m.Start, m.Events, counts[m.Start])
				}
			}
		}
	}
	first, _ := askReplica(t, r, 0, "", "read", "--watermarks")
	consume(first)
	log.Grow(20)
	second, _ := askReplica(t, r, 0, "", "read", "--watermarks", "--cursor", last.Cursor.String())
	consume(second)
	if events != len(log.Rows) || sealed == 0 || last.Cursor == (cell.Cursor{}) {
		t.Errorf("got %d events of %d, and %d sealed windows", events, len(log.Rows), sealed)
	}
	followed, _ := askReplica(t, r, 0, "", "read", "--watermarks", "--follow", "--until", last.Cursor.String())
	if !strings.Contains(followed, `{"type":"watermark","cursor":"`+last.Cursor.String()) {
		t.Error("with --follow, the last cursor is not printed")
	}
	askReplica(t, r, 2, "needs --format jsonl", "read", "--watermarks", "--format", "csv")
	askReplica(t, r, 2, "cannot go with --watermarks", "read", "--watermarks", "--window", feedtest.Origin.String())
}
