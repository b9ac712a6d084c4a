package billdb

import (
	"context"
	"fmt"
	"slices"
	"time"
)

// Cell identifies a cell.
type Cell struct {
	ID   uint64 `json:"id,string"`
	Name string `json:"name"`
}

// Pin is what a database bills. It is fixed by the first biller.
type Pin struct {
	Cells         []Cell `json:"cells"` // a cell's place here is its slot, for good
	WindowSeconds int64  `json:"window_seconds"`
	// Reader is the name under which the billers of this database register with the cells.
	Reader string `json:"reader"`
}

// Window is the length of the windows.
func (p *Pin) Window() time.Duration { return time.Duration(p.WindowSeconds) * time.Second }

// Pin records want if the database is new, and otherwise checks that it bills the same cells and
// window. It returns the pin in force.
func (db *DB) Pin(ctx context.Context, want Pin) (have Pin, err error) {
	err = db.transact(ctx, nil, func(tx *transaction) error {
		if _, err := tx.ExecContext(ctx, "UPDATE biller SET pin = $1 WHERE pin = ''", jsonText(want)); err != nil {
			return err
		}
		return tx.QueryRowContext(ctx, "SELECT pin FROM biller").Scan(asJSON{&have})
	})
	if err != nil {
		return have, err
	}
	for _, c := range have.Cells {
		if !slices.Contains(want.Cells, c) {
			return have, fmt.Errorf("the database bills cell %q (id %d), which no --store names", c.Name, c.ID)
		}
	}
	for _, c := range want.Cells {
		if !slices.Contains(have.Cells, c) {
			return have, fmt.Errorf("the database does not bill cell %q (id %d); its cells are fixed, so use another --db", c.Name, c.ID)
		}
	}
	if have.WindowSeconds != want.WindowSeconds {
		return have, fmt.Errorf("the database has windows of %ds, and the cells of %ds", have.WindowSeconds, want.WindowSeconds)
	}
	return have, nil
}
