package billdb

import (
	"context"
	"crypto/sha256"
	"fmt"
	"strings"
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
