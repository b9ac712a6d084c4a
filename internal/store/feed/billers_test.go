package feed_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/entry"
	"github.com/larchpoint/plimsoll/internal/store/feed/feedtest"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
	"github.com/larchpoint/plimsoll/reader"
)

func TestBug860BareReadersOfHistoryTakeTurnsAndARegisteredBillerDoesNot(t *testing.T) {
	testkit.Slow(t)
	h := newHistory(t, 6)
	stuck := make(chan struct{})
	var reading atomic.Int32
	h.replica.BeforeRead = func(wanted entry.Wanted) {
		if wanted.NoIDs && wanted.AllTimes() { // the biller's stream has an end
			reading.Add(1)
			<-stuck
		}
	}
	const readers = 50
	ended := make(chan error, readers)
	for i := range readers {
		o := reader.StreamOptions{Bare: true, GiveUp: time.Minute}
		if i%2 == 0 {
			o.Biller = "unregistered"
		}
		go func() {
			ended <- h.client.Stream(t.Context(), o).Each(t.Context(), func(*reader.Page) error { return nil })
		}()
	}
	for reading.Load() == 0 {
		time.Sleep(time.Millisecond)
	}
	if got := h.stream(reader.StreamOptions{Bare: true, Before: event.MaxTime, Biller: feedtest.Biller}, nil); len(got.rows) != len(h.Rows) {
		t.Errorf("the biller read %d of %d events", len(got.rows), len(h.Rows))
	}
	if n := reading.Load(); n > 4 {
		t.Errorf("%d readers of history read at once", n)
	}
	close(stuck)
	for range readers {
		testkit.Check(t, <-ended)
	}
}
