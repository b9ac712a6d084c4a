package reader_test

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/store/feed/feedtest"
	"github.com/larchpoint/plimsoll/internal/sys/certs"
	"github.com/larchpoint/plimsoll/internal/sys/link"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
	"github.com/larchpoint/plimsoll/reader"
)

func open(t testing.TB, o reader.Options) *reader.Client {
	t.Helper()
	client, err := reader.Open(o)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = client.Close() })
	return client
}

// seen is everything that a stream has yielded.
type seen struct {
	rows    []feedtest.Row
	notices []cell.Notice
	sealed  []cell.Manifest
	cursor  cell.Cursor
}

func (s *seen) take(t *testing.T, log *feedtest.Log, p *reader.Page) {
	t.Helper()
	for _, b := range p.Batches {
		for i, e := range b.All() {
			s.rows = append(s.rows, feedtest.Row{Producer: b.Producer, Seq: b.FirstSeq + event.Seq(i), Event: e.Clone(), Level: p.Level})
		}
	}
	if want := log.WatermarkAt(p.Cursor); p.Watermark != want {
		t.Fatalf("watermark %s at %+v, want %s", p.Watermark, p.Cursor, want)
	}
	s.notices, s.sealed, s.cursor = append(s.notices, p.Notices...), append(s.sealed, p.Sealed...), p.Cursor
}

func (s *seen) expect(t *testing.T, rows []feedtest.Row) {
	t.Helper()
	if len(s.rows) != len(rows) {
		t.Fatalf("read %d rows, want %d", len(s.rows), len(rows))
	}
	for i, want := range rows {
		if want.At = (cell.Cursor{}); !reflect.DeepEqual(s.rows[i], want) {
			t.Fatalf("row %d is %#v, want %#v", i, s.rows[i], want)
		}
	}
}

func readAll(t *testing.T, log *feedtest.Log, client *reader.Client, o reader.StreamOptions) (*seen, error) {
	t.Helper()
	var s seen
	return &s, client.Stream(t.Context(), o).Each(t.Context(), func(p *reader.Page) error {
		s.take(t, log, p)
		return nil
	})
}

func TestP2P7AStreamHasEveryRowNoticeAndManifest(t *testing.T) {
	log := feedtest.NewLog(3, 500)
	client := open(t, reader.Options{Replicas: []string{log.Serve(t, 1, link.Options{})[0].Addr}})
	got, err := readAll(t, log, client, reader.StreamOptions{})
	if err != nil {
		t.Fatal(err)
	}
	got.expect(t, log.Rows)
	var want []cell.Manifest
	for start := feedtest.Origin; log.Manifest(start).Sealed; start = start.Add(feedtest.Window) {
		if m := log.Manifest(start); m.Events > 0 || len(m.Losses) > 0 {
			if m, err = client.Window(t.Context(), start); err != nil {
				t.Fatal(err)
			}
			want = append(want, m)
		}
	}
	if !reflect.DeepEqual(got.sealed, want) || !reflect.DeepEqual(got.notices, log.Notices) {
		t.Fatalf("got %d manifests and %d notices, which differ from the %d and %d wanted", len(got.sealed), len(got.notices), len(want), len(log.Notices))
	}
}

func TestRangesThatCutEntriesWithAndWithoutAHost(t *testing.T) {
	log := feedtest.NewLog(4, 40)
	client := open(t, reader.Options{Replicas: []string{log.Serve(t, 1, link.Options{})[0].Addr}})
	for from := 0; from < len(log.Rows); from += 9 {
		for _, to := range []int{from, from + 1, from + 23} {
			for _, host := range []string{"", "h1"} {
				to = min(to, len(log.Rows)-1)
				got, err := readAll(t, log, client, reader.StreamOptions{From: log.Rows[from].At, Until: log.Rows[to].At, Host: host})
				if err != nil || got.cursor != log.Rows[to].At {
					t.Fatalf("rows %d to %d: ended at %+v: %v", from, to, got.cursor, err)
				}
				got.expect(t, slices.DeleteFunc(slices.Clone(log.Rows[from:to]), func(r feedtest.Row) bool { return host != "" && r.Host != host }))
			}
		}
	}
}

func TestP3FailoverSkipsAndRepeatsNothing(t *testing.T) {
	for name, fault := range map[string]func(*testing.T, *feedtest.Replica){
		"stopped": func(_ *testing.T, r *feedtest.Replica) { r.Stop() },
		"cut off": func(_ *testing.T, r *feedtest.Replica) { r.CutAt.Store(r.Applied()) },
		"frozen":  func(t *testing.T, r *feedtest.Replica) { r.Frozen.Lock(); t.Cleanup(r.Frozen.Unlock) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			log := feedtest.NewLog(5, 50)
			replicas := log.Serve(t, 3, link.Options{})
			stream := open(t, reader.Options{Replicas: []string{replicas[0].Addr}}).Stream(ctx, reader.StreamOptions{Follow: true})
			var got seen
			for i := range replicas {
				for got.cursor.Index <= log.Head() {
					p, err := stream.Next(ctx)
					if err != nil {
						t.Fatal(err)
					}
					got.take(t, log, p)
					p.Release()
				}
				got.expect(t, log.Rows)
				if i < 2 {
					fault(t, replicas[i])
					log.Grow(50)
				}
			}
		})
	}
}

func TestAReaderLeavesAReplicaThatKeepsLagging(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	log := feedtest.NewLog(1, 1)
	replicas := log.Serve(t, 2, link.Options{})
	replicas[0].Lagging.Store(true)
	ctx, moved := context.WithCancel(t.Context())
	defer moved()
	client := open(t, reader.Options{Replicas: []string{replicas[0].Addr}, Dial: func(ctx context.Context, addr string) (net.Conn, error) {
		if addr == replicas[1].Addr {
			moved()
		}
		return new(net.Dialer).DialContext(ctx, "tcp", addr)
	}})
	deadline := time.Now().Add(30 * time.Second)
	err := client.Stream(ctx, reader.StreamOptions{Follow: true}).Each(ctx, func(*reader.Page) error {
		if time.Now().After(deadline) {
			return errors.New("the reader stayed")
		}
		time.AfterFunc(10*time.Millisecond, func() { log.Grow(1) }) // so the replica is never idle
		return nil
	})
	if !errors.Is(err, context.Canceled) {
		t.Fatal(err)
	}
}

// slowConn takes about a second to read a mebibyte.
type slowConn struct{ net.Conn }

func (c slowConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p[:min(len(p), 16<<10)])
	time.Sleep(time.Duration(n) * time.Microsecond)
	return n, err
}

func TestALinkTooSlowForTheSilenceLimitStillGetsThrough(t *testing.T) {
	testkit.Slow(t)
	log := feedtest.NewLog(1, 0)
	log.Add(&wire.Entry{Notices: []*wire.Notice{{Kind: wire.NoticeKind_NOTICE_FENCED, By: strings.Repeat("x", 800<<10)}}})
	client := open(t, reader.Options{
		Replicas: []string{log.Serve(t, 1, link.Options{})[0].Addr},
		Dial: func(ctx context.Context, addr string) (net.Conn, error) {
			conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
			return slowConn{conn}, err
		},
	})
	if got, err := readAll(t, log, client, reader.StreamOptions{GiveUp: time.Minute}); err != nil || len(got.notices) != 1 {
		t.Fatalf("got %v, %v", got.notices, err)
	}
}

func TestEndings(t *testing.T) {
	log := feedtest.NewLog(1, 20)
	r := log.Serve(t, 1, link.Options{})[0]
	client := open(t, reader.Options{Replicas: []string{r.Addr}})

	r.Dropped.Store(5)
	if _, err := readAll(t, log, client, reader.StreamOptions{From: feedtest.Cursor(5)}); cell.CodeOf(err) != cell.CursorExpired {
		t.Errorf("an expired cursor gave %v", err)
	}

	r.Dropped.Store(0) // the next entry's lookback reaches that far
	stream := client.Stream(t.Context(), reader.StreamOptions{From: feedtest.Cursor(21), Follow: true})
	if _, err := stream.Next(t.Context()); err != nil {
		t.Fatal(err)
	}
	short, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
	defer cancel()
	if _, err := stream.Next(short); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("an idle stream gave %v", err)
	}
	log.Add(&wire.Entry{Batches: []*wire.Landing{{Host: "h0", Count: 1, Block: []byte("damaged")}}})
	if _, err := stream.Next(t.Context()); err == nil || !strings.Contains(err.Error(), "log entry 21") {
		t.Errorf("a damaged block gave %v", err)
	}

	r.Stop()
	if _, err := readAll(t, log, client, reader.StreamOptions{GiveUp: 200 * time.Millisecond}); cell.CodeOf(err) != cell.Unavailable {
		t.Errorf("a dead cell gave %v", err)
	}
	stream = client.Stream(t.Context(), reader.StreamOptions{})
	_ = client.Close()
	if _, err := stream.Next(t.Context()); !errors.Is(err, reader.ErrClosed) {
		t.Errorf("a closed client gave %v", err)
	}
}

func TestBug4000AStreamGivesUpOnReplicasThatOpenItAndCannotGoOn(t *testing.T) {
	log := feedtest.NewLog(1, 200)
	r := log.Serve(t, 1, link.Options{})[0]
	r.Damaged.Store(log.Head())
	ctx := testkit.Context(t)
	stream := open(t, reader.Options{Replicas: []string{r.Addr}}).Stream(ctx, reader.StreamOptions{GiveUp: 300 * time.Millisecond})
	if err := stream.Each(ctx, func(*reader.Page) error { return nil }); cell.CodeOf(err) != cell.Unavailable || ctx.Err() != nil {
		t.Errorf("the stream ended with %v", err)
	}
}

func TestAHostReadsOnlyItsOwnEvents(t *testing.T) {
	ca := t.TempDir()
	if err := certs.NewCA(ca, time.Hour); err != nil {
		t.Fatal(err)
	}
	issue := func(role link.Role, name string) string {
		dir := t.TempDir()
		if err := certs.Issue(ca, dir, certs.Request{Role: role, Name: name, Valid: time.Hour}); err != nil {
			t.Fatal(err)
		}
		return dir
	}
	log := feedtest.NewLog(1, 20)
	addrs := []string{log.Serve(t, 1, link.Options{TLSDir: issue(link.Replica, "127.0.0.1")})[0].Addr}
	for _, c := range []struct {
		role         link.Role
		host         string
		stream, http cell.Code
	}{
		{link.Reader, "", "", ""},
		{link.Host, "h1", "", cell.Forbidden},
		{link.Host, "h2", cell.Forbidden, cell.Forbidden},
		{link.Host, "", cell.Forbidden, cell.Forbidden},
	} {
		client := open(t, reader.Options{Replicas: addrs, TLSDir: issue(c.role, "h1")})
		_, streamErr := readAll(t, log, client, reader.StreamOptions{Host: c.host})
		_, httpErr := client.Window(t.Context(), feedtest.Origin)
		if cell.CodeOf(streamErr) != c.stream || cell.CodeOf(httpErr) != c.http {
			t.Errorf("%s h1 reading %q: got %v and %v", c.role, c.host, streamErr, httpErr)
		}
	}
}

// A replica reads several stretches of a long log at once, and guesses their length from the last.
func TestP3LongStreamOfUnevenEntriesSkipsNothing(t *testing.T) {
	testkit.Slow(t)
	log, r := feedtest.NewLog(1, 0), rand.New(rand.NewPCG(1, 1))
	const entries = 1500
	for i, size := 0, 0; i < entries; i++ {
		if i%100 == 0 {
			size = 1 << (10 + r.IntN(8))
		}
		log.Add(&wire.Entry{Notices: []*wire.Notice{{Host: "h", Epoch: uint32(i), JournalId: make([]byte, size)}}})
	}
	s, err := readAll(t, log, open(t, reader.Options{Replicas: []string{log.Serve(t, 1, link.Options{})[0].Addr}}), reader.StreamOptions{})
	if err != nil || len(s.notices) != entries {
		t.Fatalf("read %d notices: %v", len(s.notices), err)
	}
	for i, n := range s.notices {
		if int(n.Epoch) != i {
			t.Fatalf("notice %d is %+v", i, n)
		}
	}
}
