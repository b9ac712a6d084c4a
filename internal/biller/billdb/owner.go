package billdb

import (
	"context"
	"crypto/sha256"
	"fmt"
	"strings"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
)

// Owner names this database to the cells, so that its position there is its own even if another database has the
// same certificate. A copy has the same pin, so the name also depends on the file's path, or on PostgreSQL's names
// for the database and schema. It does not depend on the server, which a failover changes.
// Once the database has gone back, a dot and Pin.Branch follow.
func (db *DB) Owner(ctx context.Context, pin Pin) (string, error) {
	query := "SELECT current_database() || '.' || current_schema()"
	if db.dialect == sqlite {
		query = "SELECT file FROM pragma_database_list WHERE name = 'main'"
	}
	var place string
	if err := db.sql.QueryRowContext(ctx, query).Scan(&place); err != nil {
		return "", err
	}
	sum := sha256.Sum256([]byte(pin.Reader + " " + place))
	return strings.TrimSuffix(fmt.Sprintf("db-%x.%s", sum[:4], pin.Branch), "."), nil
}

// SetHome sets Pin.Home.
func (db *DB) SetHome(ctx context.Context, owner string) error {
	return db.amendPin(ctx, func(pin *Pin) { pin.Home = owner })
}

// Told returns the database as a cell is told of it.
func (p *Pin) Told(owner string, closed Closed) cell.Database {
	d := cell.Database{Owner: owner, ID: p.Reader, IDPrefix: p.IDPrefix, ClosedThrough: closed.Whole, Frontier: closed.Frontier(), CloseAt: p.CloseAt}
	for _, c := range p.Cells {
		d.Cells = append(d.Cells, cell.BilledCell{ID: c.ID, Name: c.Name, Until: c.Until})
	}
	return d
}

// Frontier is the end of the last window that is closed for any tenant.
func (c Closed) Frontier() event.Time { return max(c.Whole, c.Tenants.Through) }
