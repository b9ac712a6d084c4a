package stripe

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/big"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchpoint/plimsoll/bills"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/deliver"
	"github.com/larchpoint/plimsoll/internal/deliver/state"
	"github.com/larchpoint/plimsoll/internal/deliver/stripe/witness"
	"github.com/larchpoint/plimsoll/internal/testing/stripefake"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

const (
	hourUS       = 3_600_000_000
	usualMapping = `meters:
  - {event_name: h100_hours, amount: sizes_us.gpu, where: {type: h100}, unit: 1h}
  - {event_name: a100_hours, amount: sizes_us.gpu, where: {type: a100}, unit: 1h, decimals: 0}
  - {event_name: tokens, amount: values.tokens, unit: 1, dimensions: [type]}
customers:
  acme: cus_acme
`
)

// life is the context of one run of the process. The run is killed at a chosen step: a step is a
// look at the context, which precedes each transaction, or the start or end of a call to Stripe.
type life struct {
	context.Context
	kill      context.CancelFunc
	stepsLeft atomic.Int64 // the run is killed when this falls to 0
	fake      *stripefake.Fake
}

func (l *life) Err() error {
	if l.stepsLeft.Add(-1) == 0 {
		l.kill()
	}
	return l.Context.Err()
}

func (l *life) RoundTrip(request *http.Request) (*http.Response, error) {
	if err := l.Err(); err != nil {
		return nil, err
	}
	response, err := l.fake.RoundTrip(request)
	if err := l.Err(); err != nil {
		return nil, err
	}
	return response, err
}

// memoryWitness is the witness of one account.
type memoryWitness struct{ mark witness.Mark }

func (w *memoryWitness) Latest(ctx context.Context, _ []string) (witness.Mark, error) {
	return w.mark, ctx.Err()
}

func (w *memoryWitness) Record(ctx context.Context, _ []string, mark witness.Mark) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	w.mark = mark
	return ctx.Err()
}

// rig is a delivery to a fake Stripe, on a simulated clock that starts on 1 January 2000.
type rig struct {
	t    *testing.T
	fake *stripefake.Fake
	dir  string
	key  string
	rows []bills.Row

	setbacks []bills.Setback

	witness memoryWitness
	bills   string // if set, the billing database that takes the place of witness

	life     *life
	receiver *Receiver
	courier  *deliver.Courier
}

// simulate gives story a running delivery. The customer cus_acme is invoiced on the 10th of each month.
func simulate(t *testing.T, story func(*rig)) {
	synctest.Test(t, func(t *testing.T) {
		r := &rig{t: t, fake: stripefake.New("h100_hours", "a100_hours", "tokens"), dir: t.TempDir(), key: stripefake.Key}
		r.fake.Latency, r.fake.Lag = 50*time.Millisecond, 30*time.Second
		r.fake.AddCustomer(stripefake.Customer{ID: "cus_acme", Began: time.Now().AddDate(-1, 0, 9)})
		r.writeMapping(usualMapping)
		r.start()
		defer r.stop()
		story(r)
	})
}

func (r *rig) writeMapping(text string) {
	path := filepath.Join(r.dir, "stripe.yaml")
	testkit.Check(r.t, os.WriteFile(path, []byte(text), 0o600))
	testkit.Check(r.t, os.Chtimes(path, time.Now(), time.Now()))
}

func (r *rig) statePath() string { return filepath.Join(r.dir, "state.db") }

// replaceState leaves a state file with the content, and none of SQLite's other files.
func (r *rig) replaceState(content []byte) {
	for _, path := range testkit.Must(filepath.Glob(r.statePath() + "*")) {
		testkit.Check(r.t, os.Remove(path))
	}
	testkit.Check(r.t, os.WriteFile(r.statePath(), content, 0o600))
}

func (r *rig) tryStart() (err error) {
	store := testkit.Must(state.Open(context.Background(), r.statePath(), "Stripe"))
	testkit.Must(store.DB().Exec("PRAGMA synchronous = off"))
	r.life = &life{fake: r.fake}
	r.life.Context, r.life.kill = context.WithCancel(context.Background())
	config := Config{Address: "http://127.0.0.1", MappingFile: filepath.Join(r.dir, "stripe.yaml"), Transport: r.life, Witness: &r.witness}
	if r.bills != "" {
		config.Witness = witness.Witness{DSN: r.bills}
	}
	r.receiver, err = Open(r.life, config, deliver.Options{State: store, Secret: r.key, Log: slog.New(slog.DiscardHandler)})
	r.courier = &deliver.Courier{Source: r, Receiver: r.receiver, State: store, StartedAt: event.TimeOf(time.Now())}
	return err
}

func (r *rig) start() { testkit.Check(r.t, r.tryStart()) }

func (r *rig) stop() {
	r.life.kill()
	synctest.Wait()
	testkit.Check(r.t, r.courier.State.Close())
}

func (r *rig) killed() bool { return r.life.Context.Err() != nil }

// Wait makes the rig the delivery's source. A cursor counts rows.
func (r *rig) Wait(_ context.Context, cursor bills.Cursor, limit int, _ time.Duration) (*bills.Page, error) {
	from, _ := strconv.Atoi(string(cursor))
	to := min(from+limit, len(r.rows))
	page := &bills.Page{Rows: r.rows[from:to], Cursor: bills.Cursor(strconv.Itoa(to)), More: to < len(r.rows), Setbacks: r.setbacks}
	if to > from && !page.More {
		page.Windows = []bills.Window{{Start: r.rows[to-1].Start, End: r.rows[to-1].End}}
	}
	return page, nil
}

func gpus(kind string, microseconds int64) bills.Line {
	return bills.Line{Dimensions: map[string]string{"type": kind}, Amounts: bills.Amounts{
		RunningUS: big.NewInt(1), VCPUMilliUS: new(big.Int), MemoryMiBUS: new(big.Int), SizesUS: map[string]*big.Int{"gpu": big.NewInt(microseconds)},
	}}
}

func tokens(kind string, count int64) bills.Line {
	line := gpus(kind, 0)
	line.Values = map[string]*big.Int{"tokens": big.NewInt(count)}
	return line
}

func rowEnding(end time.Time, tenant string, lines ...bills.Line) bills.Row {
	end = end.Truncate(time.Second)
	return bills.Row{
		ID: fmt.Sprint(end.Unix(), "-", tenant), Start: event.TimeOf(end.Add(-time.Second)), End: event.TimeOf(end),
		Tenant: tenant, Parts: 1, Amounts: lines[0].Amounts, Lines: lines,
	}
}

// bill closes a window of one second, with one row.
func (r *rig) bill(tenant string, lines ...bills.Line) {
	time.Sleep(time.Second)
	r.rows = append(r.rows, rowEnding(time.Now(), tenant, lines...))
}

// adjust closes a window of one second, whose row has one line of its own, and adds another to an earlier window.
func (r *rig) adjust(tenant string, own bills.Line, earlier event.Time, added bills.Line) {
	sum := own
	sum.RunningUS = new(big.Int).Add(own.RunningUS, added.RunningUS)
	sum.Values = map[string]*big.Int{"tokens": new(big.Int).Add(own.Values["tokens"], added.Values["tokens"])}
	r.bill(tenant, sum)
	r.rows[len(r.rows)-1].Adjustments = []bills.Adjustment{{For: earlier, Lines: []bills.Line{added}}}
}

// round does what the service does in a minute, and stops at the first error.
func (r *rig) round() error {
	for r.courier.Reoffer(); r.courier.Reoffering(); {
		_, err := r.courier.Step(r.life)
		if err := errors.Join(err, r.receiver.Tend(r.life)); err != nil {
			return err
		}
	}
	return nil
}

// settle makes three rounds, a minute apart, which must succeed.
func (r *rig) settle() {
	r.t.Helper()
	for range 3 {
		testkit.Check(r.t, r.round())
		time.Sleep(time.Minute)
	}
}

// listed returns what `deliver list` would print, with a refused row's code as its kind.
func (r *rig) listed() []state.Finding {
	all := testkit.Must(r.courier.State.Findings(context.Background()))
	for _, row := range testkit.Must(r.courier.State.RefusedAfter(context.Background(), 0, 1000)) {
		all = append(all, state.Finding{Kind: row.Code, Key: row.ID, Tenant: row.Tenant, Detail: row.Detail})
	}
	return all
}

// expect settles, and then checks cus_acme's invoices for a meter, and the kinds of all that is listed.
func (r *rig) expect(eventName, invoiced string, kinds ...string) []state.Finding {
	r.t.Helper()
	r.settle()
	listed := r.listed()
	want, _ := new(big.Rat).SetString(invoiced)
	got := r.fake.Invoiced("cus_acme", eventName)
	if got.Cmp(want) != 0 || !slices.EqualFunc(listed, kinds, func(f state.Finding, kind string) bool { return f.Kind == kind }) {
		r.t.Fatalf("want %s of %s and %v, got %s and %+v", invoiced, eventName, kinds, got.FloatString(6), listed)
	}
	return listed
}

func (r *rig) mentions(text any, part string) {
	r.t.Helper()
	if !strings.Contains(fmt.Sprint(text), part) {
		r.t.Errorf("%q is missing from: %v", part, text)
	}
}
