package feed_test

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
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

// smallBuffers makes a client that does not read stall its server at once.
type smallBuffers struct{ net.Listener }

func (l smallBuffers) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err == nil {
		err = conn.(*net.TCPConn).SetWriteBuffer(128 << 10)
	}
	return conn, err
}

func TestStalledPageReadersKeepNobodyOutAndLoseNothing(t *testing.T) {
	testkit.Slow(t)
	const stalled = 20
	log := feedtest.NewLog(1, 8000)
	r := log.Serve(t, 1, link.Options{WrapListener: func(l net.Listener) net.Listener { return smallBuffers{l} }})[0]
	var replies []io.Reader
	for range stalled {
		conn := testkit.Must(net.Dial("tcp", r.Addr))
		defer conn.Close()
		testkit.Must(fmt.Fprint(conn, "GET /v1/events?limit=100000 HTTP/1.1\r\nHost: localhost\r\n\r\n"))
		reply, err := http.ReadResponse(bufio.NewReader(conn), nil)
		testkit.Check(t, err)
		defer reply.Body.Close()
		if reply.StatusCode != http.StatusOK {
			t.Fatalf("after %d stalled readers: %s", len(replies), reply.Status)
		}
		replies = append(replies, reply.Body)
	}
	if p := getPage(t, r, cell.Cursor{}, cell.Cursor{}, 10, ""); len(p.Events) != 10 {
		t.Errorf("%d events", len(p.Events))
	}
	shortened := 0
	for _, reply := range replies {
		var p page
		testkit.Check(t, json.NewDecoder(reply).Decode(&p))
		if len(p.Events) < len(log.Rows) {
			shortened++
			p.Events = append(p.Events, getPage(t, r, p.Cursor, cell.Cursor{}, 1, "").Events...)
		}
		for i, e := range p.Events {
			if want := log.Rows[i]; e.Producer != want.Producer || e.Seq != want.Seq {
				t.Fatalf("event %d is %+v", i, e)
			}
		}
	}
	if shortened == 0 {
		t.Errorf("no page of %d rows ended early", len(log.Rows))
	}
}

// landingMeanwhile applies an entry just after the open window has been looked at.
type landingMeanwhile struct {
	*feedtest.Replica
	land func()
}

func (l landingMeanwhile) OpenWindow(start event.Time) (*wire.Window, []*wire.Loss, bool) {
	defer l.land()
	return l.Replica.OpenWindow(start)
}

func TestAnEmptyOpenWindowStartsBeforeAnEventThatIsLanding(t *testing.T) {
	log := feedtest.NewLog(1, 5)
	before := feedtest.Cursor(log.Head() + 1)
	src := landingMeanwhile{log.Serve(t, 1, link.Options{})[0], func() { log.Grow(1) }}
	m := testkit.Must(feed.Window(t.Context(), src, log.Rows[0].Time.Add(24*time.Hour).Window(feedtest.Window), false))
	if m.Sealed || m.Events != 0 || m.FromCursor != before {
		t.Errorf("got %+v, and the entry that landed meanwhile is at %+v", m, before)
	}
}
