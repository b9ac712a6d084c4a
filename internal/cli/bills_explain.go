package cli

import (
	"cmp"
	"context"
	"errors"
	"math"
	"math/big"
	"runtime"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billdb"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/billing/rules"
	"github.com/larchpoint/plimsoll/internal/biller/billing/sets"
	"github.com/larchpoint/plimsoll/internal/biller/meters"
	"github.com/larchpoint/plimsoll/internal/biller/spread"
	totals "github.com/larchpoint/plimsoll/internal/biller/sums"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/reader"
)

// explained is a record of --explain: a stay, or else the meters that a sandbox has with one set of dimensions.
type explained struct {
	billing.Stay
	meters *totals.Total
}

func (l *listing) printStays(ctx context.Context) error {
	stays, err := l.explain(ctx)
	if err != nil {
		return err
	}
	metered, err := l.explainMeters(ctx)
	if err != nil {
		return err
	}
	var records []explained
	for _, stay := range stays {
		records = append(records, explained{Stay: stay})
	}
	records = append(records, metered...)
	if len(records) == 0 {
		if err := l.checkExplained(ctx); err != nil {
			return err
		}
	}
	slices.SortStableFunc(records, func(a, b explained) int { return cmp.Compare(a.Sandbox, b.Sandbox) })
	names := []string{"tenant", "sandbox", "cell", "host", "from", "to", "began", "ended", "running_us", "vcpu_milli_us", "memory_mib_us"}
	if len(l.MetersFrom) > 0 {
		names = append(names, "sizes_us", "sizes", "dimensions", "values")
	} else {
		names = append(names, l.ifSized("sizes_us", "sizes", "dimensions")...)
	}
	l.out.header(names...)
	for _, s := range records {
		cell, began, values := "", "meters", map[string]*big.Int(nil)
		if s.meters == nil {
			cell, began = l.pin.Cells[s.Cell].Name, s.Began.String()
		} else {
			values = s.meters.Whole().Values
		}
		err := l.out.write(l.Tenant, s.Sandbox, cell, s.Name, s.From, s.To, began, s.Ended,
			exactInt{s.Running.Big()}, exactInt{s.Sized[rules.VCPU].Big()}, exactInt{s.Sized[rules.Memory].Big()},
			sums(s.SizesTimes(s.Running)), sums(s.SizesTimes(billing.Sum{1})), object(s.Dimensions.Map()), sums(values))
		if err != nil {
			return err
		}
	}
	return nil
}

func (l *listing) explain(ctx context.Context) ([]billing.Stay, error) {
	if l.From >= l.closedThrough() {
		return nil, nil
	}
	return explainPatiently(ctx, l.db, l.pin, l.Tenant, l.Sandbox, l.From, l.end)
}

// explainPatiently gives a running biller a little time to save the stays of a window that it has just closed.
func explainPatiently(ctx context.Context, db *billdb.DB, pin billdb.Pin, tenant, sandbox string, from, to event.Time) ([]billing.Stay, error) {
	const patience, pause = 10 * time.Second, 100 * time.Millisecond
	options := billing.Options{Cells: len(pin.Cells), Window: pin.Window(), Spread: spread.Tasks, Workers: runtime.GOMAXPROCS(0)}
	for began := time.Now(); ; clock.Sleep(ctx, pause) {
		stays, err := db.ExplainSandbox(ctx, options, tenant, sandbox, from, to)
		if _, lags := errors.AsType[*billdb.LagError](err); !lags || time.Since(began) > patience {
			return stays, err
		}
	}
}

// explainMeters reads them from the cells. If none is given, it only notes that there are meters.
func (l *listing) explainMeters(ctx context.Context) ([]explained, error) {
	if len(l.MetersFrom) == 0 {
		var billed totals.Total
		err := l.db.AddTenantRows(ctx, l.Tenant, billdb.Span{From: l.From, To: l.end, ByDayUntil: l.end}, func(string, event.Time) *totals.Total { return &billed })
		if len(billed.Whole().Values) > 0 {
			l.notef("the tenant also has meters, which only the cells have by sandbox: add a --meters-from for each cell")
		}
		return nil, err
	}
	type key struct {
		sandbox    string
		dimensions sets.Dimensions
	}
	var records []explained
	places, count := map[key]int{}, 0
	defer l.progress.clear()
	q := meters.Query{Tenant: l.Tenant, Sandbox: l.Sandbox, From: l.From, To: l.end, Billed: l.closedThrough()}
	network := netFlags{TLSDir: l.TLSDir, Insecure: l.Insecure}
	err := network.readMeters(ctx, l.db, l.MetersFrom, q, func(use meters.Use) error {
		at, known := places[key{use.Sandbox, use.Dimensions}]
		if !known {
			at, places[key{use.Sandbox, use.Dimensions}] = len(records), len(records)
			records = append(records, explained{billing.Stay{Sandbox: use.Sandbox, Dimensions: use.Dimensions, From: math.MaxInt64}, new(totals.Total)})
		}
		r := &records[at]
		r.From, r.To = min(r.From, use.Time), max(r.To, use.Time)
		r.meters.AddMeter(use.Name, use.Amount)
		count++
		l.progress.show("Read", count, "meters", 0)
		return nil
	})
	slices.SortFunc(records, func(a, b explained) int { return cmp.Compare(a.Dimensions, b.Dimensions) })
	return records, err
}

// readMeters is meters.Read for the cells of a flag.
func (f *netFlags) readMeters(ctx context.Context, db *billdb.DB, from []cellTargets, q meters.Query, visit func(meters.Use) error) error {
	var cells []*reader.Client
	for _, target := range slices.Concat(from...) {
		client, err := f.openReader(target)
		if err != nil {
			return err
		}
		defer func() { _ = client.Close() }()
		cells = append(cells, client)
	}
	return meters.Read(ctx, db, cells, q, visit)
}
