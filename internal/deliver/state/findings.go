package state

import (
	"context"

	"github.com/larchpoint/plimsoll/event"
)

// Finding is something that a receiver wants a person to look at, other than a refused row.
// It is listed and alerted on until it is cleared.
type Finding struct {
	Kind   string // one of a few names, such as "late_event"; it labels a metric
	Key    string // tells findings of one kind apart
	Window event.Time
	Tenant string
	Detail string
}

// PutFinding saves a finding, in place of any with the same kind and key.
func (s *Store) PutFinding(ctx context.Context, f Finding) error { return f.Put(ctx, s.db) }

// Put is PutFinding, for use in a transaction.
func (f Finding) Put(ctx context.Context, db Querier) error {
	_, err := db.ExecContext(ctx, "INSERT OR REPLACE INTO findings VALUES (?, ?, ?, ?, ?)", f.Kind, f.Key, int64(f.Window), f.Tenant, f.Detail)
	return err
}

// ClearFinding deletes a finding, if it exists.
func (s *Store) ClearFinding(ctx context.Context, kind, key string) error {
	return Finding{Kind: kind, Key: key}.Clear(ctx, s.db)
}

// Clear is ClearFinding, for use in a transaction.
func (f Finding) Clear(ctx context.Context, db Querier) error {
	_, err := db.ExecContext(ctx, "DELETE FROM findings WHERE kind = ? AND key = ?", f.Kind, f.Key)
	return err
}

// Findings returns every finding, in order of kind and key.
func (s *Store) Findings(ctx context.Context) ([]Finding, error) {
	const query = "SELECT kind, key, window_start, tenant, detail FROM findings ORDER BY kind, key"
	return QueryAll(ctx, s.db, func(f *Finding) []any { return []any{&f.Kind, &f.Key, &f.Window, &f.Tenant, &f.Detail} }, query)
}

// KindCount is how many findings there are of one kind.
type KindCount struct {
	Kind  string
	Count int
}

// CountFindings returns a count for each kind that has findings.
func (s *Store) CountFindings(ctx context.Context) ([]KindCount, error) {
	return QueryAll(ctx, s.db, func(k *KindCount) []any { return []any{&k.Kind, &k.Count} }, "SELECT kind, count(*) FROM findings GROUP BY kind")
}
