package deliver_test

import (
	"bytes"
	"compress/gzip"
	"context"
	"encoding/json"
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

const frozen = "testdata/release-0.4.0/"

var quiet = slog.New(slog.DiscardHandler)

// thaw returns the path of a copy of a frozen SQLite file.
func thaw(t *testing.T, name string) string {
	packed := testkit.Must(gzip.NewReader(bytes.NewReader(testkit.Must(os.ReadFile(frozen + name + ".gz")))))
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

func frozenLines[T any](name string) []T {
	return decodeLines[T](testkit.Must(os.ReadFile(frozen + name)))
}

func openState(t *testing.T, path, receiver string) *state.Store {
	store := testkit.Must(state.Open(t.Context(), path, receiver))
	t.Cleanup(func() { testkit.Check(t, store.Close()) })
	return store
}

func frozenBills(t *testing.T) *service.Database {
	source := service.NewDatabase(thaw(t, "bills.db"))
	t.Cleanup(func() { testkit.Check(t, source.Close()) })
	return source
}

func deliverFrozenBills(t *testing.T, store *state.Store, receiver deliver.Receiver) {
	courier := &deliver.Courier{Source: frozenBills(t), Receiver: receiver, State: store}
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
	for kind, name := range frozenReceivers {
		path, want := thaw(t, kind+".db"), frozenLines[entry](kind+".listed.jsonl")
		inspected := testkit.Must(state.Inspect(t.Context(), path))
		before := list(t, inspected)
		testkit.Check(t, inspected.Close())
		if after := list(t, openState(t, path, name)); len(want) == 0 || !reflect.DeepEqual(before, want) || !reflect.DeepEqual(after, want) {
			t.Errorf("%s lists %s, and once it is in use %s; want %s", kind, before, after, want)
		}
	}
}

// cloudEvent has what a receiver knows an event by.
type cloudEvent struct{ Source, ID, Subject string }

// frozenTopic is a receiver that has the frozen place.
type frozenTopic struct{ deliver.Receiver }

func (frozenTopic) Resume(context.Context) (string, error) {
	place, err := os.ReadFile(frozen + "kafka.place.json")
	return string(place), err
}

func TestReleasedEventsKeepTheirIdsAndTheirStatesSendTheRest(t *testing.T) {
	var out bytes.Buffer
	printer := envelope.NewPrinter(&out)
	deliverFrozenBills(t, openState(t, t.TempDir(), "test"), printer)
	all := decodeLines[cloudEvent](out.Bytes())
	for kind, receiver := range map[string]deliver.Receiver{"webhook": printer, "kafka": frozenTopic{printer}} {
		out.Reset()
		deliverFrozenBills(t, openState(t, thaw(t, kind+".db"), frozenReceivers[kind]), receiver)
		got := append(frozenLines[cloudEvent](kind+".sent.jsonl"), decodeLines[cloudEvent](out.Bytes())...)
		got = slices.DeleteFunc(got, func(e cloudEvent) bool { return strings.HasSuffix(e.ID, "-incomplete") })
		byID := func(a, b cloudEvent) int { return strings.Compare(a.ID, b.ID) }
		slices.SortFunc(got, byID)
		if slices.SortFunc(all, byID); !slices.Equal(slices.Compact(got), all) { // what was in flight at the stop comes again
			t.Errorf("%s has %v, and a new delivery sends %v", kind, got, all)
		}
	}
}

func TestReleasedMeterEventsKeepTheirIdentifiers(t *testing.T) {
	var out bytes.Buffer
	options := deliver.Options{State: openState(t, t.TempDir(), "Stripe"), DryRun: &out, Log: quiet}
	deliverFrozenBills(t, options.State, testkit.Must(stripe.Open(t.Context(), stripe.Config{MappingFile: frozen + "stripe.yaml"}, options)))
	for _, sent := range frozenLines[struct{ Form url.Values }]("stripe.sent.jsonl") {
		if !strings.Contains(out.String(), `"`+sent.Form.Get("identifier")+`"`) {
			t.Errorf("%v is not among %s", sent.Form, &out)
		}
	}
}

func TestAReleasedStripeStateGoesOnToExactInvoices(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		renewal := time.Unix(1799483296, 0)
		time.Sleep(time.Until(renewal.Add(time.Minute)))
		fake := stripefake.New("gpu_seconds", "ktok")
		for _, id := range []string{"cus_t", "cus_big", "cus_new"} {
			fake.AddCustomer(stripefake.Customer{ID: id, Began: renewal.UTC().AddDate(0, -1, 0)})
		}
		testkit.Check(t, fake.Replay(testkit.Must(os.ReadFile(frozen+"stripe.sent.jsonl"))))
		config := stripe.Config{Address: "http://127.0.0.1", MappingFile: filepath.Join(t.TempDir(), "stripe.yaml"), Transport: fake}
		config.Witness = witness.Witness{DSN: thaw(t, "bills.db")}
		mapping := strings.Replace(string(testkit.Must(os.ReadFile(frozen+"stripe.yaml"))), "{", "{new: cus_new, ", 1)
		testkit.Check(t, os.WriteFile(config.MappingFile, []byte(mapping+"unbilled: [{amount: values.images}]"), 0o600))
		options := deliver.Options{State: openState(t, thaw(t, "stripe.db"), "Stripe"), Secret: stripefake.Key, Log: quiet}
		receiver := testkit.Must(stripe.Open(t.Context(), config, options))
		defer receiver.Close()
		for range 2 { // the credit follows the usage that covers it
			deliverFrozenBills(t, options.State, receiver)
			time.Sleep(time.Minute)
		}
		gpu := new(big.Int)
		for _, row := range testkit.Must(frozenBills(t).Wait(t.Context(), "", 0, 0)).Rows {
			if used := row.SizesUS["gpu"]; used != nil {
				gpu.Add(gpu, used)
			}
		}
		for lane, want := range map[[2]string]*big.Rat{
			{"cus_t", "gpu_seconds"}: big.NewRat(gpu.Int64(), 1e6), {"cus_big", "ktok"}: big.NewRat(6, 1), {"cus_new", "ktok"}: big.NewRat(7, 1),
			{"cus_t", "ktok"}: big.NewRat(1600+2000+3100+300, 1000),
		} {
			if got := fake.Invoiced(lane[0], lane[1]); got.Cmp(want) != 0 {
				t.Errorf("%v is invoiced %v, want %v", lane, got, want)
			}
		}
		if left := list(t, options.State); len(left) > 0 {
			t.Errorf("%s is listed", left)
		}
	})
}
