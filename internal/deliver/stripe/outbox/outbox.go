// Package outbox is the Stripe receiver's part of the delivery's state: the rows that have become
// meter events, the remainders of their conversion, and each event from before it is sent.
package outbox

import (
	"context"
	"database/sql"
	"errors"
	"sync"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/deliver/state"
)

// Times are seconds since 1970, except window_start, which is in microseconds.
const schema = `
	CREATE TABLE IF NOT EXISTS stripe_facts (name TEXT PRIMARY KEY, value INTEGER NOT NULL) WITHOUT ROWID;
	CREATE TABLE IF NOT EXISTS stripe_rows (window_end INTEGER, id TEXT, digest INTEGER NOT NULL, waiting TEXT NOT NULL,
		tenant TEXT NOT NULL, awaited INTEGER NOT NULL, PRIMARY KEY (window_end, id)) WITHOUT ROWID;
	CREATE TABLE IF NOT EXISTS stripe_remainders (series TEXT PRIMARY KEY, amount TEXT NOT NULL) WITHOUT ROWID;
	CREATE TABLE IF NOT EXISTS stripe_events (number INTEGER PRIMARY KEY, identifier TEXT NOT NULL, tenant TEXT NOT NULL,
		window_start INTEGER NOT NULL, window_end INTEGER NOT NULL, customer TEXT NOT NULL, event_name TEXT NOT NULL,
		dimensions TEXT NOT NULL, value TEXT NOT NULL, time INTEGER NOT NULL, meter TEXT NOT NULL DEFAULT '',
		first_tried INTEGER NOT NULL DEFAULT 0, tried INTEGER NOT NULL DEFAULT 0, failures INTEGER NOT NULL DEFAULT 0, carried INTEGER NOT NULL,
		sent INTEGER NOT NULL DEFAULT 0, listed TEXT NOT NULL DEFAULT '', due INTEGER NOT NULL DEFAULT 0, origin TEXT, alias TEXT NOT NULL DEFAULT '');
	CREATE INDEX IF NOT EXISTS stripe_events_by_time ON stripe_events (customer, event_name, time);
	CREATE INDEX IF NOT EXISTS stripe_events_unsent ON stripe_events (due) WHERE NOT sent;
	CREATE INDEX IF NOT EXISTS stripe_events_in_doubt ON stripe_events (customer, event_name, time / 60) WHERE NOT sent AND tried > 0;
	CREATE TABLE IF NOT EXISTS stripe_comparisons (start INTEGER, period_end INTEGER, customer TEXT, meter TEXT, event_name TEXT NOT NULL,
		tenant TEXT NOT NULL, due INTEGER NOT NULL, listed INTEGER NOT NULL DEFAULT 0, PRIMARY KEY (start, period_end, customer, meter)) WITHOUT ROWID;
	CREATE INDEX IF NOT EXISTS stripe_comparisons_due ON stripe_comparisons (due);
	CREATE TABLE IF NOT EXISTS stripe_agreements (customer TEXT, event_name TEXT, since INTEGER NOT NULL, expires INTEGER NOT NULL,
		agrees INTEGER NOT NULL, PRIMARY KEY (customer, event_name)) WITHOUT ROWID;
	CREATE TABLE IF NOT EXISTS stripe_doubts (customer TEXT, event_name TEXT, tenant TEXT NOT NULL, value TEXT NOT NULL, kind TEXT NOT NULL DEFAULT '',
		key TEXT NOT NULL DEFAULT '', due INTEGER NOT NULL DEFAULT 0, settled_usage TEXT NOT NULL DEFAULT '0',
		settled_credits TEXT NOT NULL DEFAULT '0', PRIMARY KEY (customer, event_name)) WITHOUT ROWID;
	CREATE INDEX IF NOT EXISTS stripe_doubts_due ON stripe_doubts (due);
	CREATE TABLE IF NOT EXISTS stripe_settled (id TEXT PRIMARY KEY) WITHOUT ROWID;
	CREATE TABLE IF NOT EXISTS stripe_entries (one INTEGER PRIMARY KEY, entries TEXT NOT NULL, since INTEGER NOT NULL);
	CREATE TABLE IF NOT EXISTS stripe_fixed (free INTEGER, name TEXT, until INTEGER NOT NULL, PRIMARY KEY (free, name)) WITHOUT ROWID;
	CREATE TABLE IF NOT EXISTS stripe_open_rows (id TEXT PRIMARY KEY, window_start INTEGER NOT NULL, window_end INTEGER NOT NULL,
		tenant TEXT NOT NULL, awaits TEXT NOT NULL, notes TEXT NOT NULL, content BLOB NOT NULL);
	CREATE INDEX IF NOT EXISTS stripe_open_rows_awaiting ON stripe_open_rows (awaits, window_start);
	CREATE TABLE IF NOT EXISTS stripe_tenants (tenant TEXT PRIMARY KEY, billed INTEGER NOT NULL, changed_through INTEGER NOT NULL) WITHOUT ROWID;
	CREATE TABLE IF NOT EXISTS stripe_skipped (window_start INTEGER PRIMARY KEY, fate INTEGER NOT NULL);
	CREATE TABLE IF NOT EXISTS stripe_combinations (scope TEXT, hour INTEGER, dimensions TEXT, ordinal INTEGER NOT NULL,
		PRIMARY KEY (scope, hour, dimensions), UNIQUE (scope, hour, ordinal)) WITHOUT ROWID`

// Outbox is the receiver's tables. Its methods may be called from several goroutines.
type Outbox struct {
	store *state.Store

	committing sync.Mutex // held while a group is written
	mu         sync.Mutex // guards next
	next       *group     // the changes that wait for the next transaction
}

// group is changes that share a transaction, and so one sync of the disk.
type group struct {
	changes []func(*Tx) error
	done    chan struct{}
	err     error
}

// Open creates the tables, if the state has none.
func Open(ctx context.Context, store *state.Store) (*Outbox, error) {
	o := &Outbox{store: store}
	return o, o.Update(ctx, func(tx *Tx) error {
		if _, err := tx.tx.ExecContext(ctx, schema); err != nil {
			return err
		}
		return tx.upgrade()
	})
}

// Update runs change in a transaction, which is on disk when Update returns nil. Concurrent calls
// share a transaction, and fail together.
func (o *Outbox) Update(ctx context.Context, change func(*Tx) error) error {
	o.mu.Lock()
	leads := o.next == nil
	if leads {
		o.next = &group{done: make(chan struct{})}
	}
	g := o.next
	g.changes = append(g.changes, change)
	o.mu.Unlock()
	if leads {
		g.err = o.commit(ctx, g)
		close(g.done)
	}
	<-g.done
	return g.err
}

func (o *Outbox) commit(ctx context.Context, g *group) error {
	o.committing.Lock()
	defer o.committing.Unlock()
	o.mu.Lock()
	o.next = nil
	o.mu.Unlock()
	if err := ctx.Err(); err != nil {
		return err
	}
	// The driver starts a goroutine for each statement whose context can be cancelled.
	ctx = context.WithoutCancel(ctx)
	return o.store.Update(ctx, func(begun *sql.Tx) error {
		tx := &Tx{ctx: ctx, tx: begun, prepared: map[string]*sql.Stmt{}}
		for _, change := range g.changes {
			if err := change(tx); err != nil {
				return err
			}
		}
		return nil
	})
}

// Tx is a transaction on the outbox.
type Tx struct {
	ctx      context.Context
	tx       *sql.Tx
	prepared map[string]*sql.Stmt
}

func (t *Tx) prepare(text string) (statement *sql.Stmt, err error) {
	if t.prepared[text] == nil {
		t.prepared[text], err = t.tx.PrepareContext(t.ctx, text)
	}
	return t.prepared[text], err
}

func (t *Tx) exec(text string, arguments ...any) error {
	statement, err := t.prepare(text)
	if err != nil {
		return err
	}
	_, err = statement.ExecContext(t.ctx, arguments...)
	return err
}

// scan reads a query's first row into fields, and leaves them as they are if there is no row.
func (t *Tx) scan(fields []any, text string, arguments ...any) (found bool, err error) {
	statement, err := t.prepare(text)
	if err != nil {
		return false, err
	}
	err = statement.QueryRowContext(t.ctx, arguments...).Scan(fields...)
	if errors.Is(err, sql.ErrNoRows) {
		return false, nil
	}
	return err == nil, err
}

// List saves a finding.
func (t *Tx) List(f state.Finding) error { return f.Put(t.ctx, t.tx) }

// Unlist deletes a finding.
func (t *Tx) Unlist(kind, key string) error {
	return state.Finding{Kind: kind, Key: key}.Clear(t.ctx, t.tx)
}

// UnlistBefore deletes the findings of one kind whose windows start before a time.
func (t *Tx) UnlistBefore(kind string, start event.Time) error {
	return t.exec("DELETE FROM findings WHERE kind = ? AND window_start < ?", kind, int64(start))
}

// Relist replaces every finding of one kind.
func (t *Tx) Relist(kind string, details map[string]string) error {
	if err := t.exec("DELETE FROM findings WHERE kind = ?", kind); err != nil {
		return err
	}
	for key, detail := range details {
		if err := t.List(state.Finding{Kind: kind, Key: key, Detail: detail}); err != nil {
			return err
		}
	}
	return nil
}

// PinSandbox records at its first call whether the state is used with a sandbox, and returns that record.
func (t *Tx) PinSandbox(sandbox bool) (pinned bool, err error) {
	const pin = "INSERT INTO stripe_facts VALUES ('sandbox', ?) ON CONFLICT DO UPDATE SET value = value RETURNING value"
	_, err = t.scan([]any{&pinned}, pin, sandbox)
	return pinned, err
}

// Wake makes every held event, doubt and listed check due.
func (t *Tx) Wake() error {
	if err := t.exec("UPDATE stripe_events SET due = 0 WHERE NOT sent AND due > 0"); err != nil {
		return err
	}
	if err := t.exec("UPDATE stripe_doubts SET due = 0"); err != nil {
		return err
	}
	return t.exec("UPDATE stripe_comparisons SET due = 0 WHERE listed")
}

// Admit counts a combination of dimensions in a scope, such as a customer's meter, and in an hour,
// or for good if hour is 0. It reports false if the combination is new and the limit is reached.
func (t *Tx) Admit(scope string, hour int64, dimensions Dimensions, limit int) (bool, error) {
	var ordinal int
	const find = "SELECT ordinal FROM stripe_combinations WHERE scope = ? AND hour = ?"
	known, err := t.scan([]any{&ordinal}, find+" AND dimensions = ?", scope, hour, dimensions)
	if known || err != nil {
		return known, err
	}
	if _, err := t.scan([]any{&ordinal}, find+" ORDER BY ordinal DESC LIMIT 1", scope, hour); err != nil || ordinal >= limit {
		return false, err
	}
	return true, t.exec("INSERT INTO stripe_combinations VALUES (?, ?, ?, ?)", scope, hour, dimensions, ordinal+1)
}
