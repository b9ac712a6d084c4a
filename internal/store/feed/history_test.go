package feed_test

import (
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/url"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/entry"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/store/feed"
	"github.com/larchpoint/plimsoll/internal/store/feed/feedtest"
	"github.com/larchpoint/plimsoll/internal/sys/link"
	"github.com/larchpoint/plimsoll/internal/testing/memdisk"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
	"github.com/larchpoint/plimsoll/reader"
)

// history is a log in real segments, some of which are shelved.
type history struct {
	*testing.T
	*feedtest.Log
	rand    *rand.Rand
	files   *memdisk.FS
	replica *feedtest.Replica
	client  *reader.Client
	opened  atomic.Int32 // files of segments
}

func newHistory(t *testing.T, seed uint64) *history {
	h := &history{T: t, Log: feedtest.NewLog(seed, 0), rand: rand.New(rand.NewPCG(seed, 2)), files: memdisk.New(seed)}
	h.Drift, h.Numbering = 70, int(seed%3)*60
	h.Grow(1200)
	h.Store(t, h.files, 12<<10)
	h.files.SetHook(func(op memdisk.Op, path string) error {
		if op == memdisk.OpRead && strings.HasSuffix(path, ".seg") {
			h.opened.Add(1)
		}
		return nil
	})
	h.replica = h.Serve(t, 1, link.Options{})[0]
	h.client = testkit.Must(reader.Open(reader.Options{Replicas: []string{h.replica.Addr}}))
	t.Cleanup(func() { _ = h.client.Close() })
	return h
}

func (h *history) paths(suffix string) []string {
	return slices.DeleteFunc(h.files.Paths(), func(path string) bool { return !strings.HasSuffix(path, suffix) })
}

// indexAll gives every segment the turn that it is due.
func (h *history) indexAll() {
	for more := true; more; {
		more = testkit.Must(h.replica.History().Index.Step(h.Head(), feedtest.Window, func() error { return nil }))
	}
}

// harmCatalogs flips a bit in some, removes some, cuts some short, and gives some another's content.
func (h *history) harmCatalogs() {
	paths := h.paths(".cat")
	for i, path := range paths {
		switch h.rand.IntN(6) {
		case 0, 1:
			h.files.FlipBit(path)
		case 2:
			testkit.OK(h.files.Remove(path))
		case 3:
			file := testkit.Must(h.files.Open(path))
			testkit.OK(file.Truncate(h.rand.Int64N(testkit.Must(file.Size()))))
		case 4:
			if i+1 < len(paths) {
				testkit.OK(h.files.Rename(path, paths[i+1]))
				testkit.OK(testkit.Must(h.files.Create(path)).Close())
			}
		}
	}
}

// search is a filter, and cursors that lie anywhere.
type search struct {
	entry.Wanted
	from, until cell.Cursor
	rows        []feedtest.Row // between the cursors
}

func (h *history) drawSearch() search {
	s := search{rows: h.Rows}
	if h.rand.IntN(2) == 0 {
		from := h.rand.IntN(len(h.Rows))
		until := from + h.rand.IntN(len(h.Rows)-from)
		s.from, s.until, s.rows = h.Rows[from].At, h.Rows[until].At, h.Rows[from:until]
	}
	like, kinds := h.Rows[h.rand.IntN(len(h.Rows))], 1+h.rand.IntN(31)
	if kinds&1 != 0 {
		s.Host = like.Host
	}
	if kinds&2 != 0 {
		s.Tenant = like.Tenant
	}
	if kinds&4 != 0 {
		s.Sandbox = like.Sandbox
	}
	if kinds&8 != 0 {
		s.From = like.Time - event.Time(h.rand.IntN(2)*h.rand.IntN(30e6))
	}
	if kinds&16 != 0 {
		s.To = like.Time + event.Time(h.rand.IntN(2)+h.rand.IntN(2)*h.rand.IntN(30e6))
	}
	return s
}

// names lists the rows that pass the filter.
func (s search) names(rows []feedtest.Row) (names []string) {
	for _, r := range rows {
		if (s.Host == "" || r.Host == s.Host) && (s.Tenant == "" || r.Tenant == s.Tenant) && (s.Sandbox == "" || r.Sandbox == s.Sandbox) &&
			r.Time >= s.From && (s.To == event.Unset || r.Time < s.To) {
			names = append(names, fmt.Sprint(r.Producer, r.Seq, r.Time))
		}
	}
	return names
}

// streamed is all that a stream has given.
type streamed struct {
	rows    []feedtest.Row
	notices []cell.Notice
	sealed  []cell.Manifest
	batches int
}

func (h *history) stream(o reader.StreamOptions, visit func(*reader.Page)) (got streamed) {
	h.Helper()
	testkit.Check(h.T, h.client.Stream(h.Context(), o).Each(h.Context(), func(p *reader.Page) error {
		for _, b := range p.Batches {
			for i, e := range b.All() {
				got.rows = append(got.rows, feedtest.Row{Producer: b.Producer, Seq: b.FirstSeq + event.Seq(i), Event: e.Clone()})
			}
		}
		if want := h.WatermarkAt(p.Cursor); p.Watermark != want {
			h.Errorf("%+v: the watermark at %+v is %s, want %s", o, p.Cursor, p.Watermark, want)
		}
		got.notices, got.sealed, got.batches = append(got.notices, p.Notices...), append(got.sealed, p.Sealed...), got.batches+len(p.Batches)
		if visit != nil {
			visit(p)
		}
		return nil
	}))
	return got
}

func (h *history) checkStream(s search) {
	got := h.stream(reader.StreamOptions{From: s.from, Until: s.until, Host: s.Host, Tenant: s.Tenant, Sandbox: s.Sandbox, Since: s.From, Before: s.To}, nil)
	if want := s.names(s.rows); !slices.Equal(s.names(got.rows), want) {
		h.Fatalf("a stream for %+v gives %d of %d events", s.Wanted, len(s.names(got.rows)), len(want))
	}
	if s.Host != "" || s.To != event.Unset {
		return
	}
	if whole := h.stream(reader.StreamOptions{From: s.from, Until: s.until}, nil); !reflect.DeepEqual(got.sealed, whole.sealed) || !reflect.DeepEqual(got.notices, whole.notices) {
		h.Fatalf("a stream for %+v has other manifests or notices than a whole one", s.Wanted)
	}
}

func (h *history) checkPages(s search) {
	query := url.Values{"until": {s.until.String()}, "limit": {strconv.Itoa(20 + h.rand.IntN(200))}}
	for name, value := range map[string]string{"host": s.Host, "tenant": s.Tenant, "sandbox": s.Sandbox, "from": s.From.String(), "to": s.To.String()} {
		if value != "" && value != event.Unset.String() {
			query.Set(name, value)
		}
	}
	var got []string
	for p := (page{Cursor: s.from}); !p.Done && p.Cursor.Index <= h.Head(); {
		query.Set("cursor", p.Cursor.String())
		p = testkit.Must(get[page](h.T, h.replica, "/v1/events?"+query.Encode()))
		for _, e := range p.Events {
			got = append(got, fmt.Sprint(e.Producer, e.Seq, e.Time))
		}
		if want := h.WatermarkAt(p.Cursor); p.Watermark != want {
			h.Fatalf("%+v: the watermark at %+v is %s, want %s", s.Wanted, p.Cursor, p.Watermark, want)
		}
	}
	if want := s.names(s.rows); !slices.Equal(got, want) {
		h.Fatalf("pages for %+v give %d events, want %d", s.Wanted, len(got), len(want))
	}
}

// checkWindow reads a window as `plimsoll read --window --sandbox` does.
func (h *history) checkWindow(m cell.Manifest, sandbox string) {
	if got := testkit.Must(h.client.Window(h.Context(), m.Start)); !reflect.DeepEqual(got, m) {
		h.Fatalf("the manifest is %+v, and the stream had %+v", got, m)
	}
	var tally event.Tally
	h.stream(reader.StreamOptions{From: m.FromCursor, Until: m.ToCursor, Sandbox: sandbox, Since: m.Start, Before: m.End}, func(p *reader.Page) { tally.Add(p.Tally(&m)) })
	if tally != m.Tally {
		h.Fatalf("the window at %s adds up to %+v for sandbox %q, want %+v", m.Start, tally, sandbox, m.Tally)
	}
}

func (h *history) checkList(s search, sealed []cell.Manifest) {
	want := slices.Clone(sealed)
	for start := h.WatermarkAt(feedtest.Cursor(h.Head() + 1)).Window(feedtest.Window); len(want) < len(sealed)+1000; start = start.Add(feedtest.Window) {
		if !slices.ContainsFunc(h.Rows, func(r feedtest.Row) bool { return r.Time >= start }) &&
			!slices.ContainsFunc(h.Losses, func(l *wire.Loss) bool { return event.Time(l.To) >= start }) {
			break
		}
		if m := testkit.Must(h.client.Window(h.Context(), start)); m.Events > 0 || len(m.Losses) > 0 {
			want = append(want, m)
		}
	}
	want = slices.DeleteFunc(want, func(m cell.Manifest) bool { return m.End <= s.From || s.To != event.Unset && m.Start >= s.To })
	got, limit := []cell.Manifest{}, 1+h.rand.IntN(300)
	for from, more := s.From, true; more; {
		list := testkit.Must(feed.Windows(h.Context(), h.replica, from, s.To, limit))
		got, from, more = append(got, list.Windows...), list.Next, list.Next != event.Unset
	}
	if !reflect.DeepEqual(got, want) {
		h.Fatalf("from %s to %s, %d windows are listed, want %d", s.From, s.To, len(got), len(want))
	}
}

func TestP3AFilteredReadIsTheWholeReadFilteredWhateverStateTheIndexIsIn(t *testing.T) {
	testkit.Slow(t)
	for seed := range 6 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			h := newHistory(t, uint64(seed))
			sealed := h.stream(reader.StreamOptions{}, nil).sealed
			for _, change := range []func(){func() {}, h.indexAll, h.harmCatalogs, h.indexAll} {
				change()
				for range 15 {
					s := h.drawSearch()
					h.checkStream(s)
					h.checkPages(s)
					h.checkWindow(sealed[h.rand.IntN(len(sealed))], s.Sandbox)
					h.checkList(s, sealed)
				}
			}
		})
	}
}

func TestSearchesAndWindowsOpenNoSegmentThatTheIndexRulesOutEvenAfterDamage(t *testing.T) {
	h := newHistory(t, 5)
	closed := feedtest.Cursor(h.replica.History().Log.Segments()[len(h.replica.History().Log.Segments())-1].First)
	reads := func() int32 {
		h.opened.Store(0)
		for _, o := range []reader.StreamOptions{{Host: "none"}, {Tenant: "none"}, {Sandbox: "none"}, {Since: event.MaxTime}} {
			o.Until = closed
			h.stream(o, nil)
		}
		testkit.Must(h.client.Window(h.Context(), h.Rows[len(h.Rows)/5].Time.Window(feedtest.Window)))
		return h.opened.Load()
	}
	if reads() == 0 {
		t.Fatal("segments were passed with no index")
	}
	h.indexAll()
	if n := reads(); n > 0 {
		t.Fatalf("with an index, segments were read %d times", n)
	}
	h.harmCatalogs()
	if reads() == 0 {
		t.Fatal("segments were passed on a damaged index")
	}
	h.indexAll()
	if n := reads(); n > 0 {
		t.Fatalf("after the index was mended, segments were read %d times", n)
	}
}

func TestPagesAreCompressedOnRequest(t *testing.T) {
	replica := feedtest.NewLog(1, 300).Serve(t, 1, link.Options{})[0]
	sizes := map[string]int{}
	for _, encoding := range []string{"identity", "gzip"} {
		request := testkit.Must(http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+replica.Addr+"/v1/events", nil))
		request.Header.Set("Accept-Encoding", encoding)
		reply, err := http.DefaultClient.Do(request)
		testkit.Check(t, err)
		sizes[reply.Header.Get("Content-Encoding")] = len(testkit.Must(io.ReadAll(reply.Body)))
		testkit.OK(reply.Body.Close())
	}
	if sizes["gzip"] == 0 || sizes["gzip"] > sizes[""]/4 {
		t.Fatalf("the bytes by encoding are %v", sizes)
	}
}

func TestFiltersThatCouldBeMisreadAreRefused(t *testing.T) {
	replica := feedtest.NewLog(1, 30).Serve(t, 1, link.Options{})[0]
	for _, path := range []string{
		"events?tenant=", "events?tenant=a&tenant=b", "events?from=yesterday", "events?from=2027-01-02T00:00:00Z&to=2027-01-01T00:00:00Z",
		"windows?tenant=a", "windows?limit=0",
	} {
		if _, err := get[page](t, replica, "/v1/"+path); cell.CodeOf(err) != cell.Invalid {
			t.Errorf("%s gives %v", path, err)
		}
	}
	if _, err := get[page](t, replica, "/v1/events?from=2027-01-02T00:00:00+02:00"); err != nil {
		t.Errorf("an offset that was not escaped gives %v", err)
	}
}

func TestScansThatStandStillHoldUpNoQueryOrBiller(t *testing.T) {
	testkit.Slow(t)
	h := newHistory(t, 6)
	h.indexAll()
	stuck := make(chan struct{})
	var waiting atomic.Int32
	h.replica.BeforeRead = func(wanted entry.Wanted) {
		if wanted.Tenant != "" {
			waiting.Add(1)
			<-stuck
		}
	}
	const scans = 100
	ended := make(chan error, scans)
	for range scans {
		go func() {
			o := reader.StreamOptions{Tenant: h.Rows[0].Tenant, GiveUp: time.Minute}
			ended <- h.client.Stream(t.Context(), o).Each(t.Context(), func(*reader.Page) error { return nil })
		}()
	}
	for waiting.Load() == 0 {
		time.Sleep(time.Millisecond)
	}
	if got := h.stream(reader.StreamOptions{Bare: true, Biller: feedtest.Biller}, nil); len(got.rows) != len(h.Rows) {
		t.Errorf("a biller read %d of %d events", len(got.rows), len(h.Rows))
	}
	testkit.Must(h.client.Window(t.Context(), h.Rows[0].Time.Window(feedtest.Window)))
	getPage(t, h.replica, feedtest.Cursor(h.Head()), cell.Cursor{}, 10, "")
	if n := waiting.Load(); n > 4 {
		t.Errorf("%d scans read at once", n)
	}
	close(stuck)
	for range scans {
		testkit.Check(t, <-ended)
	}
}
