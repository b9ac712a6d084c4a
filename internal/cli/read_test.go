package cli

import (
	"encoding/json"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/store/feed/feedtest"
	"github.com/larchpoint/plimsoll/internal/sys/httpapi"
	"github.com/larchpoint/plimsoll/internal/sys/link"
)

// askReplica runs a command against r, and checks its exit status and what it says on stderr.
func askReplica(t *testing.T, r *feedtest.Replica, status int, says string, args ...string) (out, errs string) {
	t.Helper()
	var stdout, stderr strings.Builder
	if got := Main(t.Context(), append(args, "--store", "test="+r.Addr), nil, &stdout, &stderr); got != status || !strings.Contains(stderr.String(), says) {
		t.Fatalf("%v: exit status %d and %q, want %d and %q", args, got, &stderr, status, says)
	}
	return stdout.String(), stderr.String()
}

func TestReadSelectsAndResumes(t *testing.T) {
	log := feedtest.NewLog(1, 100)
	r, start := log.Serve(t, 1, link.Options{})[0], feedtest.Origin.Add(5*feedtest.Window)
	want := 0
	for _, row := range log.Rows {
		if row.Time.Window(feedtest.Window) == start && row.Tenant == "t1" {
			want++
		}
	}
	askReplica(t, r, 0, "matches its manifest", "read", "--window", start.String())
	out, _ := askReplica(t, r, 0, "matches its manifest", "read", "--window", start.String(), "--tenant", "t1")
	if got := strings.Count(out, "\n"); got != want || want == 0 {
		t.Errorf("the window has %d lines, want %d", got, want)
	}

	first, errs := askReplica(t, r, 0, "--cursor ", "read")
	log.Grow(20)
	_, cursor, _ := strings.Cut(strings.TrimSpace(errs), "--cursor ")
	second, _ := askReplica(t, r, 0, "", "read", "--cursor", cursor)
	if all, _ := askReplica(t, r, 0, "", "read"); first+second != all || strings.Count(all, "\n") != len(log.Rows) {
		t.Error("two reads joined by a cursor differ from one")
	}

	askReplica(t, r, 1, "is not sealed", "read", "--window", feedtest.Origin.Add(time.Hour).String())
	askReplica(t, r, 2, "is not a cursor", "read", "--cursor", "junk")
	askReplica(t, r, 2, "RFC 3339", "read", "--window", "noon")
	askReplica(t, r, 2, "cannot go with", "read", "--window", start.String(), "--cursor", cursor)
}

func TestAWindowDoesNotMatchItsManifestIfEventsThatWereAskedForAreLeftOut(t *testing.T) {
	r, start := feedtest.NewLog(1, 100).Serve(t, 1, link.Options{})[0], feedtest.Origin.Add(5*feedtest.Window)
	r.OnlyTenant = "nobody"
	askReplica(t, r, 1, "does not match its manifest", "read", "--window", start.String())
	askReplica(t, r, 1, "does not match its manifest", "read", "--window", start.String(), "--host", "h1")
}

func TestReadSelectsTimesAndHostsAndWindowsListsThem(t *testing.T) {
	log := feedtest.NewLog(2, 200)
	r := log.Serve(t, 1, link.Options{})[0]
	from, to := feedtest.Origin.Add(9300*time.Millisecond), feedtest.Origin.Add(31500*time.Millisecond)
	all, _ := askReplica(t, r, 0, "", "read")
	var want strings.Builder
	windows := map[event.Time]bool{}
	for i, line := range slices.Collect(strings.Lines(all)) {
		row := log.Rows[i]
		if row.Host == "h1" && from <= row.Time && row.Time < to {
			want.WriteString(line)
		}
		windows[row.Time.Window(feedtest.Window)] = true
	}
	for _, follow := range []string{"--follow=false", "--follow"} {
		if got, _ := askReplica(t, r, 0, "", "read", follow, "--host", "h1", "--from", from.String(), "--to", to.String()); got != want.String() || got == "" {
			t.Errorf("with %s, got\n%swant\n%s", follow, got, &want)
		}
	}
	listed, _ := askReplica(t, r, 0, "", "windows", "--format", "jsonl")
	var events uint64
	for line := range strings.Lines(listed) {
		var m cell.Manifest
		if err := json.Unmarshal([]byte(line), &m); err != nil || windows[m.Start] != (m.Events > 0) {
			t.Fatalf("%s: %v", line, err)
		}
		events += m.Events
	}
	if events != uint64(len(log.Rows)) {
		t.Errorf("the windows have %d of %d events", events, len(log.Rows))
	}

	askReplica(t, r, 0, "has not reached --to", "read", "--to", "2100-01-01")
	askReplica(t, r, 2, "before --from", "read", "--from", to.String(), "--to", from.String())
	askReplica(t, r, 2, "cannot go with", "read", "--window", feedtest.Origin.String(), "--from", from.String())
	r.Dropped.Store(100)
	askReplica(t, r, 1, "no longer retained", "read", "--from", from.String())
}

func TestAResealedWindowIsReadOnlyOnRequest(t *testing.T) {
	log, end := feedtest.NewLog(1, 0), int64(feedtest.Origin.Add(feedtest.Window))
	log.Add(&wire.Entry{Watermark: end, SealedBefore: end})
	r := log.Serve(t, 1, link.Options{})[0]
	askReplica(t, r, 1, "read it with --resealed", "read", "--window", feedtest.Origin.String())
	askReplica(t, r, 0, "It was sealed again", "read", "--window", feedtest.Origin.String(), "--resealed")
	askReplica(t, r, 1, "read it with --resealed", "read", "--from", feedtest.Origin.String())
	askReplica(t, r, 0, "Wrote", "read", "--from", feedtest.Origin.String(), "--resealed")
	askReplica(t, r, 2, "goes with --window", "read", "--resealed")
}

func TestAnExportThatFailsItsManifestLeavesNoFile(t *testing.T) {
	log, dir := feedtest.NewLog(1, 0), t.TempDir()
	log.Add(&wire.Entry{
		Watermark: int64(feedtest.Origin.Add(feedtest.Window)),
		Sealed:    []*wire.Window{{Start: int64(feedtest.Origin), Events: 1, FirstIndex: 1}},
	})
	r := log.Serve(t, 1, link.Options{})[0]
	for _, filter := range []string{"--resealed=false", "--tenant=t1", "--sandbox=s1"} {
		askReplica(t, r, 1, "does not match its manifest",
			"read", "--window", feedtest.Origin.String(), filter, "--format", "parquet", "--output", filepath.Join(dir, "hour.parquet"))
	}
	if files, err := os.ReadDir(dir); err != nil || len(files) > 0 {
		t.Fatalf("found %v, %v", files, err)
	}
}

func TestP8StatusNamesTheHolderAndTheRemedy(t *testing.T) {
	replicas := feedtest.NewLog(1, 0).Serve(t, 2, link.Options{})
	r, holder := replicas[0], event.Producer{Host: "h7", Epoch: 2}
	replicas[1].Stop()
	r.Mux.HandleFunc("GET /v1/watermark", func(w http.ResponseWriter, _ *http.Request) {
		httpapi.Reply(w, cell.Watermark{
			Watermark: feedtest.Origin, CellClock: feedtest.Origin.Add(time.Hour), BacklogEvents: 900, SecondsLeft: 12,
			HeldBy: []cell.Holder{{Producer: holder, Bound: feedtest.Origin, Reason: cell.Unreachable, Remedy: "bring it back"}},
		})
	})
	r.Mux.HandleFunc("GET /v1/holders", func(w http.ResponseWriter, _ *http.Request) { httpapi.Reply(w, cell.Holders{}) })
	r.Mux.HandleFunc("GET /v1/hosts", func(w http.ResponseWriter, _ *http.Request) {
		httpapi.Reply(w, map[string][]cell.Host{"hosts": {{Producer: holder, State: cell.StateLive}}})
	})
	r.Mux.HandleFunc("GET /v1/readers", func(w http.ResponseWriter, _ *http.Request) {
		httpapi.Reply(w, map[string][]cell.ReaderStatus{"readers": {{Reader: cell.Reader{Name: "billing"}, BehindSeconds: 90, PinsRetention: true}}})
	})
	out, _ := askReplica(t, r, 0, "", "status")
	for _, want := range []string{"1m30s pins retention", "1h0m0s behind", "about 12s left", "1 live", replicas[1].Addr + " unreachable", "h7/2 (unreachable): bring it back"} {
		if !strings.Contains(strings.Join(strings.Fields(out), " "), want) {
			t.Errorf("%q is not in\n%s", want, out)
		}
	}
	var report cell.Watermark
	if out, _ = askReplica(t, r, 0, "", "status", "--json"); json.Unmarshal([]byte(out), &report) != nil || report.HeldBy[0].Producer != holder {
		t.Errorf("got %s", out)
	}
	r.Stop()
	askReplica(t, r, 1, "no replica could answer", "status", "--timeout", "100ms")
}

func TestBug2419ARangeThatReachesAResealedWindowIsRefused(t *testing.T) {
	log, second := feedtest.NewLog(1, 0), feedtest.Origin.Add(feedtest.Window)
	end := int64(second.Add(feedtest.Window))
	log.Add(&wire.Entry{Watermark: int64(second)})
	log.Add(&wire.Entry{WatermarkBefore: int64(second), Watermark: end, SealedBefore: end, Sealed: []*wire.Window{{Start: int64(second), Events: 1, FirstIndex: 1}}})
	r := log.Serve(t, 1, link.Options{})[0]
	askReplica(t, r, 0, "Wrote", "read", "--from", feedtest.Origin.String(), "--to", second.String())
	askReplica(t, r, 1, "read it with --resealed", "read", "--from", feedtest.Origin.String())
}

func TestARangeThatReachesAnEmptyResealedWindowIsRefused(t *testing.T) {
	log, second := feedtest.NewLog(1, 0), feedtest.Origin.Add(feedtest.Window)
	end := int64(second.Add(feedtest.Window))
	log.Add(&wire.Entry{Watermark: int64(second)})
	log.Add(&wire.Entry{WatermarkBefore: int64(second), Watermark: end, SealedBefore: end})
	r := log.Serve(t, 1, link.Options{})[0]
	askReplica(t, r, 1, "read it with --resealed", "read", "--window", second.String())
	from, cursor := feedtest.Origin.String(), cell.Cursor{Cell: feedtest.CellID, Life: feedtest.Life, Index: 1}.String()
	askReplica(t, r, 1, "read it with --resealed", "read", "--from", from)
	askReplica(t, r, 1, "read it with --resealed", "read", "--from", from, "--cursor", cursor)
	askReplica(t, r, 0, "Wrote", "read", "--from", from, "--to", second.String(), "--cursor", cursor)
	askReplica(t, r, 0, "Wrote", "read", "--from", second.Add(feedtest.Window).String())
	askReplica(t, r, 0, "Wrote", "read", "--from", from, "--resealed")
}
