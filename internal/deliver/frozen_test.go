package deliver_test

import (
	"bytes"
	"compress/gzip"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"math/big"
	"net/url"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchpoint/plimsoll/internal/deliver"
	"github.com/larchpoint/plimsoll/internal/deliver/envelope"
	"github.com/larchpoint/plimsoll/internal/deliver/service"
	"github.com/larchpoint/plimsoll/internal/deliver/state"
	"github.com/larchpoint/plimsoll/internal/deliver/stripe"
	"github.com/larchpoint/plimsoll/internal/deliver/stripe/witness"
	"github.com/larchpoint/plimsoll/internal/testing/stripefake"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// frozen is the folder of what one release wrote.
type frozen string

const (
	release4 frozen = "testdata/release-0.4.0/"
	release5 frozen = "testdata/release-0.5.0/"
	release6 frozen = "testdata/release-0.6.0/"
)

func eachRelease(t *testing.T, test func(*testing.T, frozen)) {
	for _, release := range []frozen{release4, release5, release6} {
		t.Run(filepath.Base(string(release)), func(t *testing.T) { test(t, release) })
	}
}

func (f frozen) read(name string) []byte { return testkit.Must(os.ReadFile(string(f) + name)) }

var quiet = slog.New(slog.DiscardHandler)

// thaw returns the path of a copy of a frozen SQLite file.
func (f frozen) thaw(t *testing.T, name string) string {
	packed := testkit.Must(gzip.NewReader(bytes.NewReader(f.read(name + ".gz"))))
	path := filepath.Join(t.TempDir(), name)
	testkit.Check(t, os.WriteFile(path, testkit.Must(io.ReadAll(packed)), 0o600))
	return path
}

func decodeLines[T any](text []byte) (all []T) {
	for line := range bytes.Lines(text) {
		var item T
		testkit.OK(json.Unmarshal(line, &item))
		all = append(all, item)
	}
	return all
}

func openState(t *testing.T, path, receiver string) *state.Store {
	store := testkit.Must(state.Open(t.Context(), path, receiver))
	t.Cleanup(func() { testkit.Check(t, store.Close()) })
	return store
}

func (f frozen) bills(t *testing.T) *service.Database {
	source := service.NewDatabase(f.thaw(t, "bills.db"))
	source.Adjustments = true
	t.Cleanup(func() { testkit.Check(t, source.Close()) })
	return source
}

func (f frozen) deliver(t *testing.T, store *state.Store, receiver deliver.Receiver) {
	courier := &deliver.Courier{Source: f.bills(t), Receiver: receiver, State: store}
	testkit.Check(t, service.New(courier, quiet, nil).RunOnce(t.Context()))
}

// entry is a line of `deliver list --json`.
type entry struct {
	ID, Tenant, Code, Detail string
	Row                      json.RawMessage
}

func list(t *testing.T, store *state.Store) (entries []entry) {
	for _, row := range testkit.Must(store.RefusedAfter(t.Context(), 0, 1000)) {
		entries = append(entries, entry{row.ID, row.Tenant, row.Code, row.Detail, row.Content})
	}
	for _, f := range testkit.Must(store.Findings(t.Context())) {
		entries = append(entries, entry{f.Key, f.Tenant, f.Kind, f.Detail, json.RawMessage("null")})
	}
	return entries
}

var frozenReceivers = map[string]string{"webhook": "a webhook", "kafka": "Kafka", "stripe": "Stripe"}

func TestReleasedStatesOpenWhole(t *testing.T) {
	eachRelease(t, func(t *testing.T, release frozen) {
		for kind, name := range frozenReceivers {
			path, want := release.thaw(t, kind+".db"), decodeLines[entry](release.read(kind+".listed.jsonl"))
			inspected := testkit.Must(state.Inspect(t.Context(), path))
			before := list(t, inspected)
			testkit.Check(t, inspected.Close())
			if after := list(t, openState(t, path, name)); len(want) == 0 && (release != release6 || kind != "kafka") || !reflect.DeepEqual(before, want) || !reflect.DeepEqual(after, want) {
				t.Errorf("%s lists %s, and once it is in use %s; want %s", kind, before, after, want)
			}
		}
	})
}

// cloudEvent has what a receiver knows an event by.
type cloudEvent struct{ Source, ID, Subject string }

type markerEvent struct {
	Type string
	Data struct {
		End             string `json:"window_end"`
		CompleteThrough string `json:"complete_through"`
		Passed          []any
	}
}

// frozenTopic is a receiver that has the frozen place.
type frozenTopic struct {
	deliver.Receiver
	release frozen
}

func (f frozenTopic) Resume(context.Context) (string, error) {
	return string(f.release.read("kafka.place.json")), nil
}

func TestReleasedEventsKeepTheirIdsAndTheirStatesSendTheRest(t *testing.T) {
	eachRelease(t, func(t *testing.T, release frozen) {
		var out bytes.Buffer
		printer := envelope.NewPrinter(&out)
		release.deliver(t, openState(t, t.TempDir(), "test"), printer)
		all := decodeLines[cloudEvent](out.Bytes())
		for kind, receiver := range map[string]deliver.Receiver{"webhook": printer, "kafka": frozenTopic{printer, release}} {
			out.Reset()
			release.deliver(t, openState(t, release.thaw(t, kind+".db"), frozenReceivers[kind]), receiver)
			for _, e := range decodeLines[markerEvent](out.Bytes()) { // a kept marker too
				if e.Type == envelope.WindowClosed && (e.Data.CompleteThrough != e.Data.End && release != release6 || e.Data.Passed == nil) {
					t.Errorf("%s has the marker %+v", kind, e.Data)
				}
			}
			got := append(decodeLines[cloudEvent](release.read(kind+".sent.jsonl")), decodeLines[cloudEvent](out.Bytes())...)
			got = slices.DeleteFunc(got, func(e cloudEvent) bool { return strings.HasSuffix(e.ID, "-incomplete") })
			byID := func(a, b cloudEvent) int { return strings.Compare(a.ID, b.ID) }
			slices.SortFunc(got, byID)
			if slices.SortFunc(all, byID); !slices.Equal(slices.Compact(got), all) { // what was in flight at the stop comes again
				t.Errorf("%s has %v, and a new delivery sends %v", kind, got, all)
			}
		}
	})
}

func TestReleasedMeterEventsKeepTheirIdentifiers(t *testing.T) {
	eachRelease(t, func(t *testing.T, release frozen) {
		var out bytes.Buffer
		options := deliver.Options{State: openState(t, t.TempDir(), "Stripe"), DryRun: &out, Log: quiet}
		release.deliver(t, options.State, testkit.Must(stripe.Open(t.Context(), stripe.Config{MappingFile: string(release) + "stripe.yaml"}, options)))
		for _, sent := range decodeLines[struct{ Form url.Values }](release.read("stripe.sent.jsonl")) {
			if !strings.Contains(out.String(), `"`+sent.Form.Get("identifier")+`"`) {
				t.Errorf("%v is not among %s", sent.Form, &out)
			}
		}
	})
}

// frozenAccount is a Stripe account that has what a release sent, and a delivery to it.
type frozenAccount struct {
	*stripefake.Fake
	t       *testing.T
	release frozen
	config  stripe.Config
	options deliver.Options
}

// account waits until shortly after the release stopped. The customers' periods were renewed while it ran.
func (f frozen) account(t *testing.T, renewal time.Time) *frozenAccount {
	time.Sleep(time.Until(renewal.Add(time.Minute)))
	a := &frozenAccount{Fake: stripefake.New("gpu_seconds", "ktok", "images"), t: t, release: f}
	for _, name := range []string{"t", "big", "new", "wait", "half", "lost", "owed"} {
		a.AddCustomer(stripefake.Customer{ID: "cus_" + name, Began: renewal.UTC().AddDate(0, -1, 0)})
	}
	testkit.Check(t, a.Replay(f.read("stripe.sent.jsonl")))
	a.config = stripe.Config{Address: "http://127.0.0.1:12111", MappingFile: filepath.Join(t.TempDir(), "stripe.yaml"), Transport: a.Fake}
	a.config.Witness = witness.Witness{DSN: f.thaw(t, "bills.db")}
	if f != release4 {
		testkit.Check(t, os.Rename(f.thaw(t, "bills.db.deliveries"), a.config.Witness.(witness.Witness).DSN+".deliveries"))
	}
	a.options = deliver.Options{State: openState(t, f.thaw(t, "stripe.db"), "Stripe"), Secret: stripefake.Key, Log: quiet}
	return a
}

// mapping returns the release's mapping, with the customer that it lacked.
func (f frozen) mapping() string {
	return strings.Replace(string(f.read("stripe.yaml")), "{", "{new: cus_new, ", 1)
}

func (a *frozenAccount) open(mapping string) deliver.Receiver {
	testkit.Check(a.t, os.WriteFile(a.config.MappingFile, []byte(mapping), 0o600))
	return testkit.Must(stripe.Open(a.t.Context(), a.config, a.options))
}

func (a *frozenAccount) deliver(mapping string) {
	receiver := a.open(mapping)
	for range 2 { // a credit follows the usage that covers it
		a.release.deliver(a.t, a.options.State, receiver)
		time.Sleep(time.Minute)
	}
}

func (a *frozenAccount) gpuSeconds() *big.Rat {
	gpu := new(big.Int)
	for _, row := range testkit.Must(a.release.bills(a.t).Wait(a.t.Context(), "", 0, 0)).Rows {
		if used := row.SizesUS["gpu"]; used != nil {
			gpu.Add(gpu, used)
		}
	}
	return big.NewRat(gpu.Int64(), 1e6)
}

// expect checks the invoices, by customer and event name, and the codes of all that is listed.
func (a *frozenAccount) expect(invoiced map[[2]string]*big.Rat, codes ...string) []entry {
	a.t.Helper()
	for lane, want := range invoiced {
		if got := a.Invoiced(lane[0], lane[1]); got.Cmp(want) != 0 {
			a.t.Errorf("%v is invoiced %v, want %v", lane, got, want)
		}
	}
	left := list(a.t, a.options.State)
	if !slices.EqualFunc(left, codes, func(e entry, code string) bool { return e.Code == code }) {
		a.t.Fatalf("want %v, and %s is listed", codes, left)
	}
	return left
}

func units(n int64) *big.Rat { return big.NewRat(n, 1) }

var renewal4, renewal5, renewal6 = time.Unix(1799483296, 0), time.Unix(1799547320, 0), time.Unix(1799599904, 0)

func TestAStripeStateOfRelease4GoesOnToExactInvoices(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := release4.account(t, renewal4)
		mapping := release4.mapping() + "unbilled: [{amount: values.images}]\n"
		a.deliver(mapping)
		held := a.expect(map[[2]string]*big.Rat{{"cus_t", "ktok"}: units(4)}, "no_meter")[0] // nothing says by which unit it was made
		a.deliver(mapping + "send_as_listed: " + held.ID)
		a.expect(map[[2]string]*big.Rat{
			{"cus_t", "gpu_seconds"}: a.gpuSeconds(), {"cus_big", "ktok"}: units(6), {"cus_new", "ktok"}: units(7),
			{"cus_t", "ktok"}: big.NewRat(1600+2000+3100+300, 1000),
		})
	})
}

func TestAStripeStateOfRelease5GoesOnToExactInvoices(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := release5.account(t, renewal5)
		a.deliver(release5.mapping())
		a.expect(map[[2]string]*big.Rat{
			{"cus_owed", "gpu_seconds"}: a.gpuSeconds(), {"cus_big", "ktok"}: units(6), {"cus_new", "ktok"}: units(7), {"cus_wait", "ktok"}: units(7),
			{"cus_half", "ktok"}: units(2), {"cus_lost", "ktok"}: units(3), {"cus_t", "ktok"}: units(7), {"cus_t", "images"}: units(3),
		})
	})
}

func TestAStripeStateOfRelease6GoesOnToExactInvoices(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := release6.account(t, renewal6)
		a.deliver(release6.mapping())
		a.expect(map[[2]string]*big.Rat{
			{"cus_big", "ktok"}: units(6), {"cus_new", "ktok"}: units(7), {"cus_wait", "ktok"}: units(7), {"cus_t", "ktok"}: units(7), {"cus_t", "images"}: units(3),
		})
	})
}

func TestTheRecordOfRelease6StopsANewStripeState(t *testing.T) {
	release6.wantNewStateStopped(t, renewal6)
}

func TestTheRecordOfRelease5StopsANewStripeState(t *testing.T) {
	release5.wantNewStateStopped(t, renewal5)
}

func (f frozen) wantNewStateStopped(t *testing.T, renewal time.Time) {
	synctest.Test(t, func(t *testing.T) {
		a := f.account(t, renewal)
		a.options.State = openState(t, t.TempDir(), "Stripe")
		if _, err := a.open(f.mapping()).SendRows(t.Context(), nil); !strings.Contains(fmt.Sprint(err), "state_lost: another --state") {
			t.Errorf("a new state gives %v", err)
		}
	})
}

func TestWhatRelease5LeftWaitingIsHeldIfItsEntryChangesWithTheUpgrade(t *testing.T) {
	for _, edit := range [][2]string{
		{"unit: 1000,", "unit: 1,"}, {"name: ktok", "name: mtok"}, {"unit: 1000,", "unit: 1000, dimensions: [model],"},
		{"meters:", "unbilled: [{amount: values.tokens}]\nmeters:"},
	} {
		synctest.Test(t, func(t *testing.T) {
			a := release5.account(t, renewal5)
			a.AddMeter(stripefake.Meter{EventName: "mtok", Formula: "sum", CustomerKey: "who", ValueKey: "count"})
			a.deliver(strings.Replace(release5.mapping(), edit[0], edit[1], 1))
			if held := a.expect(nil, "no_meter", "no_meter"); held[0].Tenant != "wait" || held[1].Tenant != "wait" {
				t.Errorf("%s is held", held)
			}
		})
	}
}

func TestARowThatRelease5HeldIsNotLostIfAnotherAmountTakesThePlaceOfItsOwn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := release5.account(t, renewal5)
		a.deliver(strings.Replace(release5.mapping(), "values.images", "values.tokens", 1) + "unbilled: [{amount: values.images}]")
		if held := a.expect(nil, "no_meter")[0]; !strings.Contains(held.Detail, "held values.images, which is now free") {
			t.Errorf("%s is held", held)
		}
	})
}

func TestWhatRelease5SentIsFixedAfterTheUpgrade(t *testing.T) {
	for _, edit := range [][2]string{{"unit: 1000,", "unit: 1,"}, {"values.images, unit: 1", "memory_mib_us, unit: 1s"}} {
		synctest.Test(t, func(t *testing.T) {
			a := release5.account(t, renewal5)
			a.Inject = func(string) stripefake.Fault { return stripefake.Reject }
			testkit.Must(a.open(release5.mapping()).SendRows(t.Context(), nil))
			_, err := a.open(strings.Replace(release5.mapping(), edit[0], edit[1], 1)).SendRows(t.Context(), nil)
			if !strings.Contains(fmt.Sprint(err), "`from: 2027-01-10T02:15:") {
				t.Errorf("%q gives %v", edit, err)
			}
		})
	}
}
