package billdb

import (
	"context"
	"database/sql"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billdb/billtext"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/core"
)

// Table closed_tenants says how far each tenant's windows are closed, where that is beyond
// biller.closed_through. The row whose tenant is empty stands for all that have no row, and is there
// from the first run that closes by tenant. Table parts counts the events of the rows closed early.
// Table part_names has the names of what had been read of a window when so many of its events were in such rows.

// Closed is how far the bills reach at one commit.
type Closed struct {
	Whole    event.Time       // the end of the last window that is closed for every tenant, or was left out
	Tenants  billing.Progress // at least Whole for each
	ByTenant bool             // whether a biller has ever been told to close by tenant
	Commit   int64

	writer string // of that commit
}

// Includes reports whether every row that was closed at an earlier time is closed now.
func (c Closed) Includes(earlier Closed) bool {
	return c.Whole >= earlier.Whole && c.Tenants.Max(earlier.Tenants).Equal(c.Tenants.Max(billing.Progress{}))
}

// Closed reads how far the bills reach.
func (db *DB) Closed(ctx context.Context) (c Closed, err error) {
	err = db.transact(ctx, snapshot, func(tx *transaction) (err error) {
		c, err = db.readClosed(ctx, tx)
		return err
	})
	return c, err
}

func (db *DB) readClosed(ctx context.Context, q querier) (c Closed, err error) {
	if db.released {
		err = q.QueryRowContext(ctx, "SELECT closed_through FROM biller").Scan(&c.Whole)
		c.Tenants.Through, c.Commit = c.Whole, int64(c.Whole)
		return c, err
	}
	h, err := readHead(ctx, q)
	if err != nil {
		return c, err
	}
	early, byTenant, err := readProgress(ctx, q)
	return h.closed(early, byTenant), err
}

func (h head) closed(early billing.Progress, byTenant bool) Closed {
	return Closed{
		Whole: h.closedThrough, Tenants: early.Max(billing.Progress{Through: h.closedThrough}), ByTenant: byTenant, Commit: h.commitNumber, writer: h.writer,
	}
}

// Closed returns how far the bills reach, with the Session's own commits.
func (s *Session) Closed() Closed { return s.closed(s.progress, s.byTenant) }

func readProgress(ctx context.Context, q querier) (p billing.Progress, found bool, err error) {
	p.Held = map[string]event.Time{}
	_, err = all(ctx, q, "SELECT tenant, closed_through FROM closed_tenants", nil, func(rows *sql.Rows) (through event.Time, err error) {
		var tenant string
		err = rows.Scan(&tenant, &through)
		p.Held[billtext.Unescape(tenant)] = through
		return through, err
	})
	p.Through, found = p.Held[""]
	delete(p.Held, "")
	return p, found, err
}

// loadEarly reads what has been closed early.
func (s *Session) loadEarly(ctx context.Context, q querier) (err error) {
	if s.early.Closed, s.byTenant, err = readProgress(ctx, q); err != nil {
		return err
	}
	s.progress = s.early.Closed
	s.early.Events, err = readParts(ctx, q)
	return err
}

// readParts counts the events in the early rows of each open window.
func readParts(ctx context.Context, q querier) (map[event.Time]uint64, error) {
	billed := map[event.Time]uint64{}
	_, err := all(ctx, q, "SELECT window_start, events FROM parts", nil, func(rows *sql.Rows) (start event.Time, err error) {
		var events uint64
		err = rows.Scan(&start, &events)
		billed[start] += events
		return start, err
	})
	return billed, err
}

// checkEarly refuses rows of open windows that the other tables do not account for, and the reverse.
func checkEarly(ctx context.Context, q querier, h head, lastSheet event.Time) error {
	// The addition keeps the database from walking all the commits in search of an open window.
	const query = `SELECT coalesce((SELECT max(closed_through) FROM closed_tenants), 0), coalesce((SELECT max(commit_number) FROM sheets), 0),
		coalesce((SELECT max(commit_number + 0) FROM sheets WHERE window_start >= $1), 0), coalesce((SELECT max(commit_number) FROM parts), 0)`
	var through event.Time
	var lastCommit, lastEarlySheet, lastPart int64
	if err := q.QueryRowContext(ctx, query, int64(h.closedThrough)).Scan(&through, &lastCommit, &lastEarlySheet, &lastPart); err != nil {
		return err
	}
	switch end := max(h.closedThrough, through); {
	case lastSheet != event.Unset && lastSheet >= end:
		return contradiction("table `sheets` ends with window %v, and the other tables have closed none after %v", lastSheet, end)
	case lastEarlySheet != lastPart:
		return contradiction("the open windows' rows in table `sheets` end with commit %d, and table `parts` with commit %d", lastEarlySheet, lastPart)
	case lastCommit > h.commitNumber:
		return contradiction("table `sheets` has commit %d, and table `biller` ends with commit %d", lastCommit, h.commitNumber)
	}
	return nil
}

// CloseByTenant records that rows may be committed before their windows are.
func (s *Session) CloseByTenant(ctx context.Context) error {
	if s.byTenant {
		return nil
	}
	err := s.commit(ctx, s.head, func(tx *transaction) error { return s.db.writeProgress(ctx, tx, billing.Progress{}) })
	s.byTenant = err == nil
	return err
}

func (db *DB) writeProgress(ctx context.Context, tx *transaction, p billing.Progress) error {
	if err := tx.deleteFrom(ctx, "closed_tenants", "true"); err != nil {
		return err
	}
	rows := table{name: "closed_tenants"}
	rows.add("", int64(p.Through))
	for tenant, through := range p.Held {
		rows.add(billtext.Escape(tenant), int64(through))
	}
	if err := db.insert(ctx, tx, &rows); err != nil {
		return err
	}
	return tx.send(ctx, "INSERT INTO row_counts VALUES ($1, $2) ON CONFLICT (name) DO UPDATE SET total = excluded.total", progressSum, sumOfProgress(p))
}

// progressSum names the row of table row_counts that has the sum of the times in table closed_tenants. Tenants
// advance with no new row anywhere, so nothing else shows that the table is from another moment.
const progressSum = "sum of closed_tenants"

func sumOfProgress(p billing.Progress) int64 {
	sum := p.Through
	for _, through := range p.Held {
		sum += through // it may wrap
	}
	return int64(sum)
}

func checkProgress(ctx context.Context, q querier) error {
	var sum int64
	if err := q.QueryRowContext(ctx, "SELECT total FROM row_counts WHERE name = $1", progressSum).Scan(&sum); err != nil {
		return err
	}
	p, _, err := readProgress(ctx, q)
	if err == nil && sumOfProgress(p) != sum {
		return contradiction("table `closed_tenants` is from another moment than table `row_counts`")
	}
	return err
}

// writeParts records how far the parts among some windows have come, and forgets those of the windows that are now closed.
func (s *Session) writeParts(ctx context.Context, tx *transaction, windows []*core.Window, closedThrough event.Time) error {
	if !s.byTenant || len(windows) == 0 {
		return nil
	}
	var closed *billing.Progress
	for _, w := range windows {
		if w.Level != event.Unset {
			if err := tx.send(ctx, "UPDATE biller SET level_through = $1", int64(w.Level)); err != nil {
				return err
			}
		}
		if w.Closed != nil {
			closed = w.Closed
		}
	}
	if err := s.db.writePartLosses(ctx, tx, windows, closedThrough); err != nil {
		return err
	}
	if err := tx.deleteFrom(ctx, "parts", "window_start < $1", int64(closedThrough)); err != nil || closed == nil {
		return err
	}
	return s.db.writeProgress(ctx, tx, *closed)
}
