package feed

import (
	"cmp"
	"context"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/klauspost/compress/gzhttp"
	"github.com/klauspost/compress/gzip"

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
	maxPageBytes   = 16 << 20 // of JSON; one more event may follow
	maxScanBytes   = 64 << 20 // of log
	maxPageNotices = 10_000   // one more entry's may follow
	pageTimeout    = time.Minute
	// A long poll on an idle cell checks this often that the replica is still in touch.
	pollPatience = time.Second
)

type server struct {
	src          Source
	pages, scans slots         // the busy slots of scans are the turns that their streams take too
	streams      chan struct{} // a slot for each stream that is not a search
	searches     chan struct{} // for each that selects events or begins in packed entries, unless it is a biller's
	billers      chan struct{} // for each stream or reader of pieces that is a registered biller's
	pieceReaders chan struct{}
	pagers       pagers
	unsent       atomic.Int64 // bytes of the frames that streams have made and not yet sent
}

// Mount adds GET /v1/events, the windows and the read service.
func Mount(mux *http.ServeMux, src Source) {
	s := &server{
		src: src, pages: newSlots(maxBusyPages, slotPatience), scans: newSlots(scanTurns, scanPatience),
		streams: make(chan struct{}, maxStreams), searches: make(chan struct{}, maxSearches),
		pieceReaders: make(chan struct{}, maxPieceReaders), billers: make(chan struct{}, maxBillers),
	}
	compress, _ := gzhttp.NewWrapper(gzhttp.CompressionLevel(gzip.BestSpeed), gzhttp.EnableZstd(false)) // fails only on bad options
	mux.HandleFunc("GET /v1/events", compress(link.Require(s.events, link.Reader, link.Operator)))
	mux.HandleFunc("GET /v1/windows", compress(link.Require(s.windows, link.Reader, link.Operator)))
	mux.HandleFunc("GET /v1/windows/{start}", link.Require(s.window, link.Reader, link.Operator))
	link.Handle(mux, wire.ReadService, s.stream, link.Reader, link.Operator, link.Host)
}

func (s *server) window(w http.ResponseWriter, r *http.Request) {
	start, err := event.ParseTime(r.PathValue("start"))
	if err != nil {
		httpapi.Fail(w, cell.Errorf(cell.Invalid, "%v", err))
		return
	}
	if err := httpapi.CheckParams(r.URL.Query(), "resealed", httpapi.LevelParam); err != nil {
		httpapi.Fail(w, err)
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
	fromOldest := r.URL.Query().Get("cursor") == ""
	if err := outlastRetention(r.Context(), s.src, fromOldest, func() error { return s.servePage(w, r) }); err != nil {
		httpapi.Fail(w, err)
	}
}

func (s *server) servePage(w http.ResponseWriter, r *http.Request) error {
	ctx, query := r.Context(), r.URL.Query()
	if err := httpapi.CheckParams(query, "cursor", "until", "limit", "wait", "host", "tenant", "sandbox", "from", "to", httpapi.LevelParam); err != nil {
		return err
	}
	limit, badLimit := httpapi.Limit(query, defaultLimit)
	wait, badWait := httpapi.Wait(query)
	wanted, badFilter := parseFilter(query)
	stated, badLevel := httpapi.StatedLevel(query)
	if err := cmp.Or(badLimit, badWait, badFilter, badLevel); err != nil {
		return err
	}
	src := s.src
	if wait > 0 || query.Get("until") != "" {
		src = followed{src}
	}
	walk, err := s.openPage(ctx, src, query.Get("cursor"), query.Get("until"), wanted)
	if err != nil {
		return err
	}
	walk.stated = stated
	slots := s.scans
	if !walk.scanning() {
		slots = s.pages
		if err := awaitNews(ctx, walk, wait); err != nil {
			return err
		}
	}
	if slots.crowded() { // any number may wait, so they hold no entries meanwhile
		walk.forget()
	}
	turn, err := slots.take(ctx)
	if err != nil {
		return err
	}
	defer turn.end()
	// A client that has stopped reading must not keep its slot.
	_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(pageTimeout))
	w.Header().Set("Content-Type", "application/json")
	return s.pagers.serve(ctx, w, turn, walk, min(limit, maxLimit))
}

// openPage returns the walk of a page. A range of times that starts at the oldest retained event is
// refused unless all of its windows' events are there.
func (s *server) openPage(ctx context.Context, src Source, cursor, until string, wanted entry.Wanted) (*walk, error) {
	var needed cell.Cursor
	for from, more := wanted.From, cursor == "" && wanted.From != event.Unset; more; {
		list, err := Windows(ctx, s.src, from, wanted.To, maxListedWindows)
		if err != nil {
			return nil, err
		}
		needed, from, more = list.FirstCursor(needed), list.Next, list.More(wanted.To)
	}
	w, err := newWalk(ctx, src, cursor, until)
	if err != nil {
		return nil, err
	}
	if !needed.IsZero() && w.at.Compare(needed) > 0 {
		return nil, cell.Errorf(cell.CursorExpired, "some events of the windows from %s on are no longer retained", wanted.From)
	}
	w.wanted = wanted
	return w, nil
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
