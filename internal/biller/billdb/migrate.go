package billdb

import (
	"context"
	"crypto/rand"
	"fmt"
	"strings"

	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/core"
	"github.com/larchpoint/plimsoll/internal/biller/migrate"
)

// since3 is the statements that give the tables of format 3 the present form. A writer's name begins with
// its format, so that a biller of an earlier release, which may be a standby during the upgrade, cannot commit.
func (d *dialect) since3() string {
	return `; ALTER TABLE biller ADD guard INTEGER NOT NULL DEFAULT 0
		CONSTRAINT a_later_release_has_upgraded_the_database CHECK (writer = '' OR writer LIKE (version || ' %'))` + followColumns + d.types.Replace(earlierTables+runHostsTable+d.ownSince3)
}

// since5 is what format 6 adds.
func since5() string { return partLossesTable + "; " + droppedLeasesIndex + "; " + rowCountsTable() }

// newWriter returns a name for column `writer` that nobody else has.
func newWriter() string { return fmt.Sprint(schemaVersion, " ", rand.Text()) }

// migrate brings an earlier format to the present one, unless a biller that started at the same time has.
func (db *DB) migrate(ctx context.Context, tx *transaction) error {
	if db.lockSchema != "" { // before any table's lock, which a rival would hold while it waited
		if _, err := tx.ExecContext(ctx, db.lockSchema); err != nil {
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
		if _, err := tx.ExecContext(ctx, noteOldTables); err != nil {
			return err
		}
	}
	if version < transcriptVersion {
		if err := db.upgradeTo6(ctx, tx, version); err != nil {
			return err
		}
	}
	if err := planRevisions(ctx, tx); err != nil {
		return err
	}
	if err := db.upgradeFrom6(ctx, tx); err != nil || db.dialect != postgres {
		return err
	}
	_, err = tx.ExecContext(ctx, shareNewTables)
	return err
}

// upgradeFrom6 turns format 6 into the present one. No row or page changes, so a follower that has lost nothing goes on.
// The database is rebased all the same, since this release may close a lost window with other rows than an earlier one did.
func (db *DB) upgradeFrom6(ctx context.Context, tx *transaction) error {
	if _, _, err := check(ctx, tx); err != nil {
		return err
	}
	_, err := tx.ExecContext(ctx, rebase+", version = $1, writer = $2", schemaVersion, newWriter())
	if err == nil {
		_, err = tx.ExecContext(ctx, strings.TrimPrefix(db.since6(), "; "))
	}
	return err
}

// shareNewTables lets each PostgreSQL role that may read table windows read the tables and views that the transaction has made.
// Otherwise `bills` and `deliver` would stop at an upgrade, if they have a role of their own.
const shareNewTables = `DO $$ DECLARE statement text; BEGIN FOR statement IN
	SELECT format('GRANT SELECT ON %s TO %s', made.oid::regclass, CASE grantee WHEN 0 THEN 'PUBLIC' ELSE grantee::regrole::text END)
	FROM pg_class AS made, pg_class AS windows, aclexplode(windows.relacl)
	WHERE windows.oid = to_regclass('windows') AND privilege_type = 'SELECT' AND made.relnamespace = windows.relnamespace
		AND made.relkind IN ('r', 'v') AND made.oid <> ALL (current_setting('plimsoll.old_tables')::oid[])
	LOOP EXECUTE statement; END LOOP; END $$`

// noteOldTables comes before the upgrade, for shareNewTables.
const noteOldTables = `SELECT set_config('plimsoll.old_tables', array_agg(oid)::text, true) FROM pg_class
	WHERE relnamespace = to_regnamespace(quote_ident(current_schema()))`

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
