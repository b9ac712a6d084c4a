package billdb

import (
	"context"
	"crypto/rand"
	"fmt"
)

// since3 is the statements that give the tables of format 3 the present form. A writer's name begins with
// its format, so that a biller of an earlier release, which may be a standby during the upgrade, cannot commit.
func (d *dialect) since3() string {
	return `; ALTER TABLE biller ADD guard INTEGER NOT NULL DEFAULT 0
		CONSTRAINT a_later_release_has_upgraded_the_database CHECK (writer = '' OR writer LIKE (version || ' %'))` + followColumns + d.types.Replace(earlierTables+runHostsTable+d.ownSince3)
}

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
	if version < followVersion {
		if err := db.upgradeTo4(ctx, tx, version); err != nil {
			return err
		}
	}
	return db.upgradeFrom4(ctx, tx, version >= levelsVersion)
}

// upgradeTo4 turns format 2 or 3 into format 4.
func (db *DB) upgradeTo4(ctx context.Context, tx *transaction, version int) (err error) {
	if version == releasedVersion {
		err = db.upgradeFrom2(ctx, tx)
	} else {
		err = changeRules(ctx, tx)
	}
	if err != nil {
		return err
	}
	return db.upgradeFrom3(ctx, tx)
}

// upgradeFrom4 turns format 4 or 5 into the present one. No row or page changes, so a follower that has lost nothing goes on.
// The database is rebased all the same, since this release may close a lost window with other rows than an earlier one did.
func (db *DB) upgradeFrom4(ctx context.Context, tx *transaction, hasTables bool) error {
	if _, _, err := check(ctx, tx); err != nil {
		return err
	}
	if _, err := tx.ExecContext(ctx, rebase+", version = $1, writer = $2", schemaVersion, newWriter()); err != nil || hasTables {
		return err
	}
	views := db.dropViews + db.types.Replace(billsView+";"+adjustmentsView+";")
	_, err := tx.ExecContext(ctx, views+levelsTable+recoveriesTable+dropsColumn+fingerprintColumns+db.ownSince4+db.linesSchema())
	return err
}

// changeRules tells each checkpoint of format 3 how far the former rules have closed windows. The
// biller replays those by the same rules, and then posts the difference as adjustments.
func changeRules(ctx context.Context, tx *transaction) error {
	h, checkpoints, err := check(ctx, tx)
	if err != nil {
		return err
	}
	early, _, err := readProgress(ctx, tx)
	for i := 0; i < len(checkpoints) && err == nil; i++ {
		c := checkpoints[i]
		c.ChangeRules(h.closedThrough, early.Through)
		_, err = tx.ExecContext(ctx, "UPDATE checkpoints SET state = $1 WHERE as_of = $2", sealedJSON(c), int64(c.AsOf))
	}
	return err
}

// upgradeFrom3 turns format 3 into format 4.
func (db *DB) upgradeFrom3(ctx context.Context, tx *transaction) error {
	if _, _, err := check(ctx, tx); err != nil {
		return err
	}
	if _, err := tx.ExecContext(ctx, "UPDATE biller SET version = $1, writer = ''", followVersion); err != nil {
		return err
	}
	// Release 0.2 gave 0 to the rows that it upgraded, and no follower asks for that.
	_, err := tx.ExecContext(ctx, fmt.Sprint("UPDATE sheets SET commit_number = ", releasedCommit, " WHERE commit_number = 0", db.since3(), "; ", rebase))
	return err
}
