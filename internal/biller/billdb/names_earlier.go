package billdb

import (
	"context"
	"database/sql"
	"maps"
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/runs"
)

// A part's names are those of every tenant's events. Each is billed when its tenant's window closes, but
// only if the cell is still in that life: the next may lack the event, or have it in another window. So
// before a commit from a new life, the names move to table earlier_names, with the tenants that were held.
// Release 0.2 kept no life, so its rows move at the first commit. The oldest files of format 3 lack part_names.

// Earlier is events of an earlier life of a cell. They were billed there, unless their tenant was held.
type Earlier struct {
	Names runs.Set
	Held  []string
}

// newLives returns, by slot, the lives of a write that the Session has not yet committed from.
func (s *Session) newLives(w *Write) map[int]uint64 {
	lives := map[int]uint64{}
	for _, n := range w.Names {
		lives[n.Slot] = n.Life
	}
	for _, window := range w.Windows {
		maps.Insert(lives, slices.All(window.Lives))
	}
	maps.DeleteFunc(lives, func(slot int, life uint64) bool {
		last, known := s.lives[slot]
		return !s.byTenant || known && last == life
	})
	return lives
}

// setEarlierAside moves the names that a cell's parts have from other lives than this.
func (s *Session) setEarlierAside(ctx context.Context, tx *transaction, slot int, life uint64) error {
	var found bool
	const others = "SELECT count(*) > 0 FROM part_names WHERE slot = $1 AND life <> $2" // a cell's rows are all of one life
	if err := tx.QueryRowContext(ctx, others, int64(slot), int64(life)).Scan(&found); err != nil || !found {
		return err
	}
	parts, err := readPartNames(ctx, tx, slot, event.Unset, event.MaxTime)
	if err != nil {
		return err
	}
	var next int64
	if err := tx.QueryRowContext(ctx, "SELECT count(*) FROM earlier_names").Scan(&next); err != nil {
		return err
	}
	var joined []Earlier
	closed := s.Closed().Tenants
	tenants := slices.Sorted(maps.Keys(closed.Held))
	for _, part := range parts {
		held := slices.DeleteFunc(slices.Clone(tenants), func(tenant string) bool { return closed.Of(tenant) > part.From })
		if len(joined) == 0 || len(joined[len(joined)-1].Held) < len(held) {
			joined = append(joined, Earlier{runs.Set{}, held})
		}
		joined[len(joined)-1].Names.AddAll(part.Names)
	}
	rows := table{name: "earlier_names"}
	for i, e := range joined {
		rows.add(next+int64(i), int64(slot), jsonText(e.Held), e.Names.Encode())
	}
	const empty = "UPDATE part_names SET names = $1, life = $2 WHERE slot = $3" // its count still holds
	if _, err := tx.ExecContext(ctx, empty, runs.Set{}.Encode(), int64(life), int64(slot)); err != nil {
		return err
	}
	return s.db.insert(ctx, tx, &rows)
}

func readEarlier(ctx context.Context, q querier, slot int) ([]Earlier, error) {
	if version, err := readVersion(ctx, q); err != nil || version < followVersion {
		return nil, err
	}
	const query = "SELECT held, names FROM earlier_names WHERE slot = $1 ORDER BY number"
	return all(ctx, q, query, []any{int64(slot)}, func(rows *sql.Rows) (e Earlier, err error) {
		var data []byte
		if err := rows.Scan(asJSON{&e.Held}, &data); err != nil {
			return e, err
		}
		e.Names, err = runs.Decode(data)
		return e, err
	})
}
