package billdb

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/billing/history"
	"github.com/larchpoint/plimsoll/internal/biller/billing/ident"
	"github.com/larchpoint/plimsoll/internal/biller/core"
	"github.com/larchpoint/plimsoll/internal/biller/migrate"
)

func pageTable(pages []history.Page) *table {
	t := &table{name: "pages", columns: []string{"file", "last", "data"}}
	for _, page := range pages {
		t.add(page.File, page.Last, page.Data)
	}
	return t
}

// pageStore is a history.Store. Only one that is in a transaction can Put.
type pageStore struct {
	ctx context.Context
	db  *DB
	querier
}

// Pages returns a store that reads the committed pages.
func (db *DB) Pages(ctx context.Context) history.Store { return pageStore{ctx, db, db.sql} }

func (p pageStore) Put(pages []history.Page) error {
	return p.db.insert(p.ctx, p.querier.(*transaction), pageTable(pages))
}

func (p pageStore) Scan(file, from int64, limit int) ([]history.Page, error) {
	query := "SELECT file, last, data FROM " + p.db.everyPage() + " WHERE file = $1 AND last >= $2 ORDER BY last LIMIT $3"
	return all(p.ctx, p, query, []any{file, from, limit}, scanPage)
}

// Find is only for the archive, which is never in a bin.
func (p pageStore) Find(files, numbers []int64) ([]history.Page, error) {
	query := fmt.Sprintf(`SELECT pages.file, pages.last, data FROM (
		SELECT DISTINCT files.value AS file, (SELECT min(last) FROM pages WHERE file = files.value AND last >= numbers.value) AS last
		FROM (`+p.db.numbersIn+`) AS files, (`+p.db.numbersIn+`) AS numbers
	) AS wanted CROSS JOIN pages WHERE pages.file = wanted.file AND pages.last = wanted.last`, "$1", "$2")
	return all(p.ctx, p, query, []any{jsonText(files), jsonText(numbers)}, scanPage)
}

func scanPage(rows *sql.Rows) (page history.Page, err error) {
	err = rows.Scan(&page.File, &page.Last, &page.Data)
	return page, err
}

// ErrNoHistory says that the database does not have the steps for all of some time.
var ErrNoHistory = errors.New("the database has no stays")

// LagError says that the last checkpoint is before the time that was asked about.
type LagError struct{ AsOf event.Time }

func (e *LagError) Error() string {
	return fmt.Sprintf("the biller has saved stays only up to %v; it saves them every few minutes, and when it stops", e.AsOf)
}

// Explain is billing.Explain on the last checkpoint. That must have reached to, and every
// adjustment for that time.
func (db *DB) Explain(ctx context.Context, options billing.Options, tenant string, from, to event.Time) (stays []billing.Stay, err error) {
	if db.released {
		return nil, fmt.Errorf("%w until `plimsoll tally` has upgraded it", ErrNoHistory)
	}
	var reached event.Time
	err = db.transact(ctx, snapshot, func(tx *transaction) error {
		_, checkpoints, err := check(ctx, tx)
		if err != nil {
			return err
		}
		if len(checkpoints) == 0 {
			return &LagError{}
		}
		last := checkpoints[len(checkpoints)-1]
		if reached = last.Reached(tenant); reached < to {
			return &LagError{reached}
		}
		if err := checkHistory(last, from, options.Window); err != nil {
			return err
		}
		options.Pages, options.Legacy = pageStore{ctx, db, tx}, migrate.Legacy{}
		stays, err = billing.Explain(options, last.State, tenant, max(from, last.Since), to)
		return err
	})
	if err != nil {
		return nil, err
	}
	for a, err := range db.Adjustments(ctx, tenant, reached.Window(options.Window), event.Unset) {
		if err != nil {
			return nil, err
		}
		if from.Window(options.Window) <= a.For && a.For < to {
			return nil, &LagError{reached}
		}
	}
	return stays, nil
}

// checkHistory returns ErrNoHistory unless a checkpoint has all the stays from a time on.
func checkHistory(last *core.Checkpoint, from event.Time, window time.Duration) error {
	if from < last.Since && last.UpgradedCells > 0 {
		return fmt.Errorf("%w from before it was upgraded; give --from %v or later", ErrNoHistory, last.Since)
	}
	if f := last.Forgetting; f.Forgot && from < f.Done {
		return fmt.Errorf("%w from the time that `tally --history` has forgotten; give --from %v or later", ErrNoHistory, core.Ceiling(f.Done, window))
	}
	return nil
}

// SavedStays is billing.ExplainShards on the last checkpoint, however old. It also returns how far that has billed the tenant.
func (db *DB) SavedStays(ctx context.Context, tenant string, shards ident.ShardRange, from, to event.Time) (stays []billing.Stay, reached event.Time, err error) {
	pin, err := db.Pinned(ctx)
	if err != nil {
		return nil, event.Unset, err
	}
	err = db.transact(ctx, snapshot, func(tx *transaction) error {
		_, checkpoints, err := check(ctx, tx)
		if err != nil || len(checkpoints) == 0 {
			return err
		}
		last := checkpoints[len(checkpoints)-1]
		if reached = last.Reached(tenant); reached <= from {
			return nil
		}
		if err := checkHistory(last, from, pin.Window()); err != nil {
			return err
		}
		options := billing.Options{Cells: len(pin.Cells), Window: pin.Window(), Pages: pageStore{ctx, db, tx}, Legacy: migrate.Legacy{}}
		stays, err = billing.ExplainShards(options, last.State, tenant, shards, max(from, last.Since), to)
		return err
	})
	return stays, reached, err
}
