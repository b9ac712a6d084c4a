// Package stripe delivers bills to Stripe as meter events.
//
// A page of rows is first converted into events, which are saved with their remainders in one
// transaction (convert.go). An edit of the mapping undoes that, or is refused (edit.go).
// Each saved event is then sent, or held with a finding (send.go). Stripe remembers
// an identifier for only a day, so an older event is first looked for in Stripe's summaries
// (compare.go). Stripe also accepts events that it never bills, so invoice.go and credit.go hold
// those back, check.go looks for events that Stripe dropped after accepting them, and invoiced.go for
// those that no invoice has. lost.go and probe.go stop a state that does not know all that was sent.
package stripe

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"regexp"
	"strings"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/larchpoint/plimsoll/bills"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/deliver"
	"github.com/larchpoint/plimsoll/internal/deliver/state"
	"github.com/larchpoint/plimsoll/internal/deliver/stripe/account"
	"github.com/larchpoint/plimsoll/internal/deliver/stripe/mapping"
	"github.com/larchpoint/plimsoll/internal/deliver/stripe/outbox"
	"github.com/larchpoint/plimsoll/internal/deliver/webhook"
)

// The codes of refused rows and the kinds of findings. docs/reference/stripe.md gives each remedy.
const (
	noCustomer     = "no_customer"
	noMeter        = "no_meter"
	noSubscription = "no_subscription"
	noPermission   = "no_permission"
	stateLost      = "state_lost"
	difference     = "difference"
	unproven       = "unproven"
	rowChanged     = state.RowChanged
	rowGone        = state.RowGone
	tooLate        = "too_late"
	heldCredit     = "credit"
	pastLimit      = "past_limit"
	rejected       = "rejected"
	unconfirmed    = "unconfirmed"
	errorReport    = "error_report"
	mismatch       = "mismatch"
	invoiceDiffers = "invoice_differs"
	trialWindow    = "trial_window"
	earlierTrial   = "earlier_trial"
	notSent        = "not_sent"
	skipped        = "skipped"
	badMapping     = "bad_mapping"
)

var keyForm = regexp.MustCompile(`^(sk|rk)[a-z]*_[\w-]+$`)

// Config says where to deliver.
type Config struct {
	Address     string // of the API, from ParseURL
	MappingFile string
	Witness     Witness
	Transport   http.RoundTripper // nil for the network
}

// ParseURL returns the API's address for `stripe:`, or for `stripe:URL`, which names a stand-in or a proxy.
func ParseURL(to string) (string, error) {
	_, address, _ := strings.Cut(to, ":")
	if address == "" {
		return "https://api.stripe.com", nil
	}
	parsed, err := url.Parse(address)
	if err != nil || parsed.Scheme != "http" && parsed.Scheme != "https" || parsed.User != nil || parsed.RawQuery != "" || strings.Trim(parsed.Path, "/") != "" {
		return "", errors.New("give stripe: alone, or with a stand-in's address, as in stripe:http://127.0.0.1:12111")
	}
	if _, err := webhook.ParseURL(address); err != nil { // the key needs the protection that a webhook's bills get
		return "", err
	}
	return parsed.Scheme + "://" + parsed.Host, nil
}

// Receiver is the deliver.Receiver for one Stripe account.
type Receiver struct {
	options deliver.Options
	mapping *mapping.File
	account *account.Account
	outbox  *outbox.Outbox
	sent    prometheus.Counter
	started time.Time

	witness      Witness
	accountNames []string     // under which the witness keeps this account's marks
	watched      time.Time    // when the witness last agreed with the state
	signOnce     func() error // signs the state for the present batch
	stopped      atomic.Bool  // these two follow the outbox.Standing
	lostBefore   atomic.Int64

	hasSent      bool           // the state had sent events before this run
	doubted      bool           // it is new, has a new prefix, or may have gone back with the billing database
	probed       bool           // Stripe has been asked for the first events of this run
	searched     bool           // likewise among the customers who are not in the mapping
	probedEvents []outbox.Event // those that have yet to be asked for again
	probedAt     time.Time

	applied       bool                     // the outbox and the account have been told of the present mapping
	refusedEdit   error                    // why the present mapping's entries cannot be used, or nil
	meters        map[string]account.Meter // the account's, by event name
	settledTotals []string                 // the ids of every total that has been settled or counted
	metersRead    time.Time
	calendar      calendar

	lastSent    atomic.Int64 // when Stripe last accepted an event, in seconds since 1970
	reportsRead time.Time
	keyChecked  time.Time
	forgotAt    time.Time // the end of the window at whose marker old records were last deleted
}

// Open reads the mapping and prepares the state. It does not connect to Stripe.
func Open(ctx context.Context, config Config, options deliver.Options) (*Receiver, error) {
	file, err := mapping.Open(config.MappingFile)
	if err != nil {
		return nil, err
	}
	if options.DryRun == nil && !keyForm.MatchString(options.Secret) {
		return nil, errors.New("give one secret or restricted key of Stripe's, which begins with sk_ or rk_, in --secret-file or PLIMSOLL_SECRET")
	}
	r := &Receiver{options: options, mapping: file, account: account.New(config.Address, options.Secret, config.Transport)}
	r.witness, r.started = config.Witness, time.Now()
	r.calendar.account, r.calendar.byCustomer = r.account, map[string]reading{}
	r.sent = promauto.With(options.Metrics).NewCounter(prometheus.CounterOpts{
		Name: "plimsoll_deliver_stripe_events_total", Help: "Meter events that Stripe has accepted.",
	})
	if r.outbox, err = outbox.Open(ctx, options.State); err != nil {
		return nil, err
	}
	if options.DryRun != nil {
		return r, nil
	}
	return r, r.outbox.Update(ctx, func(tx *outbox.Tx) error { return errors.Join(r.checkMode(tx), r.planProbe(tx)) })
}

// checkMode refuses a state that was tried in a sandbox, whose rows a live account would never get.
func (r *Receiver) checkMode(tx *outbox.Tx) error {
	sandbox, err := tx.PinSandbox(r.account.IsSandbox())
	if err == nil && sandbox != r.account.IsSandbox() {
		return errors.New("this --state was used with another kind of key: a sandbox and a live account each need their own")
	}
	return err
}

// SendRows converts the rows into saved events, and then sends each event that is due. It takes up an edit
// only before it converts, since the Courier would take a row that was undone afterwards for delivered.
func (r *Receiver) SendRows(ctx context.Context, rows []bills.Row) ([]deliver.Refusal, error) {
	if err := r.refreshMapping(ctx); err != nil {
		return nil, err
	}
	if err := r.watch(ctx); err != nil {
		return nil, err
	}
	if len(rows) > 0 {
		if err := r.refreshMeters(ctx); err != nil {
			return nil, err
		}
	}
	refusals, err := r.convert(ctx, rows)
	if err != nil || r.options.DryRun != nil {
		return refusals, err
	}
	return refusals, r.sendDue(ctx)
}

// Commit sends nothing, because Stripe has no markers. Once a day it deletes old records.
func (r *Receiver) Commit(ctx context.Context, markers []deliver.Marker, _ string) error {
	if len(markers) == 0 {
		return nil
	}
	if err := r.outbox.Update(ctx, func(tx *outbox.Tx) error { return r.listGone(tx, markers) }); err != nil {
		return err
	}
	lastWindow := markers[len(markers)-1].End.Std()
	if lastWindow.Sub(r.forgotAt) < day {
		return nil
	}
	r.forgotAt = lastWindow
	return r.outbox.Update(ctx, func(tx *outbox.Tx) error {
		return errors.Join(tx.Forget(lastWindow), tx.UnlistBefore(trialWindow, event.TimeOf(lastWindow.Add(-trialWindowLife))))
	})
}

// Tend takes up a changed mapping, considers held events again, and checks what was sent.
func (r *Receiver) Tend(ctx context.Context) error {
	if r.options.DryRun != nil {
		return nil
	}
	for _, step := range []func(context.Context) error{r.refreshMapping, r.watch, r.probeAgain, r.sendDue, r.compareTotals, r.readReports, r.checkSent, r.checkKey} {
		if err := step(ctx); err != nil {
			return err
		}
	}
	return nil
}

// Close has nothing to release: the state belongs to the caller.
func (r *Receiver) Close() error { return nil }

// refreshMeters lists the account's meters, unless that was done in the last minute.
func (r *Receiver) refreshMeters(ctx context.Context) error {
	if r.options.DryRun != nil || time.Since(r.metersRead.Round(0)).Abs() < time.Minute { // a step of the clock ends the minute
		return nil
	}
	meters, names, err := r.account.Meters(ctx)
	if err != nil {
		return err
	}
	r.meters, r.accountNames, r.metersRead = meters, names, time.Now()
	return nil
}

// meterProblem says why Stripe would not add up events with this name, or returns "".
func (r *Receiver) meterProblem(eventName string) string {
	switch meter, exists := r.meters[eventName]; {
	case r.options.DryRun != nil:
		return ""
	case !exists:
		return fmt.Sprintf("Stripe has no active meter with the event name %q", eventName)
	case !meter.Sums:
		return fmt.Sprintf("Stripe's meter %q does not sum raw events", eventName)
	}
	return ""
}
