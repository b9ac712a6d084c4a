package agent

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"runtime/debug"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/host"
	"github.com/larchpoint/plimsoll/internal/agent/decode"
	"github.com/larchpoint/plimsoll/internal/agent/hosted"
	"github.com/larchpoint/plimsoll/internal/sys/httpapi"
	"github.com/larchpoint/plimsoll/internal/sys/link"
)

const (
	// The memory of a request with a larger body is not kept for the next.
	maxPooledBytes = 64 << 10
	// A reply is written this much at a time.
	replyChunkBytes, bulkReplyChunkBytes = 16 << 10, 128 << 10
	// A body of this size is worth waking other cores for.
	bulkBodyBytes = 32 << 10
)

// server is the agent's HTTP API.
type server struct {
	// appends outlasts the requests' contexts, so that a stopping agent can still say what it saved.
	appends  context.Context
	host     string
	dir      string // the journal's
	journal  *host.Journal
	trackers *trackers
	runs     *appendRuns
	budget   *budget
	metrics  *metrics
	scratch  sync.Pool
	bulk     bulk
	tlsFault func() error
}

// bulk is the memory that makes a long request quicker. One has it at a time, since several keep the
// cores busy without it.
type bulk struct {
	sync.Mutex
	splitter decode.Splitter
	reply    []byte
}

// scratch is the memory of one append request.
type scratch struct {
	decoder decode.Decoder
	reply   []byte
}

func newServer(appends context.Context, cfg Config, journal *host.Journal, trackers *trackers) *server {
	return &server{
		appends: appends, host: cfg.Host, dir: cfg.Dir, journal: journal, trackers: trackers,
		budget: newBudget(), metrics: newMetrics(journal.Status, trackers.Status),
		scratch: sync.Pool{New: func() any { return new(scratch) }},
	}
}

// Status is the reply to GET /v1/status.
type Status struct {
	host.Status
	Tracker  hosted.Status            `json:"tracker"`            // of the empty name
	Trackers map[string]hosted.Status `json:"trackers,omitempty"` // of the others
}

// watchRoutes change nothing.
func (s *server) watchRoutes() *http.ServeMux {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /v1/status", func(w http.ResponseWriter, _ *http.Request) {
		named := s.trackers.Status()
		unnamed := named[""]
		delete(named, "")
		httpapi.Reply(w, Status{s.journal.Status(), unnamed, named})
	})
	httpapi.Health(mux, s.ready, s.metrics.registry)
	return mux
}

func (s *server) routes() *http.ServeMux {
	mux := s.watchRoutes()
	mux.HandleFunc("POST /v1/events", s.writer(s.appendEvents))
	mux.HandleFunc("POST /v1/events/lookup", s.writer(s.lookUpEvents))
	mux.HandleFunc("POST /v1/events/backfill", s.writer(s.backfillEvents))
	mux.HandleFunc("POST /v1/events/check", s.writer(s.checkEvents))
	mux.HandleFunc("GET /v1/appends/{first}", s.writer(s.runs.list))
	mux.HandleFunc("PUT /v1/appends/{first}/{run}", s.writer(s.runs.change))
	mux.HandleFunc("DELETE /v1/appends/{first}/{run}", s.writer(s.runs.change))
	mux.HandleFunc("POST /v1/holds", s.writer(s.hold))
	mux.HandleFunc("GET /v1/holds", s.writer(s.listHolds))
	mux.HandleFunc("POST /v1/grants", s.writer(s.grant))
	mux.HandleFunc("GET /v1/grants", s.writer(s.listGrants))
	mux.HandleFunc("GET /v1/sandboxes", s.writer(s.listSandboxes))
	mux.HandleFunc("DELETE /v1/holds/{hold}", s.writer(s.release))
	mux.HandleFunc("PUT /v1/trackers/{token}", s.trackerHandler((*hosted.Service).Start))
	mux.HandleFunc("POST /v1/trackers/{token}/changes", s.trackerHandler((*hosted.Service).Changes))
	mux.HandleFunc("POST /v1/trackers/{token}/alive", s.trackerHandler((*hosted.Service).Alive))
	return mux
}

func (s *server) ready() error {
	if refusal := s.journal.Status().Refusal; refusal != "" {
		return errors.New(refusal)
	}
	return s.tlsFault()
}

// writer admits only this host and operators, and sends the handler's error.
func (s *server) writer(handle func(http.ResponseWriter, *http.Request) error) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		defer crashOnPanic()
		var err error
		if peer := link.PeerOf(r); peer.Is(link.Operator) || peer.Is(link.Host) && peer.Name == s.host {
			err = handle(w, r)
		} else {
			err = cell.Errorf(cell.Forbidden, "only host %s or an operator may use this journal, not %s", s.host, peer)
		}
		if err != nil {
			s.metrics.refuse(err)
			refuse(w, r, err)
		}
	}
}

// crashOnPanic keeps net/http from recovering. Appends and commits run on the request's goroutine,
// and one that stopped half way must not be followed by another.
func crashOnPanic() {
	if cause := recover(); cause != nil {
		go panic(fmt.Sprintf("%v\n\n%s", cause, debug.Stack()))
		select {}
	}
}

func (s *server) appendEvents(w http.ResponseWriter, r *http.Request) error {
	save := s.journal.AppendPacked
	if ungranted, err := savesUngranted(r); err != nil {
		return err
	} else if ungranted {
		save = s.journal.AppendPackedUngranted
	}
	return s.saveEvents(w, r, save)
}

func (s *server) backfillEvents(w http.ResponseWriter, r *http.Request) error {
	var by host.Clock
	if name, given := r.URL.Query()["clock"]; given {
		if err := by.UnmarshalText([]byte(name[0])); err != nil {
			return err
		}
	}
	return s.saveEvents(w, r, func(ctx context.Context, events *event.Packed) ([]host.Saved, error) {
		return s.journal.BackfillPacked(ctx, by, events)
	})
}

func (s *server) saveEvents(w http.ResponseWriter, r *http.Request, save func(context.Context, *event.Packed) ([]host.Saved, error)) error {
	start := time.Now()
	body, err := openBody(w, r, s.budget)
	defer body.release()
	if err != nil {
		return err
	}
	work := s.scratch.Get().(*scratch)
	defer func() {
		if body.read <= maxPooledBytes {
			s.scratch.Put(work)
		}
	}()
	var splitter *decode.Splitter
	reply, chunkBytes := &work.reply, replyChunkBytes
	if r.ContentLength >= bulkBodyBytes && s.bulk.TryLock() {
		defer s.bulk.Unlock()
		splitter, reply, chunkBytes = &s.bulk.splitter, &s.bulk.reply, bulkReplyChunkBytes
	}
	events := event.Packed{Disposable: true}
	if err := work.decoder.Request(&events, r.Header, body.buffered(), splitter); err != nil {
		return err
	}
	saved, err := save(s.appends, &events)
	if err != nil && cell.CodeOf(err) == "" {
		return cell.Errorf(cell.Internal, "the agent is stopping: %v", err)
	} else if err != nil {
		return err
	}
	s.metrics.appendSeconds.Observe(time.Since(start).Seconds())
	if prefersCounts(r.Header) {
		w.Header().Set("Preference-Applied", preferCounts)
		httpapi.Reply(w, count(saved))
		return nil
	}
	httpapi.LimitReply(w)
	*reply = replySaved(w, *reply, chunkBytes, saved)
	return nil
}

// maxLookup bounds a reply, and the time for which appends wait.
const maxLookup = 1000

func (s *server) lookUpEvents(w http.ResponseWriter, r *http.Request) error {
	return s.askAbout(w, r, func(events *event.Packed) error {
		if events.Len() > maxLookup {
			return cell.Errorf(cell.TooLarge, "a lookup can have %d events, not %d", maxLookup, events.Len())
		}
		found, err := s.journal.LookupPacked(s.appends, events)
		if err == nil {
			httpapi.Reply(w, map[string][]host.Found{"found": found})
		}
		return err
	})
}

func (s *server) checkEvents(w http.ResponseWriter, r *http.Request) error {
	return s.askAbout(w, r, func(events *event.Packed) error {
		err := s.journal.CheckPacked(s.appends, events)
		if err == nil {
			w.WriteHeader(http.StatusNoContent)
		}
		return err
	})
}

// askAbout reads a request's events, for a question to the journal that saves nothing.
func (s *server) askAbout(w http.ResponseWriter, r *http.Request, ask func(*event.Packed) error) error {
	body, err := openBody(w, r, s.budget)
	defer body.release()
	if err != nil {
		return err
	}
	var splitter *decode.Splitter
	if r.ContentLength >= bulkBodyBytes && s.bulk.TryLock() {
		defer s.bulk.Unlock()
		splitter = &s.bulk.splitter
	}
	var events event.Packed
	if err := new(decode.Decoder).Request(&events, r.Header, body.buffered(), splitter); err != nil {
		return err
	}
	if err = ask(&events); err != nil && cell.CodeOf(err) == "" {
		return cell.Errorf(cell.Internal, "the agent is stopping: %v", err)
	}
	return err
}

// preferCounts is the Prefer header (RFC 7240) that asks for Counts in place of each event's result.
const preferCounts = "return=minimal"

func prefersCounts(header http.Header) bool {
	for _, line := range header.Values("Prefer") {
		for preference := range strings.SplitSeq(line, ",") {
			if strings.EqualFold(strings.TrimSpace(preference), preferCounts) {
				return true
			}
		}
	}
	return false
}

// Counts sums up an append. Saved includes Moved and leaves out Duplicates.
type Counts struct {
	Saved      int `json:"saved"`
	Moved      int `json:"moved"`
	Duplicates int `json:"duplicates"`
}

func count(saved []host.Saved) (c Counts) {
	for _, s := range saved {
		switch {
		case s.Duplicate:
			c.Duplicates++
		case s.Moved:
			c.Moved++
			fallthrough
		default:
			c.Saved++
		}
	}
	return c
}

// replySaved writes in chunks through buf, and returns it. It ignores a client that has gone.
func replySaved(w http.ResponseWriter, buf []byte, chunkBytes int, saved []host.Saved) []byte {
	w.Header().Set("Content-Type", "application/json")
	buf = append(buf[:0], `{"saved":[`...)
	// The results of a request often differ only in their seq.
	var last host.Saved
	head, tail := make([]byte, 0, 32), make([]byte, 0, 80)
	for i, s := range saved {
		if i > 0 {
			buf = append(buf, ',')
		}
		if last.Seq = s.Seq; i == 0 || s != last {
			last, head = s, append(strconv.AppendUint(append(head[:0], `{"epoch":`...), uint64(s.Epoch), 10), `,"seq":`...)
			tail = append(append(tail[:0], `,"time":"`...), s.Time.String()...)
			tail = strconv.AppendBool(append(tail, `","moved":`...), s.Moved)
			tail = append(strconv.AppendBool(append(tail, `,"duplicate":`...), s.Duplicate), '}')
		}
		if buf = append(strconv.AppendUint(append(buf, head...), uint64(s.Seq), 10), tail...); len(buf) >= chunkBytes {
			_, _ = w.Write(buf)
			buf = buf[:0]
		}
	}
	buf = append(buf, "]}\n"...)
	_, _ = w.Write(buf)
	return buf
}

func (s *server) hold(w http.ResponseWriter, r *http.Request) error {
	var request struct {
		TTL    string `json:"ttl"`
		Tenant string `json:"tenant"`
	}
	err := httpapi.Decode(w, r, &request)
	if err != nil {
		return err
	}
	var ttl time.Duration
	if request.TTL != "" {
		if ttl, err = time.ParseDuration(request.TTL); err != nil || ttl <= 0 {
			return cell.Errorf(cell.Invalid, `"ttl" must be a positive duration such as "30s", not %.40q`, request.TTL)
		}
	}
	hold, err := s.journal.HoldFor(r.Context(), request.Tenant, ttl)
	if err == nil {
		httpapi.Reply(w, hold)
	}
	return err
}

func (s *server) listHolds(w http.ResponseWriter, _ *http.Request) error {
	httpapi.Reply(w, struct {
		Holds []host.Hold `json:"holds"`
	}{s.journal.Holds()})
	return nil
}

func (s *server) listSandboxes(w http.ResponseWriter, _ *http.Request) error {
	httpapi.Reply(w, s.journal.Running().ForDaemon())
	return nil
}

func (s *server) release(w http.ResponseWriter, r *http.Request) error {
	s.journal.Release(r.PathValue("hold"))
	w.WriteHeader(http.StatusNoContent)
	return nil
}
