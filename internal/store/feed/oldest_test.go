package feed_test

import (
	"testing"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/format/entry"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/store/feed"
	"github.com/larchpoint/plimsoll/internal/store/feed/feedtest"
	"github.com/larchpoint/plimsoll/internal/sys/link"
)

func TestBug1180AReadWithNoCursorOutlivesRetention(t *testing.T) {
	const dropped = 8
	log := feedtest.NewLog(1, 60)
	racing := func() *feedtest.Replica {
		r := log.Serve(t, 1, link.Options{})[0]
		r.BeforeRead = func(entry.Wanted) { r.Dropped.Store(dropped) }
		return r
	}
	retained := 0
	for _, row := range log.Rows {
		if row.At.Index >= log.OldestAfter(dropped) {
			retained++
		}
	}
	if p, err := get[page](t, racing(), "/v1/events?limit=10000"); err != nil || len(p.Events) != retained {
		t.Errorf("a page has %d events (%v), want the %d that are retained", len(p.Events), err, retained)
	}
	if list, err := get[cell.Windows](t, racing(), "/v1/windows"); err != nil || len(list.Windows) == 0 {
		t.Errorf("the list has %d windows: %v", len(list.Windows), err)
	}
	if _, opening, err := feed.Open(t.Context(), racing(), &wire.ReadRequest{}); err != nil || opening.GetNextIndex() != log.OldestAfter(dropped) {
		t.Errorf("a stream opens at entry %d: %v", opening.GetNextIndex(), err)
	}
	if _, err := get[page](t, racing(), "/v1/events?cursor="+feedtest.Cursor(1).String()); cell.CodeOf(err) != cell.CursorExpired {
		t.Errorf("a page at a cursor gave %v, and must not skip what was dropped", err)
	}
}
