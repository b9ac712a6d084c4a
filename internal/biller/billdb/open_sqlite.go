package billdb

import (
	"context"

	"github.com/larchpoint/plimsoll/internal/biller/billdb/sqlitefile"
)

func (db *DB) openSQLite(ctx context.Context, path string, writer bool) (err error) {
	if db.file, err = sqlitefile.Open(ctx, path, writer); err != nil {
		return err
	}
	db.place, db.turn = db.file.Path, make(chan struct{}, 1)
	db.use(db.file.Pool, sqlite)
	if err := db.findTables(ctx, writer); err != nil || !writer {
		return err
	}
	return db.file.BeginWriting(ctx)
}
