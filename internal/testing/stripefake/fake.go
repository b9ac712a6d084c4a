// Package stripefake is a stand-in for Stripe's meters that keeps state. It follows Stripe's
// documented limits, and shares no code with the receiver that it tests.
package stripefake

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"time"
)

// The keys that a Fake accepts.
const (
	Key        = "sk_live_standin0secret"
	SandboxKey = "sk_test_standin0secret"
)

// Fault is how one call to create a meter event goes wrong.
type Fault int

// The faults. A server error is saved under the call's Idempotency-Key, and replayed.
const (
	NoFault Fault = iota
	LoseRequest
	LoseReply
	FailBefore // a 500, and no event
	FailAfter  // a 500, and yet the event is recorded
	DropLater  // a 200, and then an error report
	Reject     // a 400
)

// Fake is one account. Set its fields while no call is under way.
type Fake struct {
	Rate    int           // meter events in any second; 1,000 if 0
	Latency time.Duration // of each call
	Lag     time.Duration // before an event is in the summaries or an error report
	Grace   time.Duration // from a period's end until its invoice is final
	// NoInvoices takes away the key's right to read invoices.
	NoInvoices bool
	// Inject, if set, chooses the fault of each call to create a meter event. It is called concurrently.
	Inject func(identifier string) Fault
	// Log, if set, gets each accepted event before the reply, so that the account can outlive its process.
	Log io.Writer

	mux *http.ServeMux

	mu         sync.Mutex
	meters     []Meter
	customers  map[string]*Customer
	inOrder    []*Customer
	accepted   map[string]time.Time // by identifier
	replies    map[string]reply     // by Idempotency-Key
	events     map[lane][]Event
	dropped    []dropped
	busy       map[lane]bool
	recent     map[string][]time.Time     // the calls of the last second, by endpoint
	dimensions map[string]map[string]bool // the combinations in each scope that has a limit
	counts     Counts
}

// Counts says how a Fake has been called.
type Counts struct {
	Accepted, Duplicates int
	Dropped              int // accepted, and then not counted
	Replayed             int // answered with a saved reply
	RateLimited          int
	Overlapping          int // refused because another call for the customer's meter was under way
	SubscriptionLists    int
	Summaries            int
	Telemetry            int // calls with the SDK's telemetry header
}

type lane struct{ customer, eventName string }

type object = map[string]any

type reply struct {
	status int // 0 for no reply
	body   object
}

func failure(status int, code, format string, args ...any) reply {
	detail := object{"type": "invalid_request_error", "message": fmt.Sprintf(format, args...)}
	if code != "" {
		detail["code"] = code
	}
	return reply{status, object{"error": detail}}
}

var serverError = failure(http.StatusInternalServerError, "", "An unknown error occurred.")

// New returns an account with a meter that sums for each event name, and no customers.
func New(eventNames ...string) *Fake {
	f := &Fake{
		Grace: time.Hour, mux: http.NewServeMux(),
		customers: map[string]*Customer{}, accepted: map[string]time.Time{}, replies: map[string]reply{}, events: map[lane][]Event{},
		busy: map[lane]bool{}, recent: map[string][]time.Time{}, dimensions: map[string]map[string]bool{},
	}
	for _, name := range eventNames {
		f.AddMeter(Meter{EventName: name, Formula: "sum", CustomerKey: "stripe_customer_id", ValueKey: "value"})
	}
	f.route("POST /v1/billing/meter_events", f.createEvent)
	f.route("GET /v1/billing/meters", f.reading(f.listMeters))
	f.route("GET /v1/billing/meters/{id}/event_summaries", f.reading(f.summarize))
	f.route("GET /v1/subscriptions", f.reading(f.listSubscriptions))
	f.route("GET /v1/invoices", f.reading(f.listInvoices))
	f.route("GET /v1/prices/{id}", f.reading(f.describePrice))
	f.route("GET /v1/invoices/{id}", f.reading(f.describeInvoice))
	f.route("GET /v2/core/events", f.reading(f.listReports))
	return f
}

func (f *Fake) locked(do func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	do()
}

func (f *Fake) reading(answer func(*http.Request) reply) func(*http.Request) reply {
	return func(r *http.Request) (result reply) {
		time.Sleep(f.Latency)
		f.locked(func() { result = answer(r) })
		return result
	}
}

func (f *Fake) route(pattern string, answer func(*http.Request) reply) {
	f.mux.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) {
		var result reply
		switch {
		case !slices.Contains([]string{"Bearer " + Key, "Bearer " + SandboxKey}, r.Header.Get("Authorization")): // worse than Stripe, which masks most of the key
			result = failure(http.StatusUnauthorized, "", "Invalid API Key provided: %s", r.Header.Get("Authorization"))
		case f.NoInvoices && strings.HasPrefix(r.URL.Path, "/v1/invoices"):
			result = failure(http.StatusForbidden, "", "The key lacks a permission.")
		case r.ParseForm() != nil: // the caller died while sending
		case !f.withinRate(r):
			result = failure(http.StatusTooManyRequests, "rate_limit", "Request rate limit exceeded.")
		default:
			result = answer(r)
		}
		if result.status == 0 {
			panic(http.ErrAbortHandler)
		}
		w.Header().Set("Date", time.Now().UTC().Format(http.TimeFormat))
		w.Header().Set("Request-Id", "req_standin")
		w.Header().Set("Content-Type", "application/json")
		w.WriteHeader(result.status)
		_ = json.NewEncoder(w).Encode(result.body) // the caller may have died
	})
}

// withinRate counts a call against a limit that holds for every second, wherever the second starts.
func (f *Fake) withinRate(r *http.Request) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	if r.Header.Get("X-Stripe-Client-Telemetry") != "" {
		f.counts.Telemetry++
	}
	limit := 25
	if r.Method == http.MethodPost {
		limit = cmp.Or(f.Rate, 1000)
	}
	recent := f.recent[r.Pattern]
	for len(recent) > 0 && time.Since(recent[0]) >= time.Second {
		recent = recent[1:]
	}
	if len(recent) >= limit {
		f.counts.RateLimited++
		return false
	}
	f.recent[r.Pattern] = append(recent, time.Now())
	return true
}

func (f *Fake) ServeHTTP(w http.ResponseWriter, r *http.Request) { f.mux.ServeHTTP(w, r) }

// RoundTrip answers a request with no socket, so that a test can run on a simulated clock.
func (f *Fake) RoundTrip(r *http.Request) (response *http.Response, err error) {
	defer func() {
		switch cause := recover(); cause {
		case nil:
		case http.ErrAbortHandler:
			err = errors.New("the connection was lost")
		default:
			panic(cause)
		}
	}()
	recorder := httptest.NewRecorder()
	f.ServeHTTP(recorder, r.Clone(r.Context()))
	if err := r.Context().Err(); err != nil {
		return nil, err
	}
	return recorder.Result(), nil
}

// Counts returns the counts so far.
func (f *Fake) Counts() (counts Counts) {
	f.locked(func() { counts = f.counts })
	return counts
}
