// Package frozentest opens the files that a whole fleet of each release since 0.3.0 left, and compares what this
// release makes of them with what that release printed. Each make.sh in testdata tells its fleet's story.
package frozentest

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/producer"
	"github.com/larchpoint/plimsoll/internal/biller/billing/billingtest"
	"github.com/larchpoint/plimsoll/internal/cli"
	"github.com/larchpoint/plimsoll/internal/store"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
	"github.com/larchpoint/plimsoll/internal/sys/link"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

const frozenAddr = "127.0.0.1:14930" // only the replica's name: it listens on a port of the test's own

// fleet is the files of one release.
type fleet struct {
	release, cell string
	// apart is a journal that is only read, since it needs another cell or other settings.
	apart string
}

var (
	third, fourth, fifth = fleet{"v0.3.0", "third", "borrowed"}, fleet{"v0.4.0", "fourth", "spot"}, fleet{"v0.5.0", "fifth", "spot"}
	sixth                = fleet{"v0.6.0", "sixth", "spot"}

	hosts = []string{"plain", "local", "granted", "tracked", "replaced"}
)

func eachFleet(t *testing.T, test func(fleet, *testing.T)) {
	for _, f := range []fleet{third, fourth, fifth, sixth} {
		t.Run(f.release, func(t *testing.T) { test(f, t) })
	}
}

func (f fleet) path(name string) string { return filepath.Join("testdata", f.release, name) }

// thaw copies a frozen directory.
func (f fleet) thaw(t *testing.T, name string) string {
	testkit.Slow(t)
	dir := t.TempDir()
	testkit.Check(t, os.CopyFS(dir, os.DirFS(f.path(name))))
	return dir
}

// startReplica serves a copy of the frozen replica, or of what dir holds. Every connection of network goes to it.
func startReplica(t *testing.T, dir string) (addr string, network *link.Net) {
	addr = testkit.FreeAddr(testkit.OwnIP())
	network = testkit.Must(link.New(link.Options{Dial: func(ctx context.Context, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "tcp", addr)
	}}))
	config := store.Config{Dir: dir, Listen: addr, Advertise: frozenAddr, Retain: 1e6 * time.Hour, Net: network}
	testkit.Background(t, func(ctx context.Context) error { return store.Run(ctx, config) })
	return addr, network
}

// record is one JSON object that a command printed.
type record = map[string]any

func parse(text string) (records []record) {
	decoder := json.NewDecoder(strings.NewReader(text))
	decoder.UseNumber()
	for decoder.More() {
		var r record
		testkit.OK(decoder.Decode(&r))
		records = append(records, r)
	}
	return records
}

func (f fleet) answer(name string) []record {
	return parse(string(testkit.Must(os.ReadFile(f.path("answers/" + name)))))
}

func command(ctx context.Context, args ...string) ([]record, error) {
	var out, errs strings.Builder
	if status := cli.Main(ctx, args, nil, &out, &errs); status != 0 {
		return nil, fmt.Errorf("%v: exit status %d: %s", args, status, &errs)
	}
	return parse(out.String()), nil
}

// differ compares the fields that the frozen release printed, since later releases may add others.
func differ(got, want []record, ignored ...string) error {
	if len(got) != len(want) {
		return fmt.Errorf("%d records, want %d", len(got), len(want))
	}
	for i := range want {
		for field, value := range want[i] {
			if !slices.Contains(ignored, field) && !reflect.DeepEqual(got[i][field], value) {
				return fmt.Errorf("record %d differs in %s:\ngot  %v\nwant %v", i+1, field, got[i], want[i])
			}
		}
	}
	return nil
}

func without(records []record, unwanted func(record) bool) []record {
	return slices.DeleteFunc(slices.Clone(records), unwanted)
}

func TestTheFrozenReplicaServesItsEventsAndManifests(t *testing.T) {
	t.Parallel()
	eachFleet(t, fleet.testReplica)
}

func (f fleet) testReplica(t *testing.T) {
	t.Parallel()
	for _, replay := range []bool{false, true} {
		dir := f.thaw(t, "replica")
		if replay { // every entry must still apply
			testkit.Check(t, os.Remove(dir+"/checkpoint.a"))
			testkit.Check(t, os.Remove(dir+"/checkpoint.b"))
		}
		addr, _ := startReplica(t, dir)
		events := testkit.Must(command(t.Context(), "read", "--store", addr, "--timeout", "1m"))
		testkit.Check(t, differ(events, f.answer("events.jsonl")))
		found := testkit.Must(command(t.Context(), "read", "--store", addr, "--tenant", "core"))
		testkit.Check(t, differ(found, without(f.answer("events.jsonl"), func(e record) bool { return e["tenant"] != "core" })))
		windows := testkit.Must(command(t.Context(), "windows", "--store", addr, "--format", "jsonl"))
		testkit.Check(t, differ(without(windows, func(w record) bool { return w["sealed"] != true }), f.answer("windows.jsonl")))
	}
}

func TestTheFrozenJournalsGiveTheirEvents(t *testing.T) {
	t.Parallel()
	eachFleet(t, fleet.testDumps)
}

func (f fleet) testDumps(t *testing.T) {
	t.Parallel()
	for _, host := range append([]string{f.apart}, hosts...) {
		events := testkit.Must(command(t.Context(), "journal", "dump", "--dir", f.thaw(t, "hosts/"+host)))
		if err := differ(events, f.answer(host+".jsonl")); err != nil {
			t.Errorf("%s: %v", host, err)
		}
	}
}

// original makes a copy of a journal pass for the directory that was written.
type original struct {
	disk.OS
	identity string
}

func (o original) Identity(path string) (string, error) {
	if filepath.Base(path) == "lock" {
		return o.identity, nil
	}
	return o.OS.Identity(path)
}

func (f fleet) openJournal(t *testing.T, host string, network *link.Net) *producer.Producer {
	const frameHead = 12
	dir := f.thaw(t, "hosts/"+host)
	var state struct{ Identity string }
	text := string(testkit.Must(os.ReadFile(filepath.Join(dir, "state")))[frameHead:])
	testkit.Check(t, json.NewDecoder(strings.NewReader(text)).Decode(&state))
	p := testkit.Must(producer.Open(producer.Config{
		Host: host, Dir: dir, Replicas: []string{frozenAddr}, Net: network, FS: original{identity: state.Identity},
		LocalIDs: host == "local", Grants: host == "granted", MaxLate: 1e6 * time.Hour,
	}))
	t.Cleanup(func() { _ = p.Close() })
	return p
}

func TestP1TheFrozenJournalsLandEachEventOnce(t *testing.T) {
	t.Parallel()
	eachFleet(t, fleet.testLanding)
}

func (f fleet) testLanding(t *testing.T) {
	t.Parallel()
	addr, network := startReplica(t, f.thaw(t, "replica"))
	for _, host := range hosts {
		p := f.openJournal(t, host, network)
		testkit.Check(t, p.WaitLanded(testkit.Context(t)))
		saved := f.answer(host + ".jsonl")
		testkit.Retry(t, func() error { // a reader hears of a commit a moment after the host
			landed := testkit.Must(command(t.Context(), "read", "--store", addr, "--host", host))
			landed = without(landed, func(e record) bool { return e["epoch"] != saved[0]["epoch"] })
			if host == "local" {
				return differ(landed, saved, "id")
			}
			return differ(landed, saved)
		})
		if host != "plain" {
			continue
		}
		retry := event.Event{ID: "plain-203", Type: event.Renew, Tenant: "acme", Sandbox: "a-2", Labels: []event.Label{{Name: "template", Text: "py"}}}
		retry.Values = []event.Value{{Name: "egress", Amount: 7}, {Name: event.LeaseMS, Amount: 60000}, {Name: event.MemoryMiB, Amount: 512}, {Name: event.VCPUMilli, Amount: 2000}}
		if got := testkit.Must(p.Append(testkit.Context(t), []event.Event{retry}))[0]; !got.Duplicate || int(got.Seq) != len(saved) {
			t.Errorf("a retry of the last event got %+v", got)
		}
	}
}

func TestP7TheFrozenDatabasesResumeWithTheSameBills(t *testing.T) {
	eachFleet(t, fleet.testDatabases)
}

func (f fleet) testDatabases(t *testing.T) { f.testResuming(t, "bills", "--by-tenant") }

// These databases have passed hosts, whose late events are still to come, and a window that only their transcript has.
func TestP7TheFrozenDatabasesAtTheCutoffResumeWithTheSameBills(t *testing.T) {
	windows := sixth.answer("windows.jsonl") // the cutoff goes on with the clock
	sixth.testResuming(t, "cutoff", "--close-at=cutoff", fmt.Sprint("--to=", windows[len(windows)-1]["end"]))
}

// testResuming bills on from a frozen database in some mode, and compares the listings that some flags give.
func (f fleet) testResuming(t *testing.T, name, mode string, flags ...string) {
	billingtest.Databases(t, func(t *testing.T, fresh func() string) {
		addr, _ := startReplica(t, f.thaw(t, "replica"))
		dsn := fresh()
		want := f.answer(filepath.Base(billingtest.Thaw(t, f.path(name), dsn)) + ".jsonl")
		list := func(listing string) ([]record, error) {
			return command(t.Context(), append([]string{"bills", "--db", dsn, "--json", listing}, flags...)...)
		}
		frozen, err := command(t.Context(), "bills", "--db", dsn, "--json") // a reader takes the format as it is
		if testkit.Check(t, err); len(frozen) == 0 {
			t.Fatal("no rows are listed before the upgrade")
		}
		for _, row := range frozen {
			if !slices.ContainsFunc(want, func(r record) bool { return differ([]record{row}, []record{r}, "commit_number") == nil }) {
				t.Errorf("before the upgrade it lists %v", row)
			}
		}
		testkit.Background(t, func(ctx context.Context) error {
			cli.Main(ctx, []string{"tally", "--store", f.cell + "=" + addr, "--db", dsn, mode}, nil, io.Discard, t.Output())
			return nil
		})
		testkit.Retry(t, func() error {
			var got []record
			for _, listing := range []string{"--json", "--windows", "--adjustments"} {
				records, err := list(listing)
				if err != nil {
					return err
				}
				got = append(got, records...)
			}
			return differ(got, want, "closed_at", "commit_number") // both come from the clock
		})
	})
}

func TestTheFrozenArchiveVerifies(t *testing.T) {
	t.Parallel()
	eachFleet(t, fleet.testArchive)
}

func (f fleet) testArchive(t *testing.T) {
	t.Parallel()
	report := testkit.Must(command(t.Context(), "archive", "verify", "--to", "file://"+f.thaw(t, "archive"), "--json"))
	cells := func(report []record) []record { return []record{report[0]["cells"].([]any)[0].(record)} }
	testkit.Check(t, differ(cells(report), cells(f.answer("archive.json"))))
}

func TestTheFrozenVolumeGivesItsEvents(t *testing.T) {
	t.Parallel()
	for _, f := range []fleet{fourth, fifth, sixth} {
		addr, _ := startReplica(t, f.thaw(t, "volumes"))
		events := testkit.Must(command(t.Context(), "read", "--store", addr, "--timeout", "1m"))
		testkit.Check(t, differ(events, f.answer("volumes.jsonl")))
	}
}
