package biller

import (
	"cmp"
	"context"
	"fmt"
	"math/big"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
	"github.com/larchpoint/plimsoll/reader"
)

// The race detector makes a line ten times as slow, and its own memory hides the biller's. So it gets a sixteenth
// of the lines and of the memory, with which the same structures still spill.
var manyLines, manyLinesMemory = 1_000_000 / raceScale(), int64(256<<20) / int64(raceScale())

func raceScale() int {
	if build, _ := debug.ReadBuildInfo(); slices.Contains(build.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		return 16
	}
	return 1
}

// manyLinesCell has one window, in which one tenant has manyLines sets of dimensions. It makes its pages as they are read.
type manyLinesCell struct {
	fakeCell
	ofSandboxes bool   // whether the lines are of sandboxes that go on running, or else of usage events
	beforeSeal  func() // if set, is called once every event has been sent
}

func (c *manyLinesCell) each(ctx context.Context, _ reader.StreamOptions, visit func(*reader.Page) error) error {
	perPage := manyLines / 1000
	var index uint64
	send := func(page reader.Page) {
		index++
		page.Cursor, page.Level = cell.Cursor{Cell: c.id, Life: 1, Index: index}, 2
		_ = visit(&page) // it fails only once ctx has ended
	}
	send(reader.Page{})
	manifest := cell.Manifest{Start: minute(0), End: minute(1), Sealed: true}
	for first := 0; first < manyLines; first += perPage {
		var builder event.Builder
		for n := first; n < min(first+perPage, manyLines); n++ {
			builder.Add(c.event(n))
		}
		batch := reader.Batch{Producer: event.Producer{Host: fmt.Sprint("host-", first), Epoch: 1}, FirstSeq: 1, Columns: new(builder.Columns)}
		for _, tally := range batch.Tallies(batch.DigestKey(), batch.FirstSeq, c.window) {
			manifest.Add(tally)
		}
		send(reader.Page{Batches: []reader.Batch{batch}, Watermark: minute(0)})
	}
	if c.beforeSeal != nil {
		c.beforeSeal()
	}
	send(reader.Page{Sealed: []cell.Manifest{manifest}, Watermark: minute(1)})
	<-ctx.Done()
	return ctx.Err()
}

// event returns the one whose line has an amount of n+1: in tokens, or in microseconds.
func (c *manyLinesCell) event(n int) *event.Event {
	e := &event.Event{
		Type: event.Usage, Tenant: "acme", Time: minute(1) - event.Time(n+1), Values: []event.Value{{Name: "tokens", Amount: int64(n + 1)}},
		Dimensions: []event.Label{{Name: "project", Text: strings.Repeat("p", 36)}, {Name: "user", Text: fmt.Sprintf("%036d", n)}},
	}
	if c.ofSandboxes {
		e.Type, e.Sandbox, e.Values, e.Sizes = event.Claim, fmt.Sprint(n), nil, []event.Value{{Name: "gpu", Amount: 1}}
	}
	return e
}

// The biller runs in a process of its own, so that its peak resident memory can be read.
func TestAMillionLinesOfOneTenantStayWithinTheMemory(t *testing.T) {
	t.Parallel()
	const dbVariable = "PLIMSOLL_TEST_LINES_DB"
	testkit.Slow(t)
	for _, kind := range []string{"usage", "sandboxes", "previewed-meters", "previewed-claims"} {
		t.Run(kind, func(t *testing.T) {
			if dsn := os.Getenv(dbVariable); dsn != "" {
				billManyLines(t, Config{DB: dsn, Memory: manyLinesMemory, ScratchDir: t.TempDir()}, kind)
				return
			}
			dsn := filepath.Join(t.TempDir(), "bills.db")
			child := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.run", t.Name())
			child.Env = append(os.Environ(), dbVariable+"="+dsn, "GOMAXPROCS=2")
			output, err := child.CombinedOutput()
			t.Logf("%s", output)
			testkit.Check(t, err)
			checkManyLines(t, dsn)
		})
	}
}

func billManyLines(t *testing.T, config Config, kind string) {
	debug.SetMemoryLimit(HeapLimit(config.Memory))
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	config.OnClosed = func(_, _ event.Time) {
		if raceScale() > 1 && scratchBytes(config.ScratchDir) == 0 {
			t.Error("the small run has spilled nothing")
		}
		stop()
	}
	c := &manyLinesCell{fakeCell: fakeCell{id: 1, window: time.Minute}, ofSandboxes: kind == "sandboxes" || kind == "previewed-claims"}
	if strings.HasPrefix(kind, "previewed") {
		ask, whole := serveUsage(&config), fmt.Sprintf(`"open":{"events":%d,"lines_omitted":true`, manyLines)
		c.beforeSeal = func() {
			for began := time.Now(); !strings.Contains(ask("tenant=acme").Body.String(), whole); time.Sleep(10 * time.Millisecond) {
				if time.Since(began) > 3*time.Minute {
					t.Error("usage never had every event")
					return
				}
			}
		}
	}
	if err := run(ctx, config, []source{c}); ctx.Err() == nil {
		t.Fatal(err)
	}
	var peakKiB int64
	_, peak, _ := strings.Cut(string(testkit.Must(os.ReadFile("/proc/self/status"))), "VmHWM:")
	testkit.Must(fmt.Sscan(peak, &peakKiB))
	t.Logf("the peak was %d MiB of %d", peakKiB>>10, config.Memory>>20)
	if peakKiB<<10 > config.Memory && raceScale() == 1 {
		t.Fail()
	}
}

// scratchBytes returns the size of the files that this process has open in a directory. They have no names there.
func scratchBytes(dir string) (bytes int64) {
	for _, open := range testkit.Must(filepath.Glob("/proc/self/fd/*")) {
		target, _ := os.Readlink(open) // it may have been closed
		if info, err := os.Stat(open); err == nil && strings.HasPrefix(target, dir) {
			bytes += info.Size()
		}
	}
	return bytes
}

func checkManyLines(t *testing.T, dsn string) {
	db, n := openDB(t, dsn), int64(0)
	for row, err := range db.Rows(t.Context(), 0, 0) {
		testkit.Check(t, err)
		for line, err := range db.LineReader().Lines(t.Context(), &row) {
			testkit.Check(t, err)
			if amount := cmp.Or(line.Values["tokens"], line.SizesUS["gpu"], new(big.Int)); line.Dimensions["user"] != fmt.Sprintf("%036d", n) || amount.Int64() != n+1 {
				t.Fatalf("line %d is %+v", n, line)
			}
			n++
		}
	}
	if n != int64(manyLines) {
		t.Errorf("there are %d lines", n)
	}
}
