package biller

import (
	"context"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"flag"
	"fmt"
	"io"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"runtime/pprof"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/billing/billingtest"
	"github.com/larchpoint/plimsoll/internal/biller/billing/ident"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
	"github.com/larchpoint/plimsoll/reader"
)

var (
	fleetSandboxes = flag.Int("sandboxes", 1_000_000, "running sandboxes in BenchmarkFleet; the memory and the tenants grow with them")
	fleetProfile   = flag.String("fleetprofile", "", "write profiles of BenchmarkFleet's live part to files with this prefix")
)

// fleet is traffic in which every event is a function of its host and number. So it takes no memory, can be read
// again from anywhere, and costs about as much to make as a page costs to decode.
type fleet struct {
	window   time.Duration
	perHost  int           // sandboxes
	every    time.Duration // each has an event
	absence  bool          // whether a host is away for all of the last window, which is closed by tenant
	rich     bool          // whether events have two dimensions and a size, and every fifth is of the type usage
	from     event.Time    // of the first event
	liveFrom event.Time    // from which on events come at their true pace
	warmed   chan struct{} // closed once the biller has billed the events before those
	liveAt   time.Time     // when that was
	stall    time.Duration // for which the watermark then stands still
	// beside, if set, adds other load to the biller.
	beside func(context.Context, *fleet, *Config) (report func(*testing.B))
}

const (
	fleetBeat    = 250 * time.Millisecond // of each host's batches
	hostsPerPage = 20
)

func (f *fleet) due(t event.Time) time.Time { return f.liveAt.Add(t.Sub(f.liveFrom)) }

func mix(n uint64) uint64 {
	n = (n ^ n>>30) * 0xbf58476d1ce4e5b9
	n = (n ^ n>>27) * 0x94d049bb133111eb
	return n ^ n>>31
}

var fleetTerms = sync.OnceValue(func() []event.Shape {
	terms := make([]event.Shape, 256)
	for i := range terms {
		terms[i] = event.Shape{
			Sizes:      []event.Value{{Name: event.LeaseMS, Amount: 300_000}, {Name: event.MemoryMiB, Amount: 512 << (i % 5)}, {Name: event.VCPUMilli, Amount: 500 << (i % 3)}},
			MoreSizes:  []event.Value{{Name: "gpu", Amount: int64(1 + i%2)}},
			Dimensions: []event.Label{{Name: "gpu_type", Text: fmt.Sprint("type-", i%16*(i%16)/32)}, {Name: "region", Text: fmt.Sprint("region-", i/16*(i/16)/32)}},
		}
	}
	return terms
})

// step gives a host's nth event that is not usage. Each round has one for each sandbox, in another order.
func (f *fleet) step(host, n int) (kind event.Type, sandbox uint64) {
	const life, awake = 200, 38 // in rounds
	round := n / f.perHost
	slot := uint64(host)<<32 | uint64((n*[]int{7919, 104729, 1299709, 15485863}[round%4]+round)%f.perHost)
	age := round + int(mix(slot)%life)
	sandbox = mix(mix(slot) + uint64(age/life))
	switch age %= life; {
	case round == 0 || age == 0:
		return event.Claim, sandbox
	case age == life-1:
		return event.Reap, sandbox
	case age%awake == awake-2:
		return event.Hibernate, sandbox
	case age%awake == awake-1:
		return event.Wake, sandbox
	}
	return event.Renew, sandbox
}

// batch fills c with a host's events in one beat.
func (f *fleet) batch(c *event.Columns, host, beat int) reader.Batch {
	count, tenants := int(time.Duration(f.perHost)*fleetBeat/f.every), math.Log(float64(*fleetSandboxes/10))
	c.Times, c.Types, c.Refs, c.Shapes, c.Amounts = c.Times[:0], c.Types[:0], c.Refs[:0], c.Shapes[:0], c.Amounts[:0]
	text, terms, meters := make([]byte, 0, 48*count), fleetTerms(), []string{"tokens"}
	for i := range count {
		n := beat*count + i
		isUsage := f.rich && n%5 == 4
		if f.rich {
			n -= (n + 1) / 5
		}
		kind, sandbox := f.step(host, n)
		var id [16]byte
		binary.BigEndian.PutUint64(id[:], sandbox)
		binary.BigEndian.PutUint64(id[8:], mix(sandbox))
		text = hex.AppendEncode(text[len(text):], id[:])
		text = strconv.AppendInt(append(text, "tenant-"...), int64(math.Exp(float64(sandbox>>11)/(1<<53)*tenants)), 10)
		names, given := ident.Borrow(text), &terms[byte(sandbox)]
		shape := event.Shape{Sandbox: names[:2*len(id)], Tenant: names[2*len(id):], Sizes: given.Sizes}
		if isUsage {
			kind, shape.Sizes, shape.Meters, shape.Dimensions = event.Usage, nil, meters, given.Dimensions
			c.Amounts = append(c.Amounts, 100)
		} else if f.rich && !kind.IsStop() {
			shape.MoreSizes, shape.Dimensions = given.MoreSizes, given.Dimensions
		}
		c.Times = append(c.Times, f.from.Add(time.Duration(beat)*fleetBeat+fleetBeat*time.Duration(i)/time.Duration(count)))
		c.Types, c.Refs, c.Shapes = append(c.Types, kind), append(c.Refs, uint16(i)), append(c.Shapes, shape)
	}
	return reader.Batch{Producer: event.Producer{Host: "host-" + strconv.Itoa(host), Epoch: 1}, FirstSeq: event.Seq(1 + beat*count), Columns: c}
}

// fleetCell serves some of a fleet's hosts. The index of a cursor counts pages.
type fleetCell struct {
	fakeCell
	fleet        *fleet
	first, pages int                   // its first host, and how many pages a beat takes
	tallies      []event.Tally         // of each page that has been made
	held         int                   // the most pages that the biller holds
	heldTenants  map[string]event.Time // if set, a host that has these tenants is absent from liveFrom on
	killAt       event.Time            // if set, the stream fails there once, which ends the biller with no last checkpoint
}

var errKilled = errors.New("killed")

func (c *fleetCell) each(ctx context.Context, options reader.StreamOptions, visit func(*reader.Page) error) error {
	f, index := c.fleet, int(options.From.Index)
	timeOf := func(index int) event.Time { return f.from.Add(time.Duration(index/c.pages) * fleetBeat) }
	opening := reader.Page{Cursor: cell.Cursor{Cell: c.id, Life: 1, Index: uint64(index)}}
	if index > 0 {
		opening.Watermark = timeOf(index)
	}
	err := visit(&opening)
	room := make([][hostsPerPage]event.Columns, c.held+2) // older pages are used again
	for ; err == nil; index++ {
		if now := timeOf(index); now >= f.liveFrom {
			<-f.warmed
			clock.Sleep(ctx, time.Until(f.due(now.Add(fleetBeat*time.Duration(index%c.pages+1)/time.Duration(c.pages)))))
		}
		if timeOf(index) == c.killAt {
			c.killAt = event.Unset
			return errKilled
		}
		page := &reader.Page{Cursor: cell.Cursor{Cell: c.id, Life: 1, Index: uint64(index + 1)}, Watermark: timeOf(index + 1), Level: 2}
		for i := range hostsPerPage {
			page.Batches = append(page.Batches, f.batch(&room[index%len(room)][i], c.first+index%c.pages*hostsPerPage+i, index/c.pages))
		}
		c.seal(page, index)
		c.hold(page)
		if page.Watermark < f.liveFrom.Add(f.stall) {
			page.Watermark = min(page.Watermark, f.liveFrom)
		}
		err = visit(page)
	}
	return err
}

// seal counts a page's events, and gives it the manifest of a window that it ends.
func (c *fleetCell) seal(page *reader.Page, index int) {
	start := page.Batches[0].Times[0].Window(c.window)
	m := cell.Manifest{Start: start, End: start.Add(c.window), Sealed: true}
	if index == len(c.tallies) {
		c.tallies = append(c.tallies, page.Tally(&m))
	}
	if page.Watermark == m.End {
		for _, tally := range c.tallies[max(int(start.Sub(c.fleet.from)/fleetBeat), 0)*c.pages : index+1] {
			m.Add(tally)
		}
		page.Sealed = []cell.Manifest{m}
	}
}

// hold makes a page one of a cell whose watermark an absent host holds, if this is such a cell.
func (c *fleetCell) hold(page *reader.Page) {
	if c.heldTenants == nil || page.Watermark <= c.fleet.liveFrom {
		return
	}
	for _, m := range page.Sealed {
		page.Early = &cell.Early{Frontier: m.End, HeldTenants: c.heldTenants, Tally: m.Tally}
	}
	page.Watermark, page.Sealed = c.fleet.liveFrom, nil
}

// BenchmarkFleet gives the biller's share of the slowest close, its CPU and its live heap, with two cells that
// cost nothing. A case takes about a minute. With -v the biller logs each stage.
func BenchmarkFleet(b *testing.B) {
	for _, c := range []fleetCase{
		{"short", fleet{window: 30 * time.Second, every: 5 * time.Second, rich: true}, false, 0},
		{"shortest", fleet{window: 10 * time.Second, every: 3 * time.Second, rich: true}, false, 0},
		{"short-plain", fleet{window: 30 * time.Second, every: 5 * time.Second}, false, 0},
		{"hour-distant", fleet{window: time.Hour, every: 5 * time.Second, rich: true}, true, 0},
		{"hour-distant-plain", fleet{window: time.Hour, every: 5 * time.Second}, true, 0},
		{"held", fleet{window: 30 * time.Second, every: 5 * time.Second, rich: true, absence: true}, false, 0},
		{"short-killed", fleet{window: 30 * time.Second, every: 5 * time.Second, rich: true}, false, fleetBeat},
		{"killed", fleet{window: 2 * time.Minute, every: 25 * time.Second}, false, fleetBeat},
	} {
		b.Run(c.name, c.run)
	}
}

type fleetCase struct {
	name string
	fleet
	distant bool          // whether the database is PostgreSQL, 7 ms away, and not SQLite
	killed  time.Duration // if set, the biller is killed so long before the last window ends, and restarted at once
}

func (c fleetCase) run(b *testing.B) {
	const live, bytesPerSandbox, forPages = 30 * time.Second, 7 << 30 / 10_000_000, 256 << 20
	f, end := &c.fleet, billingtest.Start.Add(time.Hour)
	f.perHost, f.liveFrom, f.warmed = 5000, end.Add(-live), make(chan struct{})
	f.from = f.liveFrom.Add(-4 * f.every)
	var sources []source
	for i := range 2 {
		pages := max(*fleetSandboxes/f.perHost/hostsPerPage/2, 1)
		sources = append(sources, &fleetCell{fakeCell: fakeCell{id: uint64('a' + i), window: f.window}, fleet: f, first: i * pages * hostsPerPage, pages: pages})
	}
	if c.killed > 0 {
		sources[0].(*fleetCell).killAt = end.Add(-c.killed)
	}
	config := Config{DB: filepath.Join(b.TempDir(), "bills.db"), ScratchDir: b.TempDir(), Memory: 1<<30 + int64(*fleetSandboxes)*bytesPerSandbox}
	sized, page := &biller{Config: config, sources: sources}, reader.Page{Batches: []reader.Batch{f.batch(new(event.Columns), 0, 0)}}
	for _, s := range sources {
		s.(*fleetCell).held = int(sized.queuedEvents() / sized.weight(&page) / hostsPerPage)
	}
	if c.distant {
		config.DB = distantPostgres(b, 7*time.Millisecond)
	}
	if testing.Verbose() {
		config.Log = slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelDebug}))
	}
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(HeapLimit(config.Memory) + forPages))
	ctx, stop := context.WithCancel(b.Context())
	defer stop()
	if f.beside != nil {
		defer f.beside(ctx, f, &config)(b)
		defer stop()
	}
	var slowest, cpu time.Duration
	goLive := sync.OnceFunc(func() {
		time.AfterFunc(time.Duration(*fleetSandboxes)*time.Microsecond, func() {
			profileFleet("cpu", pprof.StartCPUProfile)
			f.liveAt, cpu = time.Now(), cpuTime()
			close(f.warmed)
		})
	})
	config.OnWatermark = func(t event.Time) {
		if t >= f.liveFrom {
			goLive()
		}
	}
	config.OnClosed = func(_, closed event.Time) {
		if closed > f.liveFrom {
			slowest = max(slowest, time.Since(f.due(closed)))
		}
		if closed == end {
			reportFleet(b, slowest, (cpuTime()-cpu).Seconds()/time.Since(f.liveAt).Seconds())
			stop()
		}
	}
	if c.absence {
		held := map[string]event.Time{}
		for _, shape := range f.batch(new(event.Columns), 0, 0).Shapes {
			held[shape.Tenant] = f.liveFrom
		}
		sources[0].(*fleetCell).heldTenants, config.ByTenant = held, true
		config.OnClosedEarly = func(closed billing.Progress) { config.OnClosed(event.Unset, closed.Through) }
	}
	for ctx.Err() == nil {
		if err := run(ctx, config, sources); ctx.Err() == nil && !errors.Is(err, errKilled) {
			b.Fatal(err)
		}
	}
}

func reportFleet(b *testing.B, slowest time.Duration, cores float64) {
	pprof.StopCPUProfile()
	var memory runtime.MemStats
	runtime.GC()
	runtime.GC() // empties the pools
	runtime.ReadMemStats(&memory)
	profileFleet("heap", pprof.WriteHeapProfile)
	b.ReportMetric(slowest.Seconds()*1e3, "close-ms")
	b.ReportMetric(cores, "cores")
	b.ReportMetric(float64(memory.HeapAlloc>>20), "live-MiB")
	b.ReportMetric(float64(memory.Sys>>20), "peak-MiB")
	b.ReportMetric(0, "ns/op")
}

func profileFleet(kind string, write func(io.Writer) error) {
	if *fleetProfile != "" {
		_ = write(testkit.Must(os.Create(*fleetProfile + "." + kind))) // it fails only beside -cpuprofile
	}
}
