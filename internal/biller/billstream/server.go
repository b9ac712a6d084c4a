package billstream

import (
	"cmp"
	"context"
	"net"
	"net/http"
	"runtime"
	"strconv"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/larchpoint/plimsoll/bills"
	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/biller/billdb"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/sys/httpapi"
	"github.com/larchpoint/plimsoll/internal/sys/link"
)

// MaxFollowers is how many requests a Server has open at once. A further request gets 503.
const MaxFollowers = 1024

// Server serves GET /v1/bills from inside a biller, whose closes come first:
//
//   - Followers take turns to build a page, on at most half the cores and on connections that are added for them.
//   - No stage of a page is begun while a window is being closed.
//   - A page is sent after its turn, so a slow follower holds only the page's text. While such texts
//     fill their share of the memory, new pages are small.
type Server struct {
	stream     Stream
	closingFor func() time.Duration
	turn       *semaphore.Weighted
	followers  *semaphore.Weighted
	pageLines  int
	maxUnsent  int64
	unsent     atomic.Int64 // bytes of pages
}

// NewServer returns the server of a biller that has so many bytes of memory. closingFor says how long
// the biller has been closing its present window, and is 0 if no window is due.
func NewServer(memory int64, closingFor func() time.Duration) *Server {
	const memoryShare, bytesPerLine = 32, 2 << 10
	return &Server{
		stream:     Stream{source: newSource(""), workers: max(runtime.GOMAXPROCS(0)/2, 1)},
		closingFor: closingFor,
		turn:       semaphore.NewWeighted(1),
		followers:  semaphore.NewWeighted(MaxFollowers),
		pageLines:  int(min(max(memory/memoryShare/bytesPerLine, billdb.LinesPerPart), maxPageLines)),
		maxUnsent:  memory / memoryShare,
	}
}

// Opened takes the database, each time that the biller has opened it.
func (s *Server) Opened(db *billdb.DB) {
	db.AddConnections(2) // for a page, and for a poll of the head
	s.stream.source.pool.Store(db)
}

// Mount adds the route.
func (s *Server) Mount(mux *http.ServeMux) {
	mux.HandleFunc("GET /v1/bills", link.Require(func(w http.ResponseWriter, r *http.Request) {
		if err := s.serve(w, r); err != nil {
			httpapi.Fail(w, err)
		}
	}, link.Reader, link.Operator))
}

func (s *Server) serve(w http.ResponseWriter, r *http.Request) error {
	ctx, query := r.Context(), r.URL.Query()
	limit, badLimit := httpapi.Limit(query, bills.DefaultLimit)
	wait, badWait := httpapi.Wait(query)
	at, badCursor := parseCursor(bills.Cursor(query.Get("cursor")))
	if err := cmp.Or(httpapi.CheckParams(query, "cursor", "wait", "limit"), badLimit, badWait, badCursor); err != nil {
		return err
	}
	if !s.followers.TryAcquire(1) {
		w.Header().Set("Connection", "close") // to leave the listener room for health checks
		return cell.Errorf(cell.Unavailable, "the biller already serves %d followers of the bills", MaxFollowers)
	}
	defer s.followers.Release(1)

	var body net.Buffers
	_, err := s.stream.await(ctx, at, wait, func(at position) (walked *walk, err error) {
		walked, body, err = s.build(ctx, at, limit)
		return walked, err
	})
	if err != nil && cell.CodeOf(err) == "" {
		return cell.Errorf(cell.Unavailable, "reading the billing database: %v", err)
	} else if err != nil {
		return err
	}
	s.send(w, body)
	return nil
}

// build waits for a turn, and then reads and encodes a page.
func (s *Server) build(ctx context.Context, at position, limit int) (*walk, net.Buffers, error) {
	const linesOfSmallPage = 100
	if err := s.turn.Acquire(ctx, 1); err != nil {
		return nil, nil, err
	}
	defer s.turn.Release(1)
	s.awaitClose(ctx)
	size := sizeOf(limit, s.pageLines)
	if s.unsent.Load() > s.maxUnsent {
		size = sizeOf(limit, linesOfSmallPage)
	}
	walked, err := s.stream.walk(ctx, at, size)
	if err != nil {
		return nil, nil, err
	}
	s.awaitClose(ctx)
	page, err := walked.page(s.stream.workers)
	if err != nil {
		return nil, nil, err
	}
	s.awaitClose(ctx)
	body, err := encode(page, s.stream.workers)
	return walked, body, err
}

// awaitClose lets the close that is under way finish. It does not wait for a close that is stuck, or for the
// next close, since a biller that is catching up always has one under way.
func (s *Server) awaitClose(ctx context.Context) {
	const stuckAfter, pause = 5 * time.Second, 5 * time.Millisecond
	for before := time.Duration(0); ; {
		closing := s.closingFor()
		if closing <= before || closing > stuckAfter || !clock.Sleep(ctx, pause) {
			return
		}
		before = closing
	}
}

func (s *Server) send(w http.ResponseWriter, body net.Buffers) {
	size := 0
	for _, text := range body {
		size += len(text)
	}
	s.unsent.Add(int64(size))
	defer s.unsent.Add(-int64(size))
	httpapi.LimitReply(w)
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("Content-Length", strconv.Itoa(size))
	_, _ = body.WriteTo(w) // the follower has gone
}
