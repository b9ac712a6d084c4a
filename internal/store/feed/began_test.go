package feed_test

import (
	"testing"

	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/store/feed"
	"github.com/larchpoint/plimsoll/internal/store/feed/feedtest"
	"github.com/larchpoint/plimsoll/internal/sys/link"
	"github.com/larchpoint/plimsoll/internal/testing/memdisk"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func TestAComparingReaderIsToldWhenTheLogBegins(t *testing.T) {
	log := feedtest.NewLog(1, 0)
	for i := range int64(200) {
		log.Add(&wire.Entry{CellClock: 1000 + i})
	}
	log.Store(t, memdisk.New(1), 2<<10)
	r := log.Serve(t, 1, link.Options{})[0]
	r.Dropped.Store(10)
	_, opening, err := feed.Open(t.Context(), r, &wire.ReadRequest{Host: "h", Compare: true, Cursor: feedtest.Cursor(100).String()})
	if testkit.Check(t, err); opening.LogBegan != 1010 {
		t.Errorf("it began at %d", opening.LogBegan)
	}
}
