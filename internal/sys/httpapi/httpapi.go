// Package httpapi holds what the agent's and the store's HTTP servers share.
package httpapi

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/sys/logqueue"
)

const (
	// MaxControlBytes limits the body of a request that carries no events.
	MaxControlBytes = 64 << 10
	// TransferTimeout limits the reading of a body, and the writing of a reply.
	TransferTimeout = 30 * time.Second
)

var statuses = map[cell.Code]int{
	cell.Invalid: http.StatusBadRequest, cell.BadCursor: http.StatusBadRequest,
	cell.Forbidden: http.StatusForbidden, cell.NotFound: http.StatusNotFound,
	cell.Conflict: http.StatusConflict, cell.IDConflict: http.StatusConflict, cell.Taken: http.StatusConflict, cell.NoGrant: http.StatusConflict,
	cell.Level: http.StatusConflict, cell.TrackerFenced: http.StatusConflict,
	cell.CursorExpired: http.StatusGone, cell.CursorDiverged: http.StatusGone, cell.Resealed: http.StatusGone, cell.Sealed: http.StatusGone,
	cell.TooLarge: http.StatusRequestEntityTooLarge, cell.Internal: http.StatusInternalServerError,
	cell.Unavailable: http.StatusServiceUnavailable, cell.NotEnrolled: http.StatusServiceUnavailable, cell.NotLanded: http.StatusGatewayTimeout,
	cell.JournalFull: http.StatusInsufficientStorage, cell.BadEncoding: http.StatusUnsupportedMediaType,
}

type failure struct {
	Error cell.Error `json:"error"`
}

// Reply sends v as JSON.
func Reply(w http.ResponseWriter, v any) {
	beginReply(w, http.StatusOK)
	encode(w, v)
}

// Encode returns the body that Reply would send.
func Encode(v any) []byte {
	var body bytes.Buffer
	encode(&body, v)
	return body.Bytes()
}

// ReplyEncoded sends what Encode has returned.
func ReplyEncoded(w http.ResponseWriter, body []byte) {
	beginReply(w, http.StatusOK)
	_, _ = w.Write(body) // the client has gone
}

// LimitReply gives the client TransferTimeout from now to take the reply.
func LimitReply(w http.ResponseWriter) {
	_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(TransferTimeout)) // fails only if the client has gone
}

func beginReply(w http.ResponseWriter, status int) {
	LimitReply(w)
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(status)
}

func encode(w io.Writer, v any) {
	encoder := json.NewEncoder(w)
	encoder.SetEscapeHTML(false)
	_ = encoder.Encode(v) // the client has gone
}

// Fail sends err with the status of its code. A timeout or cancellation is Unavailable, and any
// other error without a code is Internal.
func Fail(w http.ResponseWriter, err error) {
	code := cell.CodeOf(err)
	switch {
	case code != "":
	case errors.Is(err, context.DeadlineExceeded), errors.Is(err, context.Canceled):
		code = cell.Unavailable
	default:
		code = cell.Internal
	}
	// With a length, the client has the whole reply even if the handler goes on reading the request.
	var body bytes.Buffer
	refusal := cell.Error{Code: code, Message: err.Error()}
	if cause, ok := errors.AsType[*cell.Error](err); ok {
		refusal.Events, refusal.Tenants, refusal.Changes = cause.Events, cause.Tenants, cause.Changes
	}
	encode(&body, failure{refusal})
	w.Header().Set("Content-Length", strconv.Itoa(body.Len()))
	beginReply(w, statuses[code])
	_, _ = body.WriteTo(w) // the client has gone
}

// noRoute begins every release's answer to a path that it does not know.
const noRoute = "this server has no "

// Refusal returns the error in a reply that is not a success.
func Refusal(resp *http.Response) error {
	body, _ := io.ReadAll(io.LimitReader(resp.Body, MaxControlBytes)) // a part is still worth showing
	if bytes.Contains(body, []byte("HTTP request to an HTTPS server")) {
		return cell.Errorf(cell.Forbidden, "%s uses TLS: give --tls-dir", resp.Request.URL.Host)
	}
	var f failure
	if json.Unmarshal(body, &f) != nil || f.Error.Code == "" {
		code := cell.Invalid
		if resp.StatusCode == http.StatusServiceUnavailable { // a proxy's
			code = cell.Unavailable
		}
		return cell.Errorf(code, "%s answered %s: %.200q", resp.Request.URL.Host, resp.Status, body)
	}
	if f.Error.Code == cell.NotFound && strings.HasPrefix(f.Error.Message, noRoute) {
		f.Error.Message += ": if it runs an earlier release than this program, upgrade it first, or use the program of that release"
	}
	return &f.Error
}

// Decode reads a small JSON body into v. An empty body leaves v as it is.
func Decode(w http.ResponseWriter, r *http.Request, v any) error {
	return DecodeUpTo(w, r, MaxControlBytes, v)
}

// DecodeUpTo is Decode with another limit.
func DecodeUpTo(w http.ResponseWriter, r *http.Request, maxBytes int64, v any) error {
	decoder := json.NewDecoder(http.MaxBytesReader(w, r.Body, maxBytes))
	decoder.DisallowUnknownFields()
	err := decoder.Decode(v)
	if err == nil {
		if _, err = decoder.Token(); err == nil {
			err = errors.New("there is more after the first value")
		}
	}
	if _, ok := errors.AsType[*http.MaxBytesError](err); ok {
		return cell.Errorf(cell.TooLarge, "the body is over %d bytes", maxBytes)
	}
	switch {
	case err == nil || errors.Is(err, io.EOF):
		return nil
	case cell.CodeOf(err) != "":
		return err
	}
	return cell.Errorf(cell.Invalid, "the body is not the expected JSON: %v", err)
}

// Health adds /healthz, /readyz and /metrics, and a JSON error for any path that mux lacks.
func Health(mux *http.ServeMux, ready func() error, metrics *prometheus.Registry) {
	mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) { Reply(w, map[string]bool{"ok": true}) })
	mux.HandleFunc("GET /readyz", func(w http.ResponseWriter, _ *http.Request) {
		if err := ready(); err != nil {
			Fail(w, cell.Errorf(cell.Unavailable, "%v", err))
			return
		}
		Reply(w, map[string]bool{"ok": true})
	})
	process := prometheus.NewRegistry()
	process.MustRegister(prometheus.NewCounterFunc(prometheus.CounterOpts{
		Name: "plimsoll_log_lines_dropped_total", Help: "Log lines dropped because standard error was not being read.",
	}, func() float64 { return float64(logqueue.Dropped()) }))
	// The text is a few kilobytes, and a compressor for it would take a megabyte or more.
	scrape := promhttp.HandlerFor(prometheus.Gatherers{metrics, process}, promhttp.HandlerOpts{DisableCompression: true})
	mux.HandleFunc("GET /metrics", func(w http.ResponseWriter, r *http.Request) {
		LimitReply(w)
		scrape.ServeHTTP(w, r)
	})
	mux.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) {
		Fail(w, cell.Errorf(cell.NotFound, noRoute+"%s %.200s", r.Method, r.URL.Path))
	})
}
