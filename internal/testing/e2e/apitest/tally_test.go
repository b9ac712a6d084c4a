package apitest

import (
	"context"
	"crypto/rand"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/host"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
	"github.com/larchpoint/plimsoll/reader"
)

// The store would drop each segment at once, were it not for the stopped biller's registered cursor.
func TestP7TallyUnderTLSResumesBehindRetention(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	dir := t.TempDir()
	run(t, "certs", "ca", "--ca-dir", dir)
	for role, name := range map[string]string{"replica": "127.0.0.1", "host": "h1", "biller": "billing", "operator": "ops"} {
		issue(t, dir, role, name)
	}
	store, db := testkit.FreeAddr("127.0.0.1"), filepath.Join(dir, "bills.db")
	background(t, "store", "--listen", store, "--dir", t.TempDir(), "--witness-dir", t.TempDir(), "--retain", "1ms", "--max-bytes", "8MiB",
		"--tls-dir", filepath.Join(dir, "replica"))
	run(t, "cell", "init", "--store", "test="+store, "--window", "1s", "--tls-dir", filepath.Join(dir, "operator"))
	client, err := reader.Open(reader.Options{Replicas: []string{store}, TLSDir: filepath.Join(dir, "operator")})
	testkit.Check(t, err)
	defer client.Close()
	tally := []string{"tally", "--store", "test=" + store, "--db", db, "--tls-dir", filepath.Join(dir, "biller")}
	stop := background(t, tally...)
	var first cell.Cursor
	testkit.Eventually(t, "the biller to register", func() bool {
		readers, err := client.Readers(ctx)
		if testkit.Check(t, err); len(readers) == 1 && readers[0].Name == "billing" {
			first = readers[0].Cursor
		}
		return !first.IsZero()
	})

	journal, err := host.Open(host.Options{Host: "h1", Dir: t.TempDir(), AllowVolatile: true, Cell: "test", Replicas: []string{store}, TLSDir: filepath.Join(dir, "host")})
	testkit.Check(t, err)
	defer journal.Close()
	testkit.Check(t, journal.WaitEnrolled(ctx))
	var saved, running int64
	claimAndReap := func() { // a segment's worth
		sandbox := fmt.Sprint("sb", saved)
		var times [2]event.Time
		for i, kind := range []event.Type{event.Claim, event.Reap} {
			events := make([]event.Event, 100)
			for j := range events {
				events[j] = event.Event{Type: kind, Tenant: "acme", Sandbox: sandbox, ID: noise(4000)}
			}
			results, err := journal.Append(ctx, events)
			testkit.Check(t, err)
			times[i], saved = results[0].Time, saved+int64(len(events))
		}
		running += int64(times[1] - times[0])
	}
	billed := func() bool {
		events, microseconds := billedTo(t, db, "acme")
		return events == saved && microseconds == running
	}
	claimAndReap()
	testkit.Eventually(t, "the first bill", billed)
	stop()
	claimAndReap()
	claimAndReap()
	time.Sleep(3 * time.Second) // for these windows to seal, and retention to try
	background(t, tally...)
	testkit.Eventually(t, "the second bill", billed)
	testkit.Eventually(t, "retention to follow the biller", func() bool {
		_, err := client.Stream(ctx, reader.StreamOptions{From: first, Until: first}).Next(ctx)
		return cell.CodeOf(err) == cell.CursorExpired
	})
}

// A second journal of the host assumes a stop, within the run that the first records.
func TestP9TallyPassesOverAnAssumedStop(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	store := testkit.FreeAddr("127.0.0.1")
	background(t, "store", "--listen", store, "--dir", t.TempDir(), "--witness-dir", t.TempDir())
	run(t, "cell", "init", "--store", "test="+store, "--window", "1s")
	client := testkit.Must(reader.Open(reader.Options{Replicas: []string{store}}))
	defer client.Close()
	tally := func() string {
		db, before := filepath.Join(t.TempDir(), "bills.db"), len(testkit.Must(client.Readers(t.Context())))
		background(t, "tally", "--store", "test="+store, "--db", db, "--second-db")
		testkit.Eventually(t, "the biller to register", func() bool { return len(testkit.Must(client.Readers(t.Context()))) > before })
		return db
	}
	open := func() *host.Journal {
		journal := testkit.Must(host.Open(host.Options{Host: "h1", Dir: t.TempDir(), WitnessDir: t.TempDir(), AllowVolatile: true, Cell: "test", Replicas: []string{store}}))
		t.Cleanup(func() { _ = journal.Close() })
		testkit.Check(t, journal.WaitEnrolled(t.Context()))
		return journal
	}
	say := func(journal *host.Journal, e event.Event) event.Time {
		time.Sleep(100 * time.Millisecond) // so that the journals' clocks agree on the order
		e.Tenant, e.Sandbox = "acme", "sb"
		return testkit.Must(journal.Append(t.Context(), []event.Event{e}))[0].Time
	}
	var ran event.Time
	check := func(reads, db string) {
		var events, billed int64
		testkit.Eventually(t, "the bill", func() bool {
			events, billed = billedTo(t, db, "acme")
			return events == 3
		})
		if billed != int64(ran) {
			t.Errorf("a biller that reads %s charges %d µs of %d", reads, billed, ran)
		}
	}
	live, original, image := tally(), open(), open()
	claimed := say(original, event.Event{Type: event.Claim, Values: []event.Value{{Name: event.LeaseMS, Amount: 600_000}}})
	say(image, event.Event{Type: event.Reap, Labels: []event.Label{{Name: "app", Text: "x"}, {Name: event.AssumedLabel, Text: "true"}}})
	ran = say(original, event.Event{Type: event.Reap}) - claimed
	check("events as they land", live)
	check("a backlog", tally())
}

// billedTo adds up a tenant's rows.
func billedTo(t *testing.T, db, tenant string) (events, microseconds int64) {
	for line := range strings.Lines(run(t, "bills", "--db", db, "--json", "--tenant", tenant)) {
		var row struct {
			Events    int64
			RunningUS int64 `json:"running_us"`
		}
		testkit.Check(t, json.Unmarshal([]byte(line), &row))
		events, microseconds = events+row.Events, microseconds+row.RunningUS
	}
	return events, microseconds
}

func noise(length int) string {
	raw := make([]byte, length/2)
	_, _ = rand.Read(raw)
	return hex.EncodeToString(raw)
}

func TestBug2441TallyKnowsItsCellAmongAddressesThatAreDown(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	store, db := testkit.FreeAddr("127.0.0.1"), filepath.Join(t.TempDir(), "bills.db")
	background(t, "store", "--listen", store, "--dir", t.TempDir(), "--witness-dir", t.TempDir())
	run(t, "cell", "init", "--store", "test="+store, "--window", "1s")
	client := testkit.Must(reader.Open(reader.Options{Replicas: []string{store}}))
	defer client.Close()
	stop := background(t, "tally", "--store", "test="+store, "--db", db)
	testkit.Eventually(t, "the biller to register", func() bool { return len(testkit.Must(client.Readers(t.Context()))) > 0 })
	stop()

	journal := testkit.Must(host.Open(host.Options{Host: "h1", Dir: t.TempDir(), WitnessDir: t.TempDir(), AllowVolatile: true, Cell: "test", Replicas: []string{store}}))
	defer journal.Close()
	testkit.Check(t, journal.WaitEnrolled(t.Context()))
	testkit.Must(journal.Append(t.Context(), []event.Event{{Type: event.Usage, Tenant: "acme", Sandbox: "sb"}}))
	background(t, "tally", "--store", "test="+store+","+testkit.FreeAddr("127.0.0.1")+","+testkit.FreeAddr("127.0.0.1"), "--db", db)
	testkit.Eventually(t, "the bill", func() bool {
		events, _ := billedTo(t, db, "acme")
		return events == 1
	})
}
