package billstream

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/bills"
	"github.com/larchpoint/plimsoll/internal/biller/billdb"
	"github.com/larchpoint/plimsoll/internal/sys/link"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
	"github.com/larchpoint/plimsoll/reader"
)

// served is a Server on a port of its own.
type served struct {
	*Server
	addr         string
	client       *reader.Biller
	closingSince atomic.Pointer[time.Time]
}

func serve(t testing.TB, db *billdb.DB, memory int64) *served {
	s, mux := new(served), http.NewServeMux()
	s.Server = NewServer(memory, func() time.Duration {
		if since := s.closingSince.Load(); since != nil {
			return time.Since(*since)
		}
		return 0
	})
	if s.Mount(mux); db != nil {
		s.Opened(db)
	}
	network := testkit.Must(link.New(link.Options{}))
	listener := testkit.Must(network.Listen("127.0.0.1:0"))
	testkit.Background(t, func(ctx context.Context) error { return network.Serve(ctx, listener, mux) })
	s.addr = listener.Addr().String()
	s.client = testkit.Must(reader.OpenBiller(reader.BillerOptions{Addresses: []string{s.addr}}))
	return s
}

func TestABadRequestIsRefusedByTheParametersName(t *testing.T) {
	s := serve(t, nil, 1<<30)
	for query, want := range map[string]string{
		"cursor=junk":       `400 {"error":{"code":"bad_cursor","message":"cursor must be`,
		"cursor=a&cursor=b": `400 {"error":{"code":"invalid","message":"cursor must have one value`,
		"limit=0":           `400 {"error":{"code":"invalid","message":"limit \"0\"`,
		"limit=1e3":         `400 {"error":{"code":"invalid","message":"limit \"1e3\"`,
		"wait=30":           `400 {"error":{"code":"invalid","message":"wait \"30\"`,
		"wait=-1s":          `400 {"error":{"code":"invalid","message":"wait \"-1s\"`,
		"tenant=acme":       `400 {"error":{"code":"invalid","message":"unknown parameter \"tenant\"`,
		"cursor=&limit=":    `503 {"error":{"code":"unavailable","message":"reading the billing database: the biller has yet to open`,
	} {
		resp, err := http.Get("http://" + s.addr + "/v1/bills?" + query)
		testkit.Check(t, err)
		if got := fmt.Sprint(resp.StatusCode, " ", string(testkit.Must(io.ReadAll(resp.Body)))); !strings.HasPrefix(got, want) {
			t.Errorf("%s gives %s", query, got)
		}
		testkit.Check(t, resp.Body.Close())
	}
}

func manyTenants(count, lines int) []usage {
	usages := make([]usage, count)
	for i := range usages {
		usages[i] = usage{fmt.Sprintf("tenant-%07d", i), lines, uint64(3_000_000_000 + i)}
	}
	return usages
}

// A reply that is left unread must be larger than the sockets' buffers.
func TestFollowersThatStopReadingHoldUpNeitherACloseNorOtherFollowers(t *testing.T) {
	testkit.Slow(t)
	w := openWriter(t, t.TempDir()+"/bills.db")
	w.commit(t, hour(1), windowWith(0, 1, append(manyTenants(20_000, 0), usage{"odd \"\x00é", 1001, 1 << 42})...))
	s := serve(t, w.db, 2<<30)
	s.maxUnsent = 10 << 20
	for range 12 {
		conn := testkit.Must(net.Dial("tcp", s.addr))
		defer conn.Close()
		testkit.Must(fmt.Fprint(conn, "GET /v1/bills?limit=50000 HTTP/1.0\r\n\r\n"))
		testkit.Must(conn.Read(make([]byte, 1)))
	}
	if unsent := s.unsent.Load(); unsent <= s.maxUnsent || unsent > 2*s.maxUnsent {
		t.Errorf("%d bytes wait to be sent, with a share of %d", unsent, s.maxUnsent)
	}
	w.commit(t, hour(2), windowWith(1, 1, usage{"acme", 2, 1}))
	var f follower
	for f.through < hour(2) {
		testkit.Check(t, f.take(testkit.Must(s.client.BillsPage(testkit.Context(t), f.cursor, 0, 0))))
	}
	testkit.Check(t, f.compare(t, w.db))
}

func TestNoPageIsBuiltDuringACloseUnlessThatIsStuck(t *testing.T) {
	s := serve(t, openWriter(t, t.TempDir()+"/bills.db").db, 1<<30)
	s.closingSince.Store(new(time.Now()))
	time.AfterFunc(300*time.Millisecond, func() { s.closingSince.Store(nil) })
	testkit.Must(s.client.BillsPage(testkit.Context(t), "", 0, 0))
	if s.closingSince.Swap(new(time.Now().Add(-time.Minute))) != nil {
		t.Error("a page came during the close")
	}
	testkit.Must(s.client.BillsPage(testkit.Context(t), "", 0, 0))
}

func TestEveryWaitingFollowerHearsOfACloseAndOneTooManyIsTurnedAway(t *testing.T) {
	testkit.Slow(t)
	w := openWriter(t, t.TempDir()+"/bills.db")
	s := serve(t, w.db, 1<<30)
	turnedAway := make(chan error, MaxFollowers+1)
	var waiting sync.WaitGroup
	for range MaxFollowers + 1 {
		waiting.Go(func() {
			reply := httptest.NewRecorder()
			if err := s.serve(reply, httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/v1/bills?wait=1m", nil)); err != nil {
				turnedAway <- err
			} else if !strings.Contains(reply.Body.String(), bills.ID(hour(0), "acme", 0)) {
				t.Errorf("a follower got %s", reply.Body)
			}
		})
	}
	testkit.Eventually(t, "a follower to be turned away", func() bool { return len(turnedAway) > 0 })
	w.commit(t, hour(1), windowWith(0, 1, usage{"acme", 0, 1}))
	waiting.Wait()
	if err := <-turnedAway; len(turnedAway) > 0 || !strings.Contains(err.Error(), "already serves") {
		t.Errorf("%d followers are turned away, the first with %v", 1+len(turnedAway), err)
	}
}
