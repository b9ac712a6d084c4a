package schema

import (
	"fmt"
	"strings"

	"github.com/larchpoint/plimsoll/internal/biller/billing"
)

// Formats 2 and 3.
const (
	// lastingTables are as in format 2, and newColumns what they have gained since.
	lastingTables = `
CREATE TABLE biller (
	id INTEGER PRIMARY KEY CHECK (id = 1), version INTEGER NOT NULL,
	pin TEXT NOT NULL, closed_through BIGINT NOT NULL);
CREATE TABLE resumes (since BIGINT PRIMARY KEY, cursors TEXT NOT NULL);
CREATE TABLE windows (
	window_start BIGINT PRIMARY KEY, window_end BIGINT NOT NULL, events BIGINT NOT NULL, moved BIGINT NOT NULL,
	digest TEXT NOT NULL, losses TEXT NOT NULL, closed_at BIGINT NOT NULL);`
	newColumns = `
ALTER TABLE biller ADD first_window BIGINT NOT NULL DEFAULT 0;
ALTER TABLE biller ADD tenants BIGINT NOT NULL DEFAULT 0;
ALTER TABLE biller ADD commit_number BIGINT NOT NULL DEFAULT 0;
ALTER TABLE biller ADD writer TEXT NOT NULL DEFAULT '';
ALTER TABLE windows ADD lapsed BIGINT NOT NULL DEFAULT 0;
ALTER TABLE windows ADD ignored BIGINT NOT NULL DEFAULT 0;
ALTER TABLE windows ADD unsized BIGINT NOT NULL DEFAULT 0;
ALTER TABLE windows ADD unresolved BIGINT NOT NULL DEFAULT 0;
ALTER TABLE windows ADD adjustments BIGINT NOT NULL DEFAULT 0;
ALTER TABLE windows ADD cells TEXT NOT NULL DEFAULT '';`
	newTables = `
CREATE TABLE tenants (number BIGINT PRIMARY KEY, sheet INTEGER NOT NULL, name TEXT NOT NULL);
CREATE {by name} (name);
CREATE TABLE sheets (
	window_start BIGINT NOT NULL, sheet INTEGER NOT NULL, commit_number BIGINT NOT NULL, window_end BIGINT NOT NULL, lines TEXT NOT NULL,
	PRIMARY KEY (window_start, sheet, commit_number));
CREATE INDEX sheets_by_sheet ON sheets (sheet, window_start);` + billsView + `;
CREATE TABLE adjustment_sheets (
	window_start BIGINT NOT NULL, for_window_start BIGINT NOT NULL, sheet INTEGER NOT NULL, commit_number BIGINT NOT NULL, lines TEXT NOT NULL,
	PRIMARY KEY (window_start, for_window_start, sheet, commit_number));` + adjustmentsView + `;
CREATE TABLE unresolved (
	window_start BIGINT NOT NULL, number BIGINT NOT NULL, for_window_start BIGINT NOT NULL, reason TEXT NOT NULL,
	tenant TEXT NOT NULL, sandbox TEXT NOT NULL, cell TEXT NOT NULL, detail TEXT NOT NULL, PRIMARY KEY (window_start, number));
CREATE INDEX resealed ON unresolved (for_window_start) WHERE reason = 'resealed';
CREATE TABLE names (
	slot INTEGER NOT NULL, window_start BIGINT NOT NULL, window_end BIGINT NOT NULL, names {bytes} NOT NULL, PRIMARY KEY (slot, window_start));
CREATE TABLE checkpoints (as_of BIGINT PRIMARY KEY, state TEXT NOT NULL);
CREATE TABLE pages (file BIGINT NOT NULL, last BIGINT NOT NULL, data {bytes} NOT NULL, PRIMARY KEY (file, last));
CREATE TABLE drafts (window_start BIGINT PRIMARY KEY, window_end BIGINT NOT NULL, lines {bytes} NOT NULL)` + earlyTables
)

const earlyTables = `;
CREATE TABLE closed_tenants (tenant TEXT NOT NULL, closed_through BIGINT NOT NULL);
CREATE TABLE parts (window_start BIGINT NOT NULL, commit_number BIGINT NOT NULL, events BIGINT NOT NULL, PRIMARY KEY (window_start, commit_number));
CREATE TABLE ` + partNamesTable + `;
CREATE INDEX sheets_by_commit ON sheets (commit_number)`

const partNamesTable = `part_names (
	slot INTEGER NOT NULL, window_start BIGINT NOT NULL, events BIGINT NOT NULL, names {bytes} NOT NULL, PRIMARY KEY (slot, window_start))`

// Format 4.

const earlierTables = `; CREATE TABLE IF NOT EXISTS ` + partNamesTable + `;
ALTER TABLE part_names ADD life BIGINT NOT NULL DEFAULT 0;
CREATE TABLE earlier_names (number BIGINT PRIMARY KEY, slot INTEGER NOT NULL, held TEXT NOT NULL, names {bytes} NOT NULL)`

// Table run_hosts says whose each run is, so that a recovered cell can tell which host it has forgotten.
// It lacks the runs that ended under release 0.2.
const runHostsTable = `;
CREATE TABLE run_hosts (slot INTEGER NOT NULL, run BIGINT NOT NULL, host TEXT NOT NULL, epoch BIGINT NOT NULL, since BIGINT NOT NULL, PRIMARY KEY (slot, run))`

const followColumns = `; ALTER TABLE biller ADD rebased_after BIGINT NOT NULL DEFAULT 0
		; ALTER TABLE biller ADD due_through BIGINT NOT NULL DEFAULT 0; ALTER TABLE biller ADD level_through BIGINT NOT NULL DEFAULT 0`

// guardColumn has a writer's name begin with its format. So a biller of an earlier release, which may be a standby during the upgrade, cannot commit.
const guardColumn = `; ALTER TABLE biller ADD guard INTEGER NOT NULL DEFAULT 0
	CONSTRAINT a_later_release_has_upgraded_the_database CHECK (writer = '' OR writer LIKE (version || ' %'))`

// Format 5.

// levelsTable has the highest level that each cell has shown, for `cell recover --bills`. A cell at the first level has no row.
const levelsTable = "CREATE TABLE cell_levels (slot INTEGER PRIMARY KEY, level INTEGER NOT NULL)"

// recoveriesTable has a core.Recovery for each cell that has been recovered.
const recoveriesTable = "; CREATE TABLE cell_recoveries (slot INTEGER PRIMARY KEY, life BIGINT NOT NULL, closed TEXT NOT NULL)"

// dropsColumn has a JSON array, like the column losses.
const dropsColumn = "; ALTER TABLE windows ADD drops TEXT NOT NULL DEFAULT '[]'"

const fingerprintColumns = "; ALTER TABLE windows ADD fingerprint BIGINT; ALTER TABLE parts ADD rows_hash BIGINT NOT NULL DEFAULT 0"

const rosterTable = "; CREATE TABLE running_billers (name TEXT PRIMARY KEY, renewed_at TIMESTAMPTZ NOT NULL, files TEXT NOT NULL)"

const (
	// A row's own lines have its window for a for_window_start.
	// Only the pieces of a batch in line_batches count.
	linesTable = `;
CREATE TABLE line_batches (window_start BIGINT NOT NULL, commit_number BIGINT NOT NULL, batch BIGINT NOT NULL, PRIMARY KEY (window_start, commit_number));
CREATE TABLE line_pieces (
	window_start BIGINT NOT NULL, batch BIGINT NOT NULL, piece INTEGER NOT NULL, window_end BIGINT NOT NULL,
	for_window_start BIGINT NOT NULL, sheet INTEGER NOT NULL, words TEXT NOT NULL, lines TEXT NOT NULL,
	PRIMARY KEY (window_start, batch, piece));
CREATE INDEX line_pieces_by_sheet ON line_pieces (sheet, window_start)`
	// NoSheet is the sheet of the pieces that have the lines of adjustments.
	NoSheet = -1
)

// Format 6.

// partLossesTable has the losses and drops of the windows that are closed only for some tenants.
const partLossesTable = "CREATE TABLE part_losses (window_start BIGINT PRIMARY KEY, losses TEXT NOT NULL, drops TEXT NOT NULL)"

// IsDroppedLeases is a condition on table unresolved, which has an index.
const IsDroppedLeases = "detail = '" + billing.DroppedLeases + "'"

const droppedLeasesIndex = "CREATE INDEX dropped_leases ON unresolved (window_start) WHERE " + IsDroppedLeases

// These are the tables that have a row in table row_counts.
var (
	// Billed are those that a reader of bills needs.
	Billed = []string{
		"windows", "tenants", "sheets", "adjustment_sheets", "unresolved", "line_batches", "line_pieces",
		"closed_tenants", "parts", "part_losses", "cell_levels", "checkpoints",
	}
	// Counted adds those that a reader does not need, and so may have no right to read.
	Counted = append([]string{"pages", "resumes", "names", "part_names", "earlier_names", "run_hosts", "cell_recoveries"}, Billed...)
)

func rowCountsTable() string {
	return "CREATE TABLE row_counts (name TEXT PRIMARY KEY, total BIGINT NOT NULL DEFAULT 0); " +
		"INSERT INTO row_counts (name) VALUES ('" + strings.Join(Counted, "'), ('") + "')"
}

// Format 7.

// tailsTable has what a biller had read of a silent cell beyond its checkpoint, in the pages of a transcript, each with a CRC-32C.
// The other columns are the same for all pages of a cell: the life and index up to which it was read, and its latest time.
const tailsTable = `CREATE TABLE tails (
	slot INTEGER NOT NULL, number BIGINT NOT NULL, life BIGINT NOT NULL, reach BIGINT NOT NULL, latest BIGINT NOT NULL,
	data {bytes} NOT NULL, PRIMARY KEY (slot, number))`

// lostHostsTable has each loss as soon as a biller has read of it. No bill depends on it.
const lostHostsTable = `CREATE TABLE lost_hosts (
	cell TEXT NOT NULL, host TEXT NOT NULL, epoch BIGINT NOT NULL, loss TEXT NOT NULL, returned_at BIGINT NOT NULL, PRIMARY KEY (cell, host, epoch))`

// droppedHostsTable has each drop from when a biller has read of it until its windows have closed. No bill depends on it.
const droppedHostsTable = `CREATE TABLE dropped_hosts (
	cell TEXT NOT NULL, host TEXT NOT NULL, epoch BIGINT NOT NULL, content TEXT NOT NULL, ends BIGINT NOT NULL, PRIMARY KEY (cell, host, epoch))`

// cutoffColumns include passed, which has a JSON array, and late, which is empty or has core.Window.Late.
const cutoffColumns = `; ALTER TABLE windows ADD complete_through BIGINT NOT NULL DEFAULT 0; UPDATE windows SET complete_through = window_end;
	ALTER TABLE windows ADD passed TEXT NOT NULL DEFAULT '[]'; ALTER TABLE windows ADD late TEXT NOT NULL DEFAULT ''`

const streamsTable = `CREATE TABLE page_streams (stream INTEGER PRIMARY KEY, writer TEXT NOT NULL DEFAULT '', sent BIGINT NOT NULL DEFAULT 0,
	progress TEXT NOT NULL DEFAULT 'null');
INSERT INTO page_streams (stream) VALUES (0), (1), (2), (3), (4), (5), (6), (7); INSERT INTO row_counts VALUES ('page_streams', 8)`

// pagesTable is only in PostgreSQL. See PagedSheet for its column sheet.
const pagesTable = `CREATE TABLE bill_pages (
	window_start BIGINT NOT NULL, batch BIGINT NOT NULL, sheet INTEGER NOT NULL, page INTEGER NOT NULL, data BYTEA NOT NULL,
	PRIMARY KEY (window_start, batch, sheet, page));
ALTER TABLE bill_pages ALTER data SET STORAGE EXTERNAL, SET (toast_tuple_target = 8160);
INSERT INTO row_counts (name) VALUES ('bill_pages')`

// Format 8.

// passingColumn counts those of a stream's pages that went to table passing_pages.
const passingColumn = "ALTER TABLE page_streams ADD passing BIGINT NOT NULL DEFAULT 0"

// adjustedColumns give the lowest and the highest sheet of the tenants whose adjustments a row has. They are NULL in earlier rows.
const adjustedColumns = "ALTER TABLE adjustment_sheets ADD first_sheet INTEGER; ALTER TABLE adjustment_sheets ADD last_sheet INTEGER"

// Bins is how many partitions table passing_pages has.
const Bins = 16

// Bin returns the name of one.
func Bin(number int) string { return fmt.Sprint("passing_pages_", number) }

// CreateBin returns the statement that makes one.
func CreateBin(number int) string {
	return fmt.Sprintf("CREATE TABLE %s PARTITION OF passing_pages FOR VALUES IN (%d) WITH (autovacuum_enabled = off, toast.autovacuum_enabled = off)", Bin(number), number)
}

// passingTable is only in PostgreSQL. A bin is emptied whole, so a vacuum would only read and write it for nothing.
func passingTable() string {
	tables := `CREATE TABLE passing_pages (bin BIGINT NOT NULL, file BIGINT NOT NULL, last BIGINT NOT NULL, data BYTEA NOT NULL,
		PRIMARY KEY (file, last, bin)) PARTITION BY LIST (bin); ALTER TABLE passing_pages ALTER data SET STORAGE EXTERNAL;`
	for bin := range Bins {
		tables += CreateBin(bin) + ";"
	}
	return tables
}

// subtotalsTable has sums.Totals in a Zstandard frame. No bill depends on it, so table row_counts leaves it out.
const subtotalsTable = `CREATE TABLE subtotals (
	day_start BIGINT NOT NULL, first_sheet INTEGER NOT NULL, closed_at BIGINT NOT NULL, data {bytes} NOT NULL, PRIMARY KEY (day_start, first_sheet))`
