package feed_test

import (
	"math/rand/v2"
	"net/http"
	"net/url"
	"reflect"
	"strconv"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/store/feed"
	"github.com/larchpoint/plimsoll/internal/store/feed/feedtest"
	"github.com/larchpoint/plimsoll/internal/sys/link"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

type page struct {
	Events []struct {
		event.Producer
		Seq  event.Seq
		Time event.Time
	}
	Notices   []cell.Notice
	Cursor    cell.Cursor
	Watermark event.Time
	Done      bool
}

func get[T any](t *testing.T, r *feedtest.Replica, path string) (reply T, err error) {
	t.Helper()
	network, err := link.New(link.Options{})
	if err != nil {
		t.Fatal(err)
	}
	defer network.Client().CloseIdleConnections()
	err = network.Call(t.Context(), r.Addr, http.MethodGet, path, nil, &reply)
	return reply, err
}

func getPage(t *testing.T, r *feedtest.Replica, from, until cell.Cursor, limit int, wait string) page {
	t.Helper()
	query := url.Values{"cursor": {from.String()}, "until": {until.String()}, "limit": {strconv.Itoa(limit)}, "wait": {wait}}
	p, err := get[page](t, r, "/v1/events?"+query.Encode())
	if err != nil {
		t.Fatal(err)
	}
	return p
}

func TestP3P4P5PagesOfAnySizeFromAnyReplicaWhileTheLogGrows(t *testing.T) {
	for seed := range uint64(5) {
		log, random := feedtest.NewLog(seed, 3), rand.New(rand.NewPCG(seed, 1))
		replicas := log.Serve(t, 2, link.Options{})
		var last page
		var notices []cell.Notice
		for rows := 0; log.Head() < 200 || last.Cursor.Index <= log.Head(); {
			if log.Head() < 200 {
				log.Grow(random.IntN(4))
			}
			limit := 1 + random.IntN(8)
			p := getPage(t, replicas[random.IntN(2)], last.Cursor, cell.Cursor{}, limit, "")
			for _, e := range p.Events {
				if want := log.Rows[rows]; e.Producer != want.Producer || e.Seq != want.Seq || e.Time != want.Time || e.Time < last.Watermark {
					t.Fatalf("seed %d: row %d is %v, want %v", seed, rows, e, want)
				}
				rows++
			}
			if len(p.Events) > limit || len(p.Events) < limit && rows < len(log.Rows) {
				t.Fatalf("seed %d: %d events for a limit of %d, with %d left", seed, len(p.Events), limit, len(log.Rows)-rows)
			}
			if want := log.WatermarkAt(p.Cursor); p.Watermark != want || p.Watermark < last.Watermark {
				t.Fatalf("seed %d: watermark %s at %+v, want %s", seed, p.Watermark, p.Cursor, want)
			}
			last, notices = p, append(notices, p.Notices...)
		}
		if !reflect.DeepEqual(notices, log.Notices) {
			t.Fatalf("seed %d: notices %v, want %v", seed, notices, log.Notices)
		}
	}
}

func TestP3ClientsThatInterleaveAndRepeatGetTheirOwnPages(t *testing.T) {
	log, random := feedtest.NewLog(2, 40), rand.New(rand.NewPCG(2, 2))
	r := log.Serve(t, 1, link.Options{})[0]
	var clients [6]int // the next row of each
	for range 400 {
		from := &clients[random.IntN(1+random.IntN(len(clients)))]
		limit, to := 1+random.IntN(4), min(*from+1+random.IntN(6), len(log.Rows)-1)
		p := getPage(t, r, log.Rows[*from].At, log.Rows[to].At, limit, "")
		if want := min(limit, to-*from); len(p.Events) != want {
			t.Fatalf("%d events from row %d, want %d", len(p.Events), *from, want)
		}
		for i, e := range p.Events {
			if want := log.Rows[*from+i]; e.Producer != want.Producer || e.Seq != want.Seq || e.Time != want.Time {
				t.Fatalf("row %d is %v, want %v", *from+i, e, want)
			}
		}
		if random.IntN(4) > 0 {
			*from = (*from + len(p.Events)) % (len(log.Rows) - 1)
		}
	}
}

// From its third page on, a client that keeps its limit is sent what was drafted before it asked.
func TestP3DraftedPagesAreThoseThatANewClientGets(t *testing.T) {
	testkit.Slow(t)
	for _, limit := range []int{1, 7, 100} {
		log := feedtest.NewLog(3, 150)
		replicas := log.Serve(t, 2, link.Options{})
		for last := (page{}); last.Cursor.Index <= log.Head(); {
			if log.Head() < 200 {
				log.Grow(1)
			}
			getPage(t, replicas[1], last.Cursor, cell.Cursor{}, limit+1, "")
			got, fresh := getPage(t, replicas[0], last.Cursor, cell.Cursor{}, limit, ""), getPage(t, replicas[1], last.Cursor, feedtest.Cursor(log.Head()+1), limit, "")
			if fresh.Done = false; !reflect.DeepEqual(got, fresh) {
				t.Fatalf("from %+v, got %+v, want %+v", last.Cursor, got, fresh)
			}
			last = got
		}
	}
}

func TestP3APageEndsBeforeABadBatchAndTheNextFails(t *testing.T) {
	log := feedtest.NewLog(1, 10)
	r, rows := log.Serve(t, 1, link.Options{})[0], len(log.Rows)
	log.Add(&wire.Entry{Batches: []*wire.Landing{{Host: "h", Epoch: 1, FirstSeq: 1, Count: 1, Block: []byte("junk")}}})
	p := getPage(t, r, cell.Cursor{}, cell.Cursor{}, 1000, "")
	if _, err := get[page](t, r, "/v1/events?cursor="+p.Cursor.String()); len(p.Events) != rows || cell.CodeOf(err) != cell.Internal {
		t.Fatalf("got %d of %d events, and then %v", len(p.Events), rows, err)
	}
}

func TestUntilStopsExactlyAndSaysDone(t *testing.T) {
	log := feedtest.NewLog(1, 60)
	r := log.Serve(t, 1, link.Options{})[0]
	for from := 0; from < len(log.Rows); from += 7 {
		for to := from; to < len(log.Rows); to += 11 {
			until := log.Rows[to].At
			p := getPage(t, r, log.Rows[from].At, until, 1000, "10s")
			if len(p.Events) != to-from || !p.Done || p.Cursor != until || p.Watermark != log.WatermarkAt(until) {
				t.Fatalf("rows %d to %d: got %+v", from, to, p)
			}
		}
	}
}

func TestWaitEndsOnlyAtNews(t *testing.T) {
	log := feedtest.NewLog(1, 0)
	r, w := log.Serve(t, 1, link.Options{})[0], int64(feedtest.Origin)
	log.Add(&wire.Entry{Watermark: w})
	log.Add(&wire.Entry{WatermarkBefore: w, Watermark: w})
	began := time.Now()
	p := getPage(t, r, feedtest.Cursor(2), cell.Cursor{}, 10, "200ms")
	if time.Since(began) < 200*time.Millisecond || p.Watermark != feedtest.Origin || p.Cursor != feedtest.Cursor(3) {
		t.Fatalf("with no news, got %+v after %s", p, time.Since(began))
	}
	time.AfterFunc(50*time.Millisecond, func() { log.Add(&wire.Entry{WatermarkBefore: w, Watermark: w + 1}) })
	if p = getPage(t, r, p.Cursor, cell.Cursor{}, 10, "1m"); p.Watermark != feedtest.Origin+1 || time.Since(began) > 30*time.Second {
		t.Fatalf("with a newer watermark, got %+v after %s", p, time.Since(began))
	}
}

func TestP7ManifestsMatchTheRowsAndNeverChange(t *testing.T) {
	log := feedtest.NewLog(2, 0)
	r := log.Serve(t, 1, link.Options{})[0]
	sealed := map[event.Time]cell.Manifest{}
	for range 4 {
		log.Grow(40)
		end := log.WatermarkAt(feedtest.Cursor(log.Head() + 1)).Add(3 * feedtest.Window)
		for start := feedtest.Origin.Add(-feedtest.Window); start < end; start = start.Add(feedtest.Window) {
			m, err := get[cell.Manifest](t, r, "/v1/windows/"+start.String())
			want := log.Manifest(start)
			want.FromCursor, want.ToCursor = m.FromCursor, m.ToCursor
			if earlier, ok := sealed[start]; err != nil || !reflect.DeepEqual(m, want) || ok && !reflect.DeepEqual(m, earlier) {
				t.Fatalf("got %+v, %v\nwant %+v\nearlier %+v", m, err, want, earlier)
			}
			for _, row := range log.Rows {
				if row.Time.Window(feedtest.Window) == start && (row.At.Compare(m.FromCursor) < 0 || row.At.Compare(m.ToCursor) >= 0) {
					t.Fatalf("%+v is outside the range of %+v", row, m)
				}
			}
			if m.Sealed {
				sealed[start] = m
			}
		}
	}
	if len(sealed) < 20 || len(log.Losses) == 0 {
		t.Fatalf("the log is too dull: %d sealed windows, %d losses", len(sealed), len(log.Losses))
	}
}

func TestRefusals(t *testing.T) {
	const dropped = 5
	log := feedtest.NewLog(1, 0)
	log.Numbering = 5
	log.Grow(60)
	r, oldest := log.Serve(t, 1, link.Options{})[0], log.OldestAfter(dropped)
	if r.Dropped.Store(dropped); oldest == dropped+1 {
		t.Fatal("no entry that is kept needs a dropped definition")
	}
	at := func(cellID, life, index uint64, offset uint32) string {
		return "/v1/events?cursor=" + cell.Cursor{Cell: cellID, Life: life, Index: index, Offset: offset}.String()
	}
	const id, life, earlier, shared = feedtest.CellID, feedtest.Life, feedtest.EarlierLife, feedtest.SharedIndex
	for path, want := range map[string]cell.Code{
		"/v1/events":                         "",
		"/v1/events?cursor=junk":             cell.BadCursor,
		"/v1/events?until=junk":              cell.BadCursor,
		"/v1/events?limit=0":                 cell.Invalid,
		"/v1/events?wait=5":                  cell.Invalid,
		"/v1/events?cusror=x":                cell.Invalid,
		at(id+1, life, 20, 0):                cell.BadCursor,
		at(id, life, 61, 0):                  "",
		at(id, life, 62, 0):                  cell.BadCursor,
		at(id, life, 20, 1000):               cell.BadCursor,
		at(id, life, dropped, 0):             cell.CursorExpired,
		at(id, life, oldest, 0):              "",
		at(id, earlier, shared+1, 0):         "",
		at(id, earlier, shared+1, 1):         cell.CursorDiverged,
		at(id, 99, 9, 0):                     cell.CursorDiverged,
		"/v1/windows/noon":                   cell.Invalid,
		"/v1/windows/2027-01-01T00:00:00.5Z": cell.Invalid,
		"/v1/windows/2020-01-01T00:00:00Z":   cell.CursorExpired,
	} {
		if _, err := get[struct{}](t, r, path); cell.CodeOf(err) != want {
			t.Errorf("%s: got %q (%v), want %q", path, cell.CodeOf(err), err, want)
		}
	}
}

func TestP4ACutOffReplicaServesNothingStale(t *testing.T) {
	testkit.Slow(t)
	log := feedtest.NewLog(1, 60)
	r := log.Serve(t, 1, link.Options{})[0]
	r.CutAt.Store(30)
	for name, path := range map[string]string{
		"its end":  "/v1/events?cursor=" + feedtest.Cursor(31).String(),
		"beyond":   "/v1/events?cursor=" + feedtest.Cursor(40).String(),
		"waiting":  "/v1/events?wait=1m&cursor=" + feedtest.Cursor(31).String(),
		"a window": "/v1/windows/" + feedtest.Origin.String(),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if _, err := get[struct{}](t, r, path); cell.CodeOf(err) != cell.Unavailable {
				t.Errorf("got %v, want unavailable", err)
			}
		})
	}
}

func TestWindowSealedByAnEntryNotYetPublishedIsNotCalledExpired(t *testing.T) {
	log := feedtest.NewLog(1, 0)
	log.Add(&wire.Entry{Watermark: int64(feedtest.Origin)})
	log.Add(&wire.Entry{WatermarkBefore: int64(feedtest.Origin), Watermark: int64(feedtest.Origin.Add(feedtest.Window))})
	r := log.Serve(t, 1, link.Options{})[0]
	r.Unpublished.Store(1)
	time.AfterFunc(50*time.Millisecond, func() { r.Unpublished.Store(0); log.Add(&wire.Entry{WatermarkBefore: int64(event.MaxTime)}) })
	if m, err := feed.Window(t.Context(), r, feedtest.Origin, false); !m.Sealed && cell.CodeOf(err) != cell.Unavailable {
		t.Fatalf("got %+v, %v", m, err)
	}
}
