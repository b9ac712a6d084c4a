package billdb

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billdb/billtext"
	"github.com/larchpoint/plimsoll/internal/biller/sums"
)

// SumQuery asks for each tenant's total of the windows in [From, To), which must be closed.
type SumQuery struct {
	Tenant   string // if empty, every tenant that has a row
	From, To event.Time
	Lines    bool
	// AsUsed, if set, is the end of a closed window, and at least To. Each adjustment that was billed before it
	// then counts in the window that it is for, and not in the one that has it.
	AsUsed event.Time
	// Progress, if set, is told how many of the sheets have been visited.
	Progress func(done, of int)
}

// TenantsPerRead is about how many tenants are summed together. Their sheets are a run, and lie side by side in each window.
const TenantsPerRead = 1024

// mostSummers limits the sessions of one Sum, which share the database with the biller.
const mostSummers = 8

type totals = sums.Table[string, sums.Total]

// intoEach gives each tenant one Total, with up to so many lines.
func intoEach(t *totals, mostLines int) Into {
	return func(tenant string, _ event.Time) *sums.Total {
		_, total := t.At(tenant)
		total.MostLines = mostLines
		return total
	}
}

func (q *SumQuery) into(t *totals) Into {
	if q.Lines {
		return intoEach(t, math.MaxInt)
	}
	return intoEach(t, 0)
}

// Sum visits the totals a few sheets at a time, so its memory does not grow with the windows or the tenants.
// Under AsUsed it also holds a total for each tenant that has an adjustment across an end of the range.
func (db *DB) Sum(ctx context.Context, q SumQuery, visit func(tenant string, total *sums.Total) error) error {
	if db.released {
		return errors.New("a database of release 0.1 cannot be summed until `plimsoll tally` has upgraded it")
	}
	moved, err := db.sumMoved(ctx, &q)
	if err != nil {
		return err
	}
	inOrder := func(some map[string]*sums.Total) error {
		for _, tenant := range slices.Sorted(maps.Keys(some)) {
			if err := visit(tenant, some[tenant]); err != nil {
				return err
			}
		}
		return nil
	}
	err = db.sumBilled(ctx, &q, func(billed *totals) error {
		for tenant, total := range billed.All {
			if more := moved[tenant]; more != nil {
				total.Add(more)
				delete(moved, tenant)
			}
		}
		return inOrder(maps.Collect(billed.All))
	})
	if err != nil {
		return err
	}
	return inOrder(moved) // whose usage in the range was all billed later
}

// sumBilled sums runs of sheets on several cores, and visits them in order.
func (db *DB) sumBilled(ctx context.Context, q *SumQuery, visit func(*totals) error) error {
	span := Span{q.From, q.To, q.To}
	if q.Tenant != "" {
		var one totals
		if err := db.AddTenantRows(ctx, q.Tenant, span, q.into(&one)); err != nil {
			return err
		}
		return visit(&one)
	}
	pin, badPin := db.Pinned(ctx)
	_, sheets, err := db.countSheets(ctx)
	if err := cmp.Or(badPin, err); err != nil {
		return err
	}
	step, summers := db.sheetsPerRun(pin.Window()), min(runtime.GOMAXPROCS(0)+1, mostSummers)
	db.AddConnections(summers)
	defer db.AddConnections(-summers)
	group, ctx := errgroup.WithContext(ctx)
	results := make(chan chan *totals, summers-1) // and the one that is awaited
	group.Go(func() error {
		defer close(results)
		for first := int64(0); first < sheets; first += step {
			result := make(chan *totals, 1)
			select {
			case results <- result:
			case <-ctx.Done():
				return ctx.Err()
			}
			group.Go(func() error {
				var some totals
				err := db.AddRows(ctx, Sheets{first, first + step - 1}, span, q.into(&some))
				if err == nil {
					result <- &some
				}
				return err
			})
		}
		return nil
	})
	group.Go(func() error {
		var done int64
		for result := range results {
			select {
			case some := <-result:
				if err := visit(some); err != nil {
					return err
				}
			case <-ctx.Done():
				return ctx.Err()
			}
			if done = min(done+step, sheets); q.Progress != nil {
				q.Progress(int(done), int(sheets))
			}
		}
		return nil
	})
	return group.Wait()
}

// sumMoved returns what AsUsed adds to each tenant's rows: later adjustments for the range, less the range's own for earlier windows.
func (db *DB) sumMoved(ctx context.Context, q *SumQuery) (map[string]*sums.Total, error) {
	if q.AsUsed == event.Unset {
		return nil, nil
	}
	var moved totals
	add := func(from, to, forFrom, forTo event.Time) error {
		const isFor = " AND for_window_start >= $3 AND for_window_start < $4"
		args := []any{int64(from), int64(to), int64(forFrom), int64(forTo)}
		starts, err := readAll(ctx, db, "SELECT DISTINCT window_start FROM adjustment_sheets WHERE window_start >= $1 AND window_start < $2"+isFor, args, scanOne[int64])
		a := adding{db: db, tenant: q.Tenant}
		for i := 0; i < len(starts) && err == nil; i++ {
			args[0], args[1] = starts[i], starts[i]
			err = a.addBatch(ctx, "adjustment_sheets", "window_start BETWEEN $1 AND $2"+isFor, args, q.into(&moved))
		}
		return err
	}
	err := add(q.From, q.To, math.MinInt64, q.From)
	for _, total := range moved.All {
		total.Negate()
	}
	if err == nil {
		err = add(q.To, q.AsUsed, q.From, q.To)
	}
	return maps.Collect(moved.All), err
}

// CheckForSum is Check, without the counts of large tables that a Sum does not need. A Sum notices any page or piece
// that it lacks. And if a tenant's sheet is there for every window of the range, then that tenant lacks no row.
func (db *DB) CheckForSum(ctx context.Context, tenant string, from, to event.Time) error {
	const hasEverySheet = `SELECT NOT EXISTS (SELECT 1 FROM closed_tenants) AND (SELECT count(*) FROM windows WHERE window_start >= $2 AND window_start < $3) =
		(SELECT count(*) FROM sheets WHERE sheet = (SELECT sheet FROM tenants WHERE name = $1) AND window_start >= $2 AND window_start < $3)`
	spared := []string{"bill_pages", "line_pieces"}
	if tenant != "" && !db.released {
		found, err := readAll(ctx, db, hasEverySheet, append([]any{billtext.Escape(tenant)}, between(from, to)...), scanOne[bool])
		if err != nil {
			return err
		}
		if found[0] {
			spared = append(spared, "sheets", "tenants")
		}
	}
	return db.checkAllBut(ctx, spared)
}

// ProvenThrough returns how far the bills before end, which are closed, prove the windows before to.
func (db *DB) ProvenThrough(ctx context.Context, to, end event.Time) (event.Time, error) {
	last, err := db.LastWindow(ctx, cmp.Or(end, to))
	if last.IsComplete() {
		return to, err
	}
	return min(last.CompleteThrough, to), err
}
