package biller

import (
	"context"
	"log/slog"
	"math"
	"runtime"
	"runtime/pprof"
	"slices"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/billing/billingtest"
	"github.com/larchpoint/plimsoll/internal/biller/core"
	"github.com/larchpoint/plimsoll/internal/biller/spread"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
	"github.com/larchpoint/plimsoll/reader"
)

// BenchmarkLastSlice gives the medians of what BenchmarkFleet's slices of half a second take to seal and to bill, with nothing
// beside them. It has the same flags.
func BenchmarkLastSlice(b *testing.B) {
	for _, c := range []fleetCase{
		{name: "fleet", window: time.Hour, every: 5 * time.Second},
		{name: "hot-tenant", window: time.Hour, every: time.Second, life: 5 * time.Second, hot: true},
	} {
		b.Run(c.name, c.timeSlices)
	}
}

func (c fleetCase) timeSlices(b *testing.B) {
	const past, length, count = 20 * time.Second, 2 * fleetBeat, 20
	f := &fleetClock{from: billingtest.Start, liveFrom: billingtest.Start.Add(past), until: billingtest.Start.Add(past + count*length)}
	cells, one := c.cells(b, f), &biller{Config: c.config(b)}
	defer LimitHeap(one.Memory, slog.New(slog.DiscardHandler))()
	intake, closer, err := core.New(core.Config{Names: []string{"a", "b"}, Options: billing.Options{
		Window: c.window, MaxBytes: one.bookBytes(), MaxDormant: one.maxDormant(), CutEvents: math.MaxInt32, Pages: &discard{}, Spread: spread.Tasks, Workers: runtime.GOMAXPROCS(0),
	}}, core.Saved{})
	testkit.Check(b, err)
	defer intake.Discard()
	for at := f.liveFrom; at <= f.until; at = at.Add(length) {
		intake.Cut(at)
	}
	testkit.Check(b, intake.Take([][]*reader.Page{{{}}, {{}}}))
	spent := map[string][]time.Duration{}
	timed := func(stage string, do func()) {
		began, cpu := time.Now(), cpuTime()
		pprof.Do(b.Context(), pprof.Labels("stage", stage), func(context.Context) { do() })
		spent[stage+"-ms"], spent[stage+"-cpu-ms"] = append(spent[stage+"-ms"], time.Since(began)), append(spent[stage+"-cpu-ms"], cpuTime()-cpu)
	}
	for beat := range int(f.until.Sub(f.from) / fleetBeat) {
		pages := make([][]*reader.Page, len(cells))
		for i := range cells {
			served := cells[i].(*fleetCell)
			for n := range served.pagesPerBeat {
				pages[i] = append(pages[i], served.page(beat*served.pagesPerBeat+n))
			}
		}
		testkit.Check(b, intake.Take(pages))
		if low := intake.Low(); low < f.liveFrom || low != low.Window(length) {
			continue
		}
		var sealed *core.Sealed
		timed("seal", func() { sealed = intake.Next() })
		timed("bill", func() {
			closer.Outline(sealed)
			testkit.Must(closer.Close(sealed))
		})
		if sealed.End == f.liveFrom {
			profileFleet("cpu", pprof.StartCPUProfile)
		}
	}
	pprof.StopCPUProfile()
	for unit, times := range spent {
		slices.Sort(times)
		b.ReportMetric(times[len(times)/2].Seconds()*1e3, unit)
	}
	b.ReportMetric(0, "ns/op")
}
