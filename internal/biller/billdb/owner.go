package billdb

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"fmt"

	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

// Owner names this database to the cells, so that its position there is its own even if another database has the
// same certificate. A copy has the same pin, so the name also depends on the file's path, or on PostgreSQL's names
// for the database and schema. It does not depend on the server, which a failover changes, but see Settle.
func (db *DB) Owner(ctx context.Context, pin Pin) (string, error) {
	query := "SELECT current_database() || '.' || current_schema()"
	if db.dialect == sqlite {
		query = "SELECT file FROM pragma_database_list WHERE name = 'main'"
	}
	var place string
	if err := db.sql.QueryRowContext(ctx, query).Scan(&place); err != nil {
		return "", err
	}
	sum := sha256.Sum256([]byte(pin.Reader + " " + place + pin.Copy))
	return fmt.Sprintf("db-%x", sum[:4]), nil
}

// Home names the run of PostgreSQL's server, or else the machine's boot and the file. All billers of one
// database get the same name, and those of a copy with the same Owner get another.
func (db *DB) Home(ctx context.Context) (home string, err error) {
	if db.dialect == sqlite {
		home, err = disk.OS{}.Identity(db.file.Path)
		return clock.System{}.BootID() + " " + home, err
	}
	err = db.sql.QueryRowContext(ctx, "SELECT CAST(extract(epoch FROM pg_postmaster_start_time()) AS TEXT)").Scan(&home)
	return home, err
}

// Settle records a Home, unless the last is no longer was. It gives a copy a new Owner.
func (db *DB) Settle(ctx context.Context, was, home string, copied bool) error {
	return db.amendPin(ctx, func(pin *Pin) {
		if pin.Home != was {
			return
		}
		if pin.Home = home; copied {
			pin.Copy = rand.Text()
		}
	})
}
