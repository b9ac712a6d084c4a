// Package account makes the few calls to Stripe that delivery needs, through Stripe's SDK and
// within Stripe's rate limits. No error from this package contains the API key.
package account

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/stripe/stripe-go/v85"
	"golang.org/x/time/rate"

	"github.com/larchpoint/plimsoll/internal/deliver/redial"
)

// Stripe's limits, in calls a second.
const (
	liveEventRate = 1000
	sandboxRate   = 25 // for all calls together
	readRate      = 20 // Stripe allows 25 for each other endpoint, which the account's other programs use too
)

const (
	maxCalls     = 512 // enough to reach the live rate with replies that take half a second
	callTimeout  = 30 * time.Second
	maxClockSkew = 2 * time.Minute
	pageSize     = int64(100)
)

// Account is one Stripe account. Its methods may be called from several goroutines.
type Account struct {
	address, key string
	client       *stripe.Client
	pace         pacer
	prices       sync.Map // *stripe.Price by id
}

// New returns the account that key opens at the API's address. A nil transport means the network.
func New(address, key string, transport http.RoundTripper) *Account {
	if transport == nil {
		network := http.DefaultTransport.(*http.Transport).Clone()
		network.MaxIdleConns, network.MaxIdleConnsPerHost = maxCalls, maxCalls
		network.ResponseHeaderTimeout = callTimeout
		transport = redial.New(network)
	}
	a := &Account{address: address, key: key, pace: pacer{rate.NewLimiter(1, 1), rate.NewLimiter(1, 1), transport}}
	limitTo(a.pace.reads, readRate)
	a.SetRate(0)
	paced := &http.Client{
		Transport:     a.pace,
		Timeout:       3 * callTimeout, // includes the wait in the pacer
		CheckRedirect: func(*http.Request, []*http.Request) error { return errors.New("the reply is a redirect") },
	}
	a.client = stripe.NewClient(key, stripe.WithBackends(stripe.NewBackendsWithConfig(&stripe.BackendConfig{
		URL:               &address,
		HTTPClient:        paced,
		EnableTelemetry:   new(false),
		MaxNetworkRetries: new(int64(0)), // the SDK would repeat an Idempotency-Key
		LeveledLogger:     &stripe.LeveledLogger{Level: stripe.LevelNull},
	})))
	return a
}

// IsSandbox reports whether the key is one for tests, which moves no money.
func (a *Account) IsSandbox() bool { return strings.Contains(a.key, "_test_") }

// SetRate limits the calls in a second. With 0, the limit is Stripe's for the kind of key.
func (a *Account) SetRate(perSecond int) {
	switch {
	case perSecond > 0:
	case a.IsSandbox():
		perSecond = sandboxRate
	default:
		perSecond = liveEventRate
	}
	limitTo(a.pace.all, perSecond)
}

// Concurrency returns how many calls are worth having under way at once.
func (a *Account) Concurrency() int { return min(maxCalls, int(a.pace.all.Limit())) }

// Meter is an active meter.
type Meter struct {
	ID, EventName         string
	CustomerKey, ValueKey string // in an event's payload
	Sums                  bool   // the meter adds up every event's value
}

// Meters returns the active meters by event name, and names that stand for this account and no other. A key may be
// unable to read the account's id, so each name is a digest of the key or of a meter's id. Stripe never deletes a meter.
//
// It fails if this machine's clock differs from Stripe's, because the deadlines of identifiers and invoices would then be misjudged.
func (a *Account) Meters(ctx context.Context) (meters map[string]Meter, names []string, err error) {
	params := &stripe.BillingMeterListParams{}
	params.Limit = new(pageSize)
	list := a.client.V1BillingMeters.List(ctx, params)
	meters, names = map[string]Meter{}, []string{a.nameFrom(a.key)}
	for m, err := range list.All(ctx) {
		if err != nil {
			return nil, nil, a.explain("listing meters", err)
		}
		names = append(names, a.nameFrom(m.ID))
		if m.Status == stripe.BillingMeterStatusInactive || m.CustomerMapping == nil || m.ValueSettings == nil || m.DefaultAggregation == nil {
			continue
		}
		meters[m.EventName] = Meter{
			ID: m.ID, EventName: m.EventName,
			CustomerKey: m.CustomerMapping.EventPayloadKey, ValueKey: m.ValueSettings.EventPayloadKey,
			Sums: m.DefaultAggregation.Formula == stripe.BillingMeterDefaultAggregationFormulaSum && m.EventTimeWindow == "",
		}
	}
	stripeTime, err := http.ParseTime(list.LastResponse().Header.Get("Date"))
	if skew := time.Since(stripeTime).Abs(); err == nil && skew > maxClockSkew {
		return nil, nil, fmt.Errorf("this machine's clock differs from Stripe's by %v: nothing is sent until the clock is set", skew.Round(time.Second))
	}
	return meters, names, nil
}

func (a *Account) nameFrom(part string) string {
	digest := sha256.Sum256(fmt.Appendf(nil, "%q %t %q", a.address, a.IsSandbox(), part))
	return fmt.Sprintf("stripe-%x", digest[:12])
}

// Event is a meter event.
type Event struct {
	Identifier, Customer, Value string
	Time                        time.Time
	Dimensions                  map[string]string
}

// Send returns no error once Stripe has accepted the event. It reports whether Stripe already had the identifier.
func (a *Account) Send(ctx context.Context, meter Meter, e Event) (duplicate bool, err error) {
	payload := map[string]string{}
	maps.Copy(payload, e.Dimensions)
	payload[meter.CustomerKey], payload[meter.ValueKey] = e.Customer, e.Value
	params := &stripe.BillingMeterEventCreateParams{
		EventName: &meter.EventName, Identifier: &e.Identifier, Timestamp: new(e.Time.Unix()), Payload: payload,
	}
	// Stripe answers a repeated key with the saved reply, even a 500. The identifier alone prevents duplicates.
	params.SetIdempotencyKey(e.Identifier + "/" + rand.Text())
	reply, err := a.client.V1BillingMeterEvents.Create(ctx, params)
	if err == nil && reply.Identifier == "" {
		err = errors.New("the reply is not a meter event")
	}
	if err == nil {
		return false, nil
	}
	failure := a.explain("sending a meter event", err)
	if failure.isDuplicate() {
		return true, nil
	}
	return false, failure
}

// Summary returns Stripe's total for a customer's meter, which may lack recent events. Both times are whole minutes.
func (a *Account) Summary(ctx context.Context, meterID, customer string, from, to time.Time) (total float64, err error) {
	params := &stripe.BillingMeterEventSummaryListParams{ID: &meterID, Customer: &customer, StartTime: new(from.Unix()), EndTime: new(to.Unix())}
	for summary, err := range a.client.V1BillingMeterEventSummaries.List(ctx, params).All(ctx) {
		if err != nil {
			return 0, a.explain("reading a meter's summary", err)
		}
		total += summary.AggregatedValue
	}
	return total, nil
}
