package billdb

import (
	"context"
	"crypto/rand"
	"fmt"

	"github.com/larchpoint/plimsoll/internal/biller/billdb/schema"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/core"
	"github.com/larchpoint/plimsoll/internal/biller/migrate"
)

// newWriter returns a name for column `writer` that nobody else has.
func newWriter() string { return fmt.Sprint(schemaVersion, " ", rand.Text()) }

// migrate brings an earlier format to the present one, unless a biller that started at the same time has.
func (db *DB) migrate(ctx context.Context, tx *transaction) error {
	if db.schema.Lock != "" { // before any table's lock, which a rival would hold while it waited
		if _, err := tx.ExecContext(ctx, db.schema.Lock); err != nil {
			return err
		}
	}
	if _, err := tx.ExecContext(ctx, "UPDATE biller SET version = version"); err != nil { // waits for a commit, and keeps out the next
		return err
	}
	version, err := readVersion(ctx, tx)
	if err != nil || version >= schemaVersion {
		return err
	}
	if db.dialect == postgres {
		if _, err := tx.ExecContext(ctx, schema.NoteRights); err != nil {
			return err
		}
	}
	if version < transcriptVersion {
		if err := db.upgradeTo6(ctx, tx, version); err != nil {
			return err
		}
	}
	if version < witnessedVersion {
		if err := db.upgradeFrom6(ctx, tx); err != nil {
			return err
		}
	}
	if err := db.upgradeFrom7(ctx, tx); err != nil || db.dialect != postgres {
		return err
	}
	_, err = tx.ExecContext(ctx, schema.KeepRights)
	return err
}

// upgradeFrom6 gives a database of format 6 the tables of format 7.
func (db *DB) upgradeFrom6(ctx context.Context, tx *transaction) error {
	if err := planRevisions(ctx, tx); err != nil {
		return err
	}
	_, err := tx.ExecContext(ctx, db.schema.Since6())
	return err
}

// upgradeFrom7 turns format 7 into the present one. No row or page changes, so a follower that has lost nothing goes on.
// The database is rebased all the same, since this release may close a lost window with other rows than an earlier one did.
func (db *DB) upgradeFrom7(ctx context.Context, tx *transaction) error {
	if _, _, err := check(ctx, tx); err != nil {
		return err
	}
	_, err := tx.ExecContext(ctx, rebase+", version = $1, writer = $2", schemaVersion, newWriter())
	if err == nil {
		_, err = tx.ExecContext(ctx, db.schema.Since7())
	}
	return err
}

// planRevisions tells each checkpoint that the rules of release 0.2 have charged how far the database has closed windows.
func planRevisions(ctx context.Context, tx *transaction) error {
	h, checkpoints, err := check(ctx, tx)
	if err != nil {
		return err
	}
	early, _, err := readProgress(ctx, tx)
	closed := early.Max(billing.Progress{Through: h.closedThrough})
	for i := 0; i < len(checkpoints) && err == nil; i++ {
		if c := checkpoints[i]; migrate.Plan(&c.State, closed) {
			err = rewriteCheckpoint(ctx, tx, c)
		}
	}
	return err
}

func rewriteCheckpoint(ctx context.Context, tx *transaction, c *core.Checkpoint) error {
	_, err := tx.ExecContext(ctx, "UPDATE checkpoints SET state = $1 WHERE as_of = $2", sealedJSON(c), int64(c.Through()))
	return err
}
