package feed_test

import (
	"reflect"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/store/feed"
	"github.com/larchpoint/plimsoll/internal/store/feed/feedtest"
	"github.com/larchpoint/plimsoll/internal/sys/link"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
	"github.com/larchpoint/plimsoll/reader"
)

func TestARangeOfTimesIsWholeOrExpiredWhereverRetentionEnds(t *testing.T) {
	log := feedtest.NewLog(3, 60)
	r := log.Serve(t, 1, link.Options{})[0]
	client := testkit.Must(reader.Open(reader.Options{Replicas: []string{r.Addr}}))
	defer func() { _ = client.Close() }()
	from := log.Rows[len(log.Rows)/3].Time.Window(feedtest.Window) // not an empty one, whose seal may go before any event of the range
	to := from.Add(6 * feedtest.Window)
	var want []feedtest.Row
	for _, row := range log.Rows {
		if from <= row.Time && row.Time < to {
			want = append(want, row)
		}
	}
	ways := map[string]func() (int, error){
		"a page": func() (int, error) {
			p, err := get[page](t, r, "/v1/events?from="+from.String()+"&to="+to.String())
			return len(p.Events), err
		},
		"a stream": func() (events int, err error) {
			err = client.Stream(t.Context(), reader.StreamOptions{Since: from, Before: to}).Each(t.Context(), func(p *reader.Page) error {
				for _, b := range p.Batches {
					for _, e := range b.All() {
						if from <= e.Time && e.Time < to {
							events++
						}
					}
				}
				return nil
			})
			return events, err
		},
	}
	for dropped := range log.Head() - 10 {
		r.Dropped.Store(dropped)
		for way, read := range ways {
			got, err := read()
			if whole := log.OldestAfter(dropped) <= want[0].At.Index; whole && (err != nil || got != len(want)) || !whole && cell.CodeOf(err) != cell.CursorExpired {
				t.Errorf("with %d entries dropped, %s gives %d of %d events, and %v", dropped, way, got, len(want), err)
			}
		}
	}
}

func TestAQueryThatWouldLoseAParameterIsRefused(t *testing.T) {
	r := feedtest.NewLog(1, 30).Serve(t, 1, link.Options{})[0]
	at := feedtest.Cursor(9).String()
	for _, path := range []string{
		"events?tenant=acme;eu", "events?tenant=50%off", "events?cursor=" + at + ";limit=10", "events?cursor=&cursor=" + at,
		"windows?from=%zz", "windows/" + feedtest.Origin.String() + "?reseald=true", "status?a;b",
	} {
		if _, err := get[struct{}](t, r, "/v1/"+path); cell.CodeOf(err) != cell.Invalid {
			t.Errorf("%s gives %v", path, err)
		}
	}
	if p, err := get[page](t, r, "/v1/events?tenant=acme%3Beu%25"); err != nil || len(p.Events) > 0 {
		t.Errorf("an escaped tenant gives %d events, and %v", len(p.Events), err)
	}
}

func TestUnsealedWindowsWithOnlyLossesAreListed(t *testing.T) {
	log := feedtest.NewLog(1, 0)
	at := func(seconds float64) int64 { return int64(feedtest.Origin.Add(time.Duration(seconds * 1e9))) }
	log.Add(&wire.Entry{Watermark: at(1.5)})
	log.Losses = []*wire.Loss{{Host: "late", From: at(6.5), To: at(7)}, {Host: "long", From: at(0), To: at(3.5)}, {Host: "short", From: at(2), To: at(2.1)}}
	r := log.Serve(t, 1, link.Options{})[0]
	var want []cell.Manifest
	for _, second := range []float64{1, 2, 3, 6, 7} {
		want = append(want, testkit.Must(feed.Window(t.Context(), r, event.Time(at(second)), false)))
	}
	for limit := 1; limit <= len(want); limit++ {
		var got []cell.Manifest
		for from, more := event.Unset, true; more; {
			list := testkit.Must(feed.Windows(t.Context(), r, from, event.Unset, limit))
			got, from, more = append(got, list.Windows...), list.Next, list.Next != event.Unset
		}
		if !reflect.DeepEqual(got, want) {
			t.Errorf("%d at a time, the list is %+v", limit, got)
		}
	}
	if got := testkit.Must(feed.Windows(t.Context(), r, event.Time(at(2.5)), event.Time(at(7)), 10)); !reflect.DeepEqual(got.Windows, want[1:4]) {
		t.Errorf("a range has %+v", got.Windows)
	}
}
