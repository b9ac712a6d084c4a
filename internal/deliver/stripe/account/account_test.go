package account

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/stripe/stripe-go/v85"

	"github.com/larchpoint/plimsoll/internal/sys/proc"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

var (
	meter   = Meter{ID: "mtr_1", EventName: "gpu_hours", CustomerKey: "stripe_customer_id", ValueKey: "value"}
	anEvent = Event{Identifier: "plimsoll-1", Customer: "cus_1", Value: "-1.5", Time: time.Now(), Dimensions: map[string]string{"gpu_type": "h100"}}
)

// stripe-mock checks each request against Stripe's OpenAPI description. That lacks version 2, which has the error reports.
func TestStripeMockAcceptsEachRequest(t *testing.T) {
	testkit.Slow(t)
	if _, err := exec.LookPath("stripe-mock"); err != nil {
		testkit.Lacks(t, "stripe-mock")
	}
	addr := testkit.FreeAddr("127.0.0.1")
	mock := proc.Command(t.Context(), "stripe-mock", "-http-addr", addr, "-https-addr", "127.0.0.1:")
	testkit.Check(t, mock.Start())
	t.Cleanup(func() { _ = mock.Wait() })
	a, ctx := New("http://"+addr, "sk_test_mock", nil), t.Context()
	testkit.Retry(t, func() error {
		_, _, err := a.Meters(ctx)
		return err
	})
	if meters, _, _ := a.Meters(ctx); len(meters) != 1 {
		t.Errorf("the meters are %v", meters)
	}
	minute := time.Now().Truncate(time.Minute)
	testkit.Must(a.Send(ctx, meter, anEvent))
	testkit.Must(a.Summary(ctx, meter.ID, "cus_1", minute, minute.Add(time.Minute)))
	testkit.Must(a.Subscriptions(ctx, "cus_1"))
	testkit.Must(a.DraftPeriod(ctx, "in_1"))
	testkit.Must(a.Lines(ctx, "cus_1", meter.ID, minute))
	testkit.Must(a.appendLines(ctx, nil, &stripe.Invoice{ID: "in_1", Lines: &stripe.InvoiceLineItemList{ListMeta: stripe.ListMeta{HasMore: true}}}, meter.ID))
	testkit.Must(a.price(ctx, "price_1"))
	_, _, _, err := a.AllSubscriptions(ctx, 1)
	testkit.Check(t, err)
	testkit.Check(t, a.completeItems(ctx, &stripe.Subscription{ID: "sub_1", Items: &stripe.SubscriptionItemList{ListMeta: stripe.ListMeta{HasMore: true}}}))
	if _, err := a.client.V1BillingMeterEvents.Create(ctx, nil); !strings.Contains(fmt.Sprint(err), "is required") {
		t.Errorf("stripe-mock does not check requests: an empty event gives %v", err)
	}
}

func answering(t *testing.T, handler http.HandlerFunc) *Account {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return New(server.URL, "sk_live_hidden", nil)
}

func TestAnOddReplyIsNeitherSuccessNorRejection(t *testing.T) {
	for _, c := range []struct {
		status int
		body   string
	}{
		{200, "{}"},
		{200, "<html>Sign in</html>"},
		{307, ""},
		{404, "<html>Bearer sk_live_hidden</html>"},
		{401, `{"error": {"message": "Invalid API Key provided: sk_live_**dden"}}`},
	} {
		a := answering(t, func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/elsewhere" {
				t.Error("a redirect was followed")
			}
			w.Header().Set("Location", "/elsewhere")
			w.WriteHeader(c.status)
			fmt.Fprint(w, c.body)
		})
		if _, err := a.Send(t.Context(), meter, anEvent); err == nil || IsRejection(err) || strings.Contains(err.Error(), "dden") {
			t.Errorf("%v gives %v", c, err)
		}
	}
}

func TestALimitedCallIsRepeatedWithoutTelemetry(t *testing.T) {
	requests := make(chan http.Header, 10)
	a := answering(t, func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Request-Id", "req_1")
		if r.FormValue("payload[value]") != anEvent.Value {
			t.Errorf("a request has %v", r.Form)
		}
		if requests <- r.Header; len(requests) == 2 {
			w.WriteHeader(http.StatusTooManyRequests)
		}
		fmt.Fprint(w, `{"identifier": "plimsoll-1", "error": {}}`)
	})
	testkit.Must(a.Send(t.Context(), meter, anEvent))
	testkit.Must(a.Send(t.Context(), meter, anEvent))
	if close(requests); len(requests) != 3 {
		t.Errorf("%d requests were made", len(requests))
	}
	for header := range requests {
		if header.Get("X-Stripe-Client-Telemetry") != "" || strings.Contains(header.Get("X-Stripe-Client-User-Agent"), "linux") {
			t.Errorf("a request has telemetry: %v", header)
		}
	}
}

func TestAWrongClockIsNamed(t *testing.T) {
	a := answering(t, func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Date", time.Now().UTC().Add(time.Hour).Format(http.TimeFormat))
		fmt.Fprint(w, `{"data": []}`)
	})
	if _, _, err := a.Meters(t.Context()); !strings.Contains(fmt.Sprint(err), "clock differs") {
		t.Error(err)
	}
}

func TestThePeriodBeforeFollowsTheAnchor(t *testing.T) {
	date := func(text string) time.Time { return testkit.Must(time.Parse(time.DateOnly, text)) }
	for _, c := range []struct {
		interval          stripe.PriceRecurringInterval
		count             int64
		anchor, end, want string
	}{
		{"month", 1, "2026-12-31", "2027-02-28", "2027-01-31"},
		{"month", 1, "2026-12-31", "2027-03-31", "2027-02-28"},
		{"month", 3, "2026-07-10", "2027-01-10", "2026-10-10"},
		{"year", 1, "2024-02-29", "2028-02-29", "2027-02-28"},
		{"week", 2, "2026-12-31", "2027-01-14", "2026-12-31"},
		{"day", 1, "2026-12-31", "2027-01-14", "2027-01-13"},
	} {
		if got := periodBefore(date(c.end), date(c.anchor), &stripe.PriceRecurring{Interval: c.interval, IntervalCount: c.count}); !got.Equal(date(c.want)) {
			t.Errorf("%v gives %v", c, got)
		}
	}
}

func TestEveryItemIsReadAndCoversFromWhenStripeInvoicesIt(t *testing.T) {
	a := answering(t, func(w http.ResponseWriter, r *http.Request) {
		const first, added = `{"created": 1001, "price": {"recurring": {"meter": "first"}}}`, `{"created": 2000, "price": {"recurring": {"meter": "added"}}}`
		if r.URL.Path == "/v1/subscription_items" {
			fmt.Fprintf(w, `{"data": [%s, %s]}`, first, added)
			return
		}
		fmt.Fprintf(w, `{"data": [{"id": "backdated", "customer": "cus_1", "start_date": 500, "created": 1000, "items": {"has_more": true, "data": [%s]}},
			{"id": "paused", "customer": "cus_1", "status": "paused", "items": {"data": [%[1]s]}}]}`, first)
	})
	var got []string
	for _, s := range testkit.Must(a.Subscriptions(t.Context(), "cus_1"))["cus_1"] {
		got = append(got, fmt.Sprint(s.MeterID, " ", s.Began.Unix()))
	}
	if strings.Join(got, ", ") != "first 500, added 2000" {
		t.Error(got)
	}
}
