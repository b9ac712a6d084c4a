package opstest

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"reflect"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/decode"
	"github.com/larchpoint/plimsoll/internal/testing/eventtest"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
	"github.com/larchpoint/plimsoll/reader"
)

// seededEvents returns events of every type, with every field in each of its states. The journal stamps them.
func seededEvents(n int) []event.Event {
	events := make([]event.Event, n)
	for i := range events {
		e := eventtest.AsGiven(rapid.OneOf(eventtest.Event, eventtest.AnyEvent, eventtest.AnyEvent).Example(i))
		e.Time = event.Unset
		e.Tenant += e.Tracker // two trackers cannot share a sandbox
		if e.Type != event.Note {
			e.ID = fmt.Sprint(i, " ", e.ID)
		}
		events[i] = e.Clone()
	}
	return events
}

// eventsOfJSON returns, as they were appended, the events in a stream of JSON objects that a reader printed.
// It leaves out fields that are null, as DuckDB prints them.
func eventsOfJSON(t *testing.T, text string) (events []event.Event) {
	var appendable bytes.Buffer
	var boots []event.Boot
	for objects := json.NewDecoder(strings.NewReader(text)); objects.More(); {
		var fields map[string]json.RawMessage
		testkit.Check(t, objects.Decode(&fields))
		var boot event.Boot
		if given := fields["boot"]; given != nil && string(given) != "null" {
			testkit.Check(t, json.Unmarshal(given, &boot))
			fields["boot"] = json.RawMessage(`""`)
		}
		boots = append(boots, boot)
		for _, name := range []string{"host", "epoch", "seq", "time", "reported_time", "clock_fault"} {
			delete(fields, name)
		}
		if string(fields["guessed"]) == "false" { // as Parquet has it; the decoder refuses any other value
			delete(fields, "guessed")
		}
		if string(fields["down"]) == "null" { // the same
			delete(fields, "down")
		}
		testkit.Check(t, json.NewEncoder(&appendable).Encode(fields))
	}
	var decoder decode.Decoder
	decoder.Reset(&appendable, decode.Native)
	for _, boot := range boots {
		var e event.Event
		testkit.Check(t, decoder.Next(&e))
		e.Boot = boot
		events = append(events, e.Clone())
	}
	return events
}

// waysOut are the ways to get all the events of a cell that has one host, "h".
var waysOut = map[string]func(*testing.T, *lab) []event.Event{
	"the Go reader": func(t *testing.T, l *lab) (events []event.Event) {
		testkit.Check(t, l.client.Stream(l.ctx, reader.StreamOptions{}).Each(l.ctx, func(p *reader.Page) error {
			for _, b := range p.Batches {
				events = append(events, eventtest.Events(b.Columns)...)
			}
			return nil
		}))
		return events
	},
	"read": func(t *testing.T, l *lab) []event.Event {
		l.run("read", "--store", l.store, "--output", l.path("events.jsonl"))
		return eventsOfJSON(t, readFile(l.path("events.jsonl")))
	},
	"a page of JSON": func(t *testing.T, l *lab) []event.Event {
		var page struct{ Events json.RawMessage }
		testkit.Retry(l, func() error { return l.call(http.MethodGet, "/v1/events?level=3&limit=100000", nil, &page) })
		var objects []json.RawMessage
		testkit.Check(t, json.Unmarshal(page.Events, &objects))
		var text strings.Builder
		for _, object := range objects {
			text.Write(object)
		}
		return eventsOfJSON(t, text.String())
	},
	"the Python reader": func(t *testing.T, l *lab) []event.Event {
		const program = `import json, sys, plimsoll
for e in plimsoll.Cell(sys.argv[1].split(",")).search():
    assert all(type(amount) is int for amount in e.get("sizes", {}).values())
    print(json.dumps(e))`
		return eventsOfJSON(t, outputOf(t, "python3", "-B", "-c", program, l.addrs[0]))
	},
	"DuckDB on the archive": func(t *testing.T, l *lab) []event.Event {
		query := fmt.Sprintf(`SET autoinstall_known_extensions = false;
			SELECT to_json(e) FROM (SELECT * FROM read_parquet('%s/cell=*/date=*/*.parquet', hive_partitioning = false) ORDER BY seq) e`, l.path("archive"))
		return eventsOfJSON(t, outputOf(t, "duckdb", "-list", "-noheader", "-init", os.DevNull, "-c", query))
	},
}

func outputOf(t *testing.T, program string, args ...string) string {
	if _, err := exec.LookPath(program); err != nil {
		testkit.Lacks(t, program)
	}
	command := exec.CommandContext(t.Context(), program, args...)
	command.Env, command.Stderr = append(os.Environ(), "PYTHONPATH=../../../../clients/python"), t.Output()
	return string(testkit.Must(command.Output()))
}

// wantEvents compares all fields but the times, and wants the one boot of the test's host on each tracked event.
func wantEvents(t *testing.T, got, want []event.Event) {
	t.Helper()
	if len(got) != len(want) {
		t.Fatalf("%d events, want %d", len(got), len(want))
	}
	var boot event.Boot
	for i, e := range got {
		boot = cmp.Or(boot, e.Boot)
		if e.Tracked && (e.Boot == "" || e.Boot != boot) {
			t.Fatalf("event %d has the boot %q, and the host's is %q", i+1, e.Boot, boot)
		}
		e.Time, e.ReportedTime, e.ClockFault, e.Boot = event.Unset, event.Unset, false, ""
		if !reflect.DeepEqual(e, want[i]) {
			t.Fatalf("event %d is\n%+v, want\n%+v", i+1, e, want[i])
		}
	}
}

// The leader and the agent are killed while events land. Then every replica's disk is destroyed, and the
// cell is restored from its archive.
func TestEveryFieldOfEveryTypeOfEventComesOutByEveryWay(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	const batches, batchSize = 60, 25
	events := seededEvents(batches * batchSize)
	l := startLab(t, labOptions{replicas: 3, name: "test"})
	d := &disaster{lab: l, to: l.inDirectory()}
	d.archiver = l.archiver(d.to)
	m := l.machine("h")
	m.process = l.start(m.args(l.store)...)
	l.awaitState("h", "live 0")
	var latest event.Time
	for i, batch := range slices.Collect(slices.Chunk(events, batchSize)) {
		var body []byte
		for j := range batch {
			body = decode.AppendJSON(body, &batch[j])
		}
		testkit.Retry(l, func() error { // the agent refuses a request whole until it is ready
			saved, err := m.agent.Append(l.ctx, body, 0)
			if err == nil {
				latest = saved[len(saved)-1].Time
			}
			return err
		})
		switch i {
		case batches / 3:
			leader := l.leader()
			_ = l.replicas[leader].end(syscall.SIGKILL)
			l.replicas[leader] = l.startReplica(leader)
		case 2 * batches / 3:
			_ = m.end(syscall.SIGKILL)
			m.process = l.start(m.args(l.store)...)
		}
	}
	time.Sleep(time.Until(latest.Std())) // after a crash, a journal stamps events ahead of the clock for a moment
	l.awaitArchived(d.to, int64(len(events)))
	for name, read := range waysOut {
		t.Run(name, func(t *testing.T) { wantEvents(t, read(t, l), events) })
	}
	d.freezeArchive()
	_ = m.end(syscall.SIGTERM)
	wantEvents(t, eventsOfJSON(t, l.run("journal", "dump", "--dir", m.dir)), events)

	d.destroy(0, 1, 2)
	d.restore(0)
	for i := range l.replicas {
		l.replicas[i] = l.startReplica(i)
	}
	l.run(d.recoverArgs("--watermark", event.TimeOf(time.Now()).String())...)
	l.awaitState("h", fmt.Sprint("live ", len(events))) // so the archive has given them all, and the host sends none again
	m.process = l.start(m.args(l.store)...)
	d.awaitConnected("h")
	l.run(d.recoverArgs("--confirm")...)
	wantEvents(t, waysOut["read"](t, l), events)
}
