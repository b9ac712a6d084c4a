package feed_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/block"
	"github.com/larchpoint/plimsoll/internal/format/entry"
	"github.com/larchpoint/plimsoll/internal/format/generation"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/store/feed"
	"github.com/larchpoint/plimsoll/internal/store/feed/feedtest"
	"github.com/larchpoint/plimsoll/internal/sys/link"
	"github.com/larchpoint/plimsoll/internal/testing/memdisk"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
	"github.com/larchpoint/plimsoll/reader"
)

// numberedHistory has no catalogs unless it is indexed.
func numberedHistory(t *testing.T, seed uint64) *history {
	h := newHistory(t, 3*seed+1)
	if seed%2 == 1 {
		h.indexAll()
	}
	return h
}

func (h *history) rowsFrom(c cell.Cursor) []feedtest.Row {
	at, _ := slices.BinarySearchFunc(h.Rows, c, func(r feedtest.Row, c cell.Cursor) int { return r.At.Compare(c) })
	return h.Rows[at:]
}

func sameEvents(a, b feedtest.Row) bool {
	return a.Producer == b.Producer && a.Seq == b.Seq && reflect.DeepEqual(a.Clone(), b.Clone())
}

func TestP3AStreamFromAnyCursorHasTheEventsThatWereNumbered(t *testing.T) {
	h := numberedHistory(t, 0)
	for i, r := range h.Rows[:400] {
		from := r.At
		if last := h.Rows[max(i-1, 0)].At; i%2 == 1 { // which may be the end of an entry
			from = cell.Cursor{Cell: last.Cell, Life: last.Life, Index: last.Index, Offset: last.Offset + 1}
		}
		got := h.stream(reader.StreamOptions{From: from, Until: h.Rows[i+40].At}, nil)
		if !slices.EqualFunc(got.rows, h.Rows[i:i+40], sameEvents) {
			t.Fatalf("from %+v, the stream has %+v", from, got.rows)
		}
	}
}

func TestP3AfterRetentionAReadBeginsWhereAllDefinitionsAreKeptOrHasExpired(t *testing.T) {
	for seed := range uint64(4) {
		h := numberedHistory(t, seed)
		h.replica.Dropped.Store(100 + h.rand.Uint64N(500))
		oldest := feedtest.Cursor(testkit.Must(feed.Oldest(h.replica)))
		if first := h.replica.FirstIndex(); oldest.Index <= first || oldest.Index > first+uint64(h.Numbering) {
			t.Fatalf("the log begins at entry %d, and readers at entry %d", first, oldest.Index)
		}
		like := h.rowsFrom(oldest)[0]
		for _, wanted := range []entry.Wanted{{}, {Host: like.Host}, {Sandbox: like.Sandbox}} {
			s := search{Wanted: wanted, rows: h.rowsFrom(oldest)}
			h.checkStream(s)
			h.checkPages(s)
		}
		before := feedtest.Cursor(oldest.Index - 1)
		err := h.client.Stream(t.Context(), reader.StreamOptions{From: before}).Each(t.Context(), func(*reader.Page) error { return nil })
		if cell.CodeOf(err) != cell.CursorExpired {
			t.Errorf("a stream from just before that gives %v", err)
		}
	}
}

func TestP3DefinitionsThatAReaderMissedAreNamedAndNothingIsMisread(t *testing.T) {
	whole, log := feedtest.NewLog(1, 200), feedtest.NewLog(1, 0)
	for _, r := range testkit.Must(whole.Serve(t, 1, link.Options{})[0].Read(1, whole.Head()+1, math.MaxInt, entry.Wanted{})) {
		e := new(wire.Entry)
		if testkit.OK(proto.Unmarshal(r.Data, e)); e.Term == r.Term {
			log.Add(e) // which takes its lookback away
		}
	}
	replica, from := log.Serve(t, 1, link.Options{})[0], feedtest.Cursor(log.Head()/2)
	client := testkit.Must(reader.Open(reader.Options{Replicas: []string{replica.Addr}}))
	defer client.Close()
	var failures []error
	for _, o := range []reader.StreamOptions{{From: from}, {From: from, Bare: true}, {From: from, Host: "h1"}, {From: from, Tenant: "t1"}} {
		failures = append(failures, client.Stream(t.Context(), o).Each(t.Context(), func(*reader.Page) error { return nil }))
	}
	p, err := page{Cursor: from}, error(nil)
	for err == nil && p.Cursor.Index <= log.Head() {
		p, err = get[page](t, replica, "/v1/events?cursor="+p.Cursor.String())
	}
	for i, err := range append(failures, err) {
		if err == nil || !strings.Contains(err.Error(), generation.ErrUndefined.Error()) {
			t.Errorf("read %d gives %v", i, err)
		}
	}
}

func TestAReaderThatComesBackIsNotSentItsDefinitionsAgain(t *testing.T) {
	h := numberedHistory(t, 0)
	request := &wire.ReadRequest{Level: cell.HighestLevel, Cursor: h.Rows[500].At.String()}
	for i, lacks := range []bool{true, false, false} {
		request.Until = h.Rows[600+100*i].At.String()
		stream, _, err := feed.Open(t.Context(), h.replica, request)
		testkit.Check(t, err)
		frame := testkit.Must(stream.Next(func() bool { return false }))
		if !frame.Done || (len(frame.Prefaces) > 0) != lacks {
			t.Fatalf("request %d gets %d prefaces", i, len(frame.Prefaces))
		}
		request.Cursor, request.DefinedTo = request.Until, frame.DefinedTo
	}
}

func TestABareStreamIsSentNoIDOfANumberedBlock(t *testing.T) {
	log, sender, bytes := feedtest.NewLog(1, 0), new(generation.Encoder), 0
	for seq := event.Seq(1); seq < 1000; seq += 100 {
		var b event.Builder
		for i := range event.Seq(100) {
			b.Add(&event.Event{ID: fmt.Sprintf("%08x-0000-4000-8000-000000000000", uint64(seq+i)), Type: event.Renew, Tenant: "t", Sandbox: "s", Time: feedtest.Origin})
		}
		log.Add(&wire.Entry{Batches: []*wire.Landing{{Host: "h", FirstSeq: uint64(seq), Count: 100, Block: testkit.Must(sender.Append(nil, seq, &b.Columns))}}})
	}
	stream, _, err := feed.Open(t.Context(), log.Serve(t, 1, link.Options{})[0], &wire.ReadRequest{NoIds: true})
	testkit.Check(t, err)
	frame := testkit.Must(stream.Next(func() bool { return false }))
	for _, logged := range frame.Entries {
		bytes += len(logged.Entry)
	}
	if !frame.Done || bytes > 2000 {
		t.Errorf("1,000 events take %d bytes", bytes)
	}
}

func TestClientsThatPageTogetherShareTheDefinitions(t *testing.T) {
	h := numberedHistory(t, 0)
	var reads atomic.Int32
	h.replica.BeforeRead = func(entry.Wanted) { reads.Add(1) }
	const clients, pages, events = 5, 40, 20
	for n := range clients * pages {
		at := 500 + n/clients*events - n%clients*3 // each is a little behind the last
		if p := getPage(t, h.replica, h.Rows[at].At, h.Rows[at+events].At, events, ""); len(p.Events) != events {
			t.Fatalf("a page has %d events", len(p.Events))
		}
	}
	if n := reads.Load(); n > clients*pages+10 {
		t.Errorf("%d pages took %d reads", clients*pages, n)
	}
}

func TestP3SearchesTakeTurnsWhenThereIsMemoryForOnlyOne(t *testing.T) {
	h := numberedHistory(t, 1)
	h.replica.Definitions.MostBytes = 1
	for i := range 3 {
		from := i * len(h.Rows) / 3
		s := search{Wanted: entry.Wanted{Tenant: h.Rows[from+50].Tenant}, from: h.Rows[from].At, until: h.Rows[from+200].At, rows: h.Rows[from : from+200]}
		t.Run(fmt.Sprint(i), func(t *testing.T) {
			t.Parallel()
			own := &history{T: t, Log: h.Log, rand: rand.New(rand.NewPCG(uint64(i), 1)), replica: h.replica, client: h.client}
			own.checkStream(s)
			own.checkPages(s)
			if n := h.replica.Definitions.Glossaries(); n != 1 {
				t.Errorf("the replica keeps %d glossaries", n)
			}
		})
	}
}

// Each generation begins with one sandbox, where a reader's glossary is small, and then gains many.
func TestBug4063GlossariesStayWithinTheirMemoryAsTheyGrow(t *testing.T) {
	const generations, life, perEntry = 20, 10, 50
	log, seq := feedtest.NewLog(1, 0), uint64(1)
	log.Numbering = life
	for i := range generations * life {
		var events event.Builder
		for n := range 1 + min(i%life, 1)*perEntry {
			events.Add(&event.Event{Type: event.Renew, Tenant: "acme", Sandbox: fmt.Sprint("sandbox-", i, "-", n), Time: feedtest.Origin})
		}
		landing := &wire.Landing{Host: "h", Epoch: 1, FirstSeq: seq, Count: uint32(events.Len()), Block: block.Append(nil, &events.Columns)}
		log.AddNumbered(&wire.Entry{Batches: []*wire.Landing{landing}}, map[string]bool{"h": i%life == 0})
		seq += uint64(events.Len())
	}
	for _, filter := range []string{"", "&host=h"} {
		read := func(r *feedtest.Replica, index uint64) {
			path := fmt.Sprintf("/v1/events?cursor=%v&until=%v%s", feedtest.Cursor(index), feedtest.Cursor(index+1), filter)
			if p, err := get[page](t, r, path); err != nil || len(p.Events) == 0 {
				t.Fatalf("%s gives no events: %v", path, err)
			}
		}
		replicas := log.Serve(t, 2, link.Options{})
		read(replicas[0], life)
		r, limit := replicas[1], 8*replicas[0].Definitions.Bytes()
		r.Definitions.MostBytes = limit
		for _, offset := range []uint64{1, life} {
			for n := range uint64(generations) {
				read(r, (generations-1-n)*life+offset)
			}
		}
		if held := r.Definitions.Bytes(); held > limit {
			t.Errorf("with the filter %q, the glossaries hold %d bytes, and may hold %d", filter, held, limit)
		}
	}
}

func TestASearchReadsOnlyTheSegmentsWithinALookbackOfItsNames(t *testing.T) {
	h := numberedHistory(t, 1)
	like := h.Rows[len(h.Rows)/2]
	h.opened.Store(0)
	h.stream(reader.StreamOptions{Tenant: "none"}, nil)
	h.stream(reader.StreamOptions{Sandbox: like.Sandbox}, nil)
	searching := h.opened.Swap(0)
	h.stream(reader.StreamOptions{}, nil)
	if whole := h.opened.Load(); searching > whole/2 {
		t.Errorf("two searches took %d reads, and the whole log takes %d", searching, whole)
	}
}

func TestP3ASearchFindsASandboxThatAnEarlierSegmentDefined(t *testing.T) {
	const entries, life = 200, 60
	log := feedtest.NewLog(1, 0)
	log.Numbering = 2 * life
	for i := range uint64(entries) {
		var events event.Builder
		events.Add(&event.Event{Type: event.Renew, Tenant: "acme", Sandbox: "steady", Time: feedtest.Origin})
		log.AddNumbered(&wire.Entry{
			Added:   []*wire.Window{{Start: int64(feedtest.Origin), Events: 1}},
			Batches: []*wire.Landing{{Host: "h", Epoch: 1, FirstSeq: i + 1, Count: 1, Block: block.Append(nil, &events.Columns)}},
		}, map[string]bool{"h": i%life == 0})
	}
	stored := log.Store(t, memdisk.New(1), 1000)
	for more := true; more; {
		more = testkit.Must(stored.Index.Step(log.Head(), feedtest.Window, func() error { return nil }))
	}
	client := testkit.Must(reader.Open(reader.Options{Replicas: []string{log.Serve(t, 1, link.Options{})[0].Addr}}))
	defer client.Close()
	for from := uint64(1); from <= entries; from += 23 {
		for _, o := range []reader.StreamOptions{{Tenant: "acme"}, {Sandbox: "steady"}} {
			var found uint64
			o.From = feedtest.Cursor(from)
			testkit.Check(t, client.Stream(t.Context(), o).Each(t.Context(), func(p *reader.Page) error {
				found += uint64(len(p.Batches))
				return nil
			}))
			if want := entries + 1 - from; found != want {
				t.Errorf("%+v finds %d events of %d", o, found, want)
			}
		}
	}
}

// A reader takes an expiry after the opening for a loss that it can mend by asking again.
func TestBug5400ACursorWhoseDefinitionsAreGoneIsRefusedBeforeItsStreamOpens(t *testing.T) {
	h := numberedHistory(t, 0)
	h.replica.Dropped.Store(300)
	oldest := testkit.Must(feed.Oldest(h.replica))
	for index := h.replica.FirstIndex(); index <= oldest; index++ {
		for _, host := range []string{"", h.Rows[0].Host} {
			_, _, err := feed.Open(t.Context(), h.replica, &wire.ReadRequest{Level: cell.HighestLevel, Cursor: feedtest.Cursor(index).String(), Host: host})
			if (cell.CodeOf(err) == cell.CursorExpired) != (index < oldest) {
				t.Errorf("readers begin at entry %d, and a stream from %d opens with %v", oldest, index, err)
			}
		}
	}
}

func TestBug5500AReaderCannotRegisterWhereTheDefinitionsAreGone(t *testing.T) {
	h := numberedHistory(t, 0)
	h.replica.Dropped.Store(300)
	id, oldest := testkit.Must(h.replica.Identity()), testkit.Must(feed.Oldest(h.replica))
	if oldest <= h.replica.FirstIndex() {
		t.Fatal("every retained entry can be read")
	}
	for index := h.replica.FirstIndex() - 1; index <= h.replica.Applied()+1; index++ {
		_, err := feed.Position(h.replica, id, feedtest.Cursor(index).String())
		if index < oldest && cell.CodeOf(err) != cell.CursorExpired || index >= oldest && err != nil {
			t.Errorf("readers begin at entry %d, and a registration at %d gets %v", oldest, index, err)
		}
	}
}
