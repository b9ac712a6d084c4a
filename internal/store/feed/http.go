package feed

import (
	"context"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/entry"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/sys/httpapi"
	"github.com/larchpoint/plimsoll/internal/sys/link"
)

// Limits on GET /v1/events. A page that meets one is just shorter.
const (
	defaultLimit   = 1000
	maxLimit       = 100_000
	maxWait        = 5 * time.Minute
	maxPageBytes   = 16 << 20 // of JSON; one more event may follow
	maxScanBytes   = 64 << 20 // of log
	maxPageNotices = 10_000   // one more entry's may follow
	pageTimeout    = time.Minute
	// A long poll on an idle cell checks this often that the replica is still in touch.
	pollPatience = time.Second
)

type server struct {
	src          Source
	pages        slots
	streams      chan struct{} // a slot for each stream of all hosts
	searches     chan struct{} // for each stream of one host
	pieceReaders chan struct{}
	pagers       pagers
}

// Mount adds GET /v1/events, GET /v1/windows/{start} and the read service.
func Mount(mux *http.ServeMux, src Source) {
	s := &server{
		src: src, pages: newSlots(), streams: make(chan struct{}, maxStreams), searches: make(chan struct{}, maxSearches),
		pieceReaders: make(chan struct{}, maxPieceReaders),
	}
	mux.HandleFunc("GET /v1/events", link.Require(s.events, link.Reader, link.Operator))
	mux.HandleFunc("GET /v1/windows/{start}", link.Require(s.window, link.Reader, link.Operator))
	link.Handle(mux, wire.ReadService, s.stream, link.Reader, link.Operator, link.Host)
}

func (s *server) window(w http.ResponseWriter, r *http.Request) {
	start, err := event.ParseTime(r.PathValue("start"))
	if err != nil {
		httpapi.Fail(w, cell.Errorf(cell.Invalid, "%v", err))
		return
	}
	m, err := Window(r.Context(), s.src, start, r.URL.Query().Get("resealed") == "true")
	if err != nil {
		httpapi.Fail(w, err)
		return
	}
	httpapi.Reply(w, m)
}

func (s *server) events(w http.ResponseWriter, r *http.Request) {
	if err := s.servePage(w, r); err != nil {
		httpapi.Fail(w, err)
	}
}

func (s *server) servePage(w http.ResponseWriter, r *http.Request) error {
	ctx, query := r.Context(), r.URL.Query()
	limit, wait, err := parseQuery(query)
	if err != nil {
		return err
	}
	walk, err := newWalk(ctx, s.src, query.Get("cursor"), query.Get("until"))
	if err != nil {
		return err
	}
	if err := awaitNews(ctx, walk, wait); err != nil {
		return err
	}
	if s.pages.crowded() { // any number may wait, so they hold no entries meanwhile
		walk.ahead, walk.entry = nil, entry.Entry{}
	}
	turn, err := s.pages.take()
	if err != nil {
		return err
	}
	defer turn.end()
	// A client that has stopped reading must not keep its slot.
	_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(pageTimeout))
	w.Header().Set("Content-Type", "application/json")
	return s.pagers.serve(ctx, w, turn, walk, limit)
}

func parseQuery(query url.Values) (limit int, wait time.Duration, err error) {
	for name := range query {
		if name != "cursor" && name != "until" && name != "limit" && name != "wait" {
			return 0, 0, cell.Errorf(cell.Invalid, "unknown parameter %.80q: use cursor, until, limit or wait", name)
		}
	}
	limit = defaultLimit
	if text := query.Get("limit"); text != "" {
		if limit, err = strconv.Atoi(text); err != nil || limit < 1 {
			return 0, 0, cell.Errorf(cell.Invalid, "limit %.80q must be a whole number from 1", text)
		}
	}
	if text := query.Get("wait"); text != "" {
		if wait, err = time.ParseDuration(text); err != nil || wait < 0 {
			return 0, 0, cell.Errorf(cell.Invalid, "wait %.80q must be a duration such as 30s", text)
		}
	}
	return min(limit, maxLimit), min(wait, maxWait), nil
}

// awaitNews passes entries that tell a reader nothing, until one does or the wait is over.
func awaitNews(ctx context.Context, w *walk, wait time.Duration) error {
	deadline := time.Now().Add(wait)
	for time.Now().Before(deadline) && !w.done() && !w.rose && !w.frontierRose {
		s, ok, err := w.peek()
		switch {
		case err != nil || ok && (s.from < s.to || len(s.Notices) > 0):
			return err
		case ok:
			w.pass(s)
		case !w.done():
			if err := w.await(ctx, min(time.Until(deadline), pollPatience), barrierTimeout); err != nil {
				return err
			}
		}
	}
	w.bytes = 0
	return nil
}
