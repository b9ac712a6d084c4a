package feed_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/store/feed/feedtest"
	"github.com/larchpoint/plimsoll/internal/sys/link"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
	"github.com/larchpoint/plimsoll/reader"
)

func heldLog(t *testing.T) (*feedtest.Log, *feedtest.Replica) {
	l := feedtest.NewLog(3, 200)
	l.Frontier, l.Held = feedtest.Origin.Add(24*time.Hour), []string{"b", "a"}
	return l, l.Serve(t, 1, link.Options{})[0]
}

// unsealedBefore sums the rows that lie before a cursor, in the windows that are open there.
func unsealedBefore(l *feedtest.Log, at cell.Cursor) (sum event.Tally) {
	for _, row := range l.Rows {
		if row.At.Compare(at) < 0 && row.Time >= l.WatermarkAt(at).Window(feedtest.Window) {
			sum.Events++
			sum.Digest += row.DigestKey().Term(row.Seq, row.Time)
			if row.Moved() {
				sum.Moved++
			}
		}
	}
	return sum
}

func TestP10AStreamSaysWhoIsFinalAtJustTheCursorOfItsPage(t *testing.T) {
	testkit.Slow(t)
	l, r := heldLog(t)
	client := testkit.Must(reader.Open(reader.Options{Replicas: []string{r.Addr}}))
	defer func() { _ = client.Close() }()
	stream := client.Stream(t.Context(), reader.StreamOptions{Follow: true})
	defer stream.Close()
	var said []*reader.Page
	for len(said) < 2 {
		page := testkit.Must(stream.Next(t.Context()))
		if page.Early != nil {
			said = append(said, page)
		}
		if l.Head() < 400 {
			l.Grow(5)
		}
	}
	for _, page := range said {
		if want := unsealedBefore(l, page.Cursor); page.Early.Tally != want || page.Early.Watermark("a") != page.Watermark || page.Early.Watermark("c") != l.Frontier {
			t.Errorf("%+v at %v, want %+v", page.Early, page.Cursor, want)
		}
	}
}

func TestBug3023AReaderIsToldWhoIsFinalThoughTheHeldTenantsFillSeveralFrames(t *testing.T) {
	testkit.Slow(t)
	l := feedtest.NewLog(3, 200)
	l.Frontier = feedtest.Origin.Add(24 * time.Hour)
	for i := range link.MaxFrame / 120 {
		l.Held = append(l.Held, fmt.Sprintf("%0120d", i))
	}
	r := l.Serve(t, 1, link.Options{})[0]
	client := testkit.Must(reader.Open(reader.Options{Replicas: []string{r.Addr}}))
	defer func() { _ = client.Close() }()
	stream := client.Stream(t.Context(), reader.StreamOptions{Follow: true})
	defer stream.Close()
	page := new(reader.Page)
	for ctx := testkit.Context(t); page.Early == nil; {
		page = testkit.Must(stream.Next(ctx))
	}
	if len(page.Early.HeldTenants) != len(l.Held) || page.Early.Tally != unsealedBefore(l, page.Cursor) || page.Early.Frontier != l.Frontier {
		t.Errorf("%d of %d tenants are held, with %+v before %v", len(page.Early.HeldTenants), len(l.Held), page.Early.Tally, page.Early.Frontier)
	}
}

func TestP10OnlyAPageThatHasCaughtUpSaysWhoIsFinal(t *testing.T) {
	l, r := heldLog(t)
	type page struct {
		Cursor cell.Cursor
		Early  *cell.Early
	}
	if first := testkit.Must(get[page](t, r, "/v1/events?limit=1")); first.Early != nil {
		t.Errorf("%+v", first.Early)
	}
	last := testkit.Must(get[page](t, r, "/v1/events?limit=100000"))
	if last.Early == nil || last.Early.Tally != unsealedBefore(l, last.Cursor) || len(last.Early.HeldTenants) != 2 {
		t.Errorf("%+v", last)
	}
}

func TestP10OnlyAnUnsealedWindowBehindTheFrontierHasHeldTenants(t *testing.T) {
	l, r := heldLog(t)
	head := feedtest.Cursor(l.Head() + 1)
	open := l.WatermarkAt(head).Window(feedtest.Window)
	for start, want := range map[event.Time][]string{open: {"a", "b"}, open.Add(-feedtest.Window): nil, l.Frontier: nil} {
		m := testkit.Must(get[cell.Manifest](t, r, "/v1/windows/"+start.String()))
		if !slices.Equal(m.HeldTenants, want) || m.Tally != l.Manifest(start).Tally || want != nil && m.ToCursor != head {
			t.Errorf("%+v, want %v", m, want)
		}
	}
}
