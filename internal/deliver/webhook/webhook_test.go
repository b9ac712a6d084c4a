package webhook

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	cehttp "github.com/cloudevents/sdk-go/v2/protocol/http"
	standardwebhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"

	"github.com/larchpoint/plimsoll/internal/deliver"
	"github.com/larchpoint/plimsoll/internal/deliver/sample"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

const (
	oldSecret = "whsec_b2xkIG9sZCBvbGQgb2xkIG9sZCBvbGQg"
	newSecret = "whsec_bmV3IG5ldyBuZXcgbmV3IG5ldyBuZXcg"
)

// serve returns a receiver whose requests go to handle, one at a time. Its URL has the word "hidden" in each place for a token.
func serve(t *testing.T, handle func(http.ResponseWriter, *http.Request, []byte)) deliver.Receiver {
	var mu sync.Mutex
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		mu.Lock()
		defer mu.Unlock()
		if body, err := io.ReadAll(r.Body); err == nil {
			r.Body = io.NopCloser(bytes.NewReader(body))
			handle(w, r, body)
		}
	}))
	t.Cleanup(server.Close)
	address := testkit.Must(ParseURL("http://user:hidden1@" + server.Listener.Addr().String() + "/hidden-in-path?key=hidden-in-query"))
	return testkit.Must(Open(address, deliver.Options{Secret: oldSecret + "\r\n" + newSecret}))
}

func TestBatchesAreSignedCloudEventsWithEachTenantInOrder(t *testing.T) {
	last, count := map[string]time.Time{}, 0
	receiver := serve(t, func(_ http.ResponseWriter, r *http.Request, body []byte) {
		events, err := cehttp.NewEventsFromHTTPRequest(r)
		for _, secret := range []string{oldSecret, newSecret} {
			err = errors.Join(err, testkit.Must(standardwebhooks.NewWebhook(secret)).Verify(body, r.Header))
		}
		if err != nil || len(body) > 100<<10 {
			t.Errorf("a request of %d bytes: %v", len(body), err)
		}
		for _, e := range events {
			if !e.Time().After(last[e.Subject()]) {
				t.Errorf("%s got %v after %v", e.Subject(), e.Time(), last[e.Subject()])
			}
			last[e.Subject()] = e.Time()
			count++
		}
	})
	if refusals := testkit.Must(receiver.SendRows(t.Context(), sample.Rows(500, 8))); len(refusals) > 0 || count != 4000 {
		t.Errorf("%d rows arrived, and these were refused: %v", count, refusals)
	}
}

func TestOnlyTheRowsThatAreRefusedAloneAreSetAside(t *testing.T) {
	taken := 0
	receiver := serve(t, func(w http.ResponseWriter, _ *http.Request, body []byte) {
		switch {
		case len(body) > 20_000:
			w.WriteHeader(http.StatusRequestEntityTooLarge)
		case bytes.Contains(body, []byte(`"tenant-7"`)):
			w.WriteHeader(http.StatusUnprocessableEntity)
		default:
			taken += bytes.Count(body, []byte("specversion"))
		}
	})
	rows := sample.Rows(300, 2)
	refusals := testkit.Must(receiver.SendRows(t.Context(), rows))
	if taken != 598 || len(refusals) != 2 || refusals[0].ID != rows[7].ID || refusals[1].Code != "http_422" {
		t.Errorf("%d rows were taken, and these were refused: %v", taken, refusals)
	}
}

func TestAnEndpointThatRefusesEverythingSetsNoRowAside(t *testing.T) {
	testkit.Slow(t)
	receiver := serve(t, func(w http.ResponseWriter, _ *http.Request, _ []byte) {
		http.Error(w, "bad signature", http.StatusBadRequest)
	})
	for _, tenants := range []int{3, 10_000} {
		if _, err := receiver.SendRows(t.Context(), sample.Rows(tenants, 1)); !errors.Is(err, deliver.ErrRefusesAll) || !strings.Contains(err.Error(), "bad signature") {
			t.Errorf("%d rows gave %v", tenants, err)
		}
	}
	if receiver.Commit(t.Context(), sample.Markers(2), "") == nil {
		t.Error("refused markers passed for delivered")
	}
}

func TestOtherRepliesAreFailuresThatKeepTheRequestsIDAndShowNoSecret(t *testing.T) {
	for _, status := range []int{301, 307, 401, 403, 404, 408, 410, 429, 500, 503} {
		var ids []string
		receiver := serve(t, func(w http.ResponseWriter, r *http.Request, _ []byte) {
			ids = append(ids, r.Header.Get("webhook-id"))
			_, password, _ := r.BasicAuth()
			w.Header().Set("Location", "/elsewhere")
			w.Header().Set("Retry-After", "7")
			http.Error(w, []string{password, r.URL.Path, r.URL.RawQuery}[len(ids)%3], status)
		})
		for _, tenants := range []int{5, 5, 6} {
			_, err := receiver.SendRows(t.Context(), sample.Rows(tenants, 1))
			_, halts := errors.AsType[*deliver.HaltError](err)
			busy, pauses := errors.AsType[*deliver.BusyError](err)
			if halts != (status == http.StatusGone) || !halts && (!pauses || busy.Pause != 7*time.Second) || strings.Contains(err.Error(), "hidden") {
				t.Errorf("%d gave %v", status, err)
			}
		}
		if len(ids) != 3 || ids[0] != ids[1] || slices.Contains(ids[:2], ids[2]) {
			t.Errorf("after %d, a batch, its retry and another batch had the ids %v", status, ids)
		}
	}
}

func TestABadURLOrSecretIsRefusedWithoutBeingShown(t *testing.T) {
	for _, text := range []string{"http://billing.invalid/hidden", "https://user:hidden@/", "https://a:hidden/", "https:hidden"} {
		if _, err := ParseURL(text); err == nil || strings.Contains(err.Error(), "hidden") {
			t.Errorf("%s gave %v", text, err)
		}
	}
	for _, secret := range []string{"", "whsec_", "hidden!", oldSecret + " whsk_hidden"} {
		if _, err := Open(testkit.Must(ParseURL("http://[::1]:1")), deliver.Options{Secret: secret}); err == nil || strings.Contains(err.Error(), "hidden") {
			t.Errorf("%q gave %v", secret, err)
		}
	}
}

func TestAPageGetsThroughAnEndpointThatTakesOnlyAFewRequestsAtATime(t *testing.T) {
	testkit.Slow(t)
	var allowed atomic.Int64
	taken := 0
	receiver := serve(t, func(w http.ResponseWriter, _ *http.Request, body []byte) {
		switch {
		case allowed.Add(-1) < 0:
			w.WriteHeader(http.StatusTooManyRequests)
		case bytes.Contains(body, []byte(`"tenant-7"`)):
			w.WriteHeader(http.StatusUnprocessableEntity)
		default:
			taken += bytes.Count(body, []byte("specversion"))
		}
	})
	rows, markers := sample.Rows(3000, 1), sample.Markers(2000)
	for range 30 {
		allowed.Store(3)
		refusals, err := receiver.SendRows(t.Context(), rows)
		if err == nil {
			err = receiver.Commit(t.Context(), markers, "")
		}
		if err == nil {
			if taken != 4999 || len(refusals) != 1 {
				t.Errorf("%d events were taken, and these were refused: %v", taken, refusals)
			}
			return
		}
	}
	t.Errorf("the page never got through, though %d events were taken", taken)
}

func TestARowThatAlwaysDrawsA500HoldsUpNoOtherTenant(t *testing.T) {
	taken := map[string]bool{}
	receiver := serve(t, func(w http.ResponseWriter, r *http.Request, body []byte) {
		if bytes.Contains(body, []byte(`"tenant-0"`)) {
			http.Error(w, "KeyError", http.StatusInternalServerError)
			return
		}
		for _, e := range testkit.Must(cehttp.NewEventsFromHTTPRequest(r)) {
			taken[e.ID()] = true
		}
	})
	rows := sample.Rows(300, 2)
	if _, err := receiver.SendRows(t.Context(), rows[:1]); !errors.Is(err, deliver.ErrRefusesAll) {
		t.Fatalf("a lone row gave %v, so the courier would never add other rows to its page", err)
	}
	refusals, err := receiver.SendRows(t.Context(), rows)
	for try := 0; err != nil && try < 10; try++ { // the row that tests the endpoint may be the bad one
		refusals, err = receiver.SendRows(t.Context(), rows)
	}
	if len(taken) != 598 || len(refusals) != 2 || refusals[0].ID != rows[0].ID || refusals[1].Code != "http_500" {
		t.Errorf("%d rows were taken, and these were refused: %v, %v", len(taken), refusals, err)
	}
}

func TestAnEndpointWhoseDatabaseFailsWithinAPageSetsNoRowAside(t *testing.T) {
	requests := 0
	receiver := serve(t, func(w http.ResponseWriter, _ *http.Request, body []byte) {
		if requests++; requests > 5 && string(body) != "[]" {
			w.WriteHeader(http.StatusInternalServerError)
		}
	})
	for range 3 {
		if refusals, err := receiver.SendRows(t.Context(), sample.Rows(5000, 1)); err == nil {
			t.Fatalf("%d rows were set aside", len(refusals))
		}
	}
}
