package billdb

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"iter"
	"math/big"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billdb/billtext"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/billing/billingtest"
	"github.com/larchpoint/plimsoll/internal/biller/billing/history"
	"github.com/larchpoint/plimsoll/internal/biller/core"
	"github.com/larchpoint/plimsoll/internal/biller/spread"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func openNew(t testing.TB, dsn string) *DB {
	db, err := Open(t.Context(), dsn)
	testkit.Check(t, err)
	t.Cleanup(func() { _ = db.Close() })
	return db
}

// load pins one cell with hourly windows, and commits a first checkpoint.
func load(t testing.TB, db *DB) *Session {
	testkit.Must(db.Pin(t.Context(), Pin{Cells: []Cell{{ID: 1, Name: "c"}}, WindowSeconds: 3600}))
	s := testkit.Must(db.Load(t.Context()))
	if s.Base() == nil {
		first := &core.Checkpoint{State: billing.State{AsOf: billingtest.Start, File: 1}}
		testkit.Check(t, s.Write(t.Context(), &Write{Pages: []history.Page{history.NewPage(1, 0, history.End, nil)}, Checkpoint: first}))
	}
	return s
}

// hour is the commit of the nth window.
func hour(n int, lines ...billing.Line) *Write {
	start := billingtest.Start.Add(time.Duration(n) * time.Hour)
	return &Write{Windows: []*core.Window{{Start: start, End: start.Add(time.Hour), Bill: billing.Bill{Lines: lines}}}}
}

func TestANewFileIsClosedToOtherUsers(t *testing.T) {
	path := filepath.Join(t.TempDir(), "bills.db")
	openNew(t, path)
	for _, name := range []string{path, path + "-wal"} {
		if mode := testkit.Must(os.Stat(name)).Mode().Perm(); mode != 0o600 {
			t.Errorf("%s has mode %o", name, mode)
		}
	}
}

// A copy made by VACUUM INTO or .dump has a rollback journal, whose commits a power cut can undo.
func TestARestoredFileGetsItsLogBack(t *testing.T) {
	dir := t.TempDir()
	testkit.Must(openNew(t, filepath.Join(dir, "bills.db")).sql.ExecContext(t.Context(), "VACUUM INTO $1", filepath.Join(dir, "copy.db")))
	testDurability(t, filepath.Join(dir, "copy.db"))
}

func TestDatabases(t *testing.T) {
	testkit.Slow(t)
	billingtest.Databases(t, func(t *testing.T, fresh func() string) {
		t.Run("records come back from runs, also once merged", func(t *testing.T) { testRuns(t, openNew(t, fresh())) })
		t.Run("a commit whose answer was lost counts once", func(t *testing.T) { testLostAnswer(t, openNew(t, fresh())) })
		t.Run("tables that contradict each other are refused", func(t *testing.T) { testContradictions(t, fresh) })
		t.Run("a newer version is refused", func(t *testing.T) {
			dsn := fresh()
			_, err := openNew(t, dsn).sql.ExecContext(t.Context(), "UPDATE biller SET version = 99")
			testkit.Check(t, err)
			if _, err := Open(t.Context(), dsn); err == nil || !strings.Contains(err.Error(), "format version 99") {
				t.Fatal(err)
			}
		})
		t.Run("rows come back, also through the view", func(t *testing.T) { testRows(t, openNew(t, fresh())) })
		t.Run("commits are durable", func(t *testing.T) { testDurability(t, fresh()) })
		if db := openNew(t, fresh()); db.dialect == postgres {
			t.Run("a frozen biller does not block its standby", func(t *testing.T) { testFrozenBiller(t, db) })
			t.Run("another encoding is refused", func(t *testing.T) {
				testkit.Must(db.sql.ExecContext(t.Context(), "CREATE DATABASE latin ENCODING 'LATIN1' TEMPLATE template0"))
				if _, err := Open(t.Context(), strings.Replace(fresh(), "/postgres?", "/latin?", 1)); err == nil || !strings.Contains(err.Error(), "LATIN1") {
					t.Fatal(err)
				}
			})
		}
	})
}

func testRows(t *testing.T, db *DB) {
	s, huge := load(t, db), billing.Sum{5, 0, 1<<64 - 3}
	lines := make([]billing.Line, 3000)
	for i := range lines {
		lines[i].Tenant = fmt.Sprintf("%05d \"\x00\\0é\n\x01\u2028😀\\u0000", i)
		lines[i].Usage = billing.Usage{Events: uint64(i), Running: billing.Sum{uint64(i)}, Sized: [2]billing.Sum{huge}}
		if i%3 == 0 {
			lines[i].Meters = []billing.Meter{{Name: "a\x00\"\\0", Sum: huge}, {Name: "b", Sum: billing.Sum{1}}}
		}
	}
	for i := range 10_000 { // too long for a B-tree
		lines[7].Tenant += fmt.Sprint(i)
	}
	w := hour(0, lines...)
	window := w.Windows[0]
	rows := billingtest.RowsOf(lines, window.Start, window.End)
	testkit.Rand(1).Shuffle(len(lines), func(i, j int) { lines[i], lines[j] = lines[j], lines[i] })
	testkit.Check(t, s.Write(t.Context(), w))
	same := func(name string, want []billing.Row, got iter.Seq2[billing.Row, error]) {
		for row, err := range got {
			if err != nil || len(want) == 0 || billingtest.Text([]billing.Row{row}) != billingtest.Text(want[:1]) {
				t.Fatalf("%s: with %d rows to go, got %+v: %v", name, len(want), row, err)
			}
			want = want[1:]
		}
		if len(want) > 0 {
			t.Errorf("%s: %d rows are missing", name, len(want))
		}
	}
	same("all", rows, db.Rows(t.Context(), 0, 0))
	same("one tenant", rows[2111:2112], db.TenantRows(t.Context(), rows[2111].Tenant, 0, 0))
	same("no such tenant", nil, db.TenantRows(t.Context(), "nobody", 0, 0))
	same("view", rows, each(t.Context(), db.sql, "SELECT * FROM bills ORDER BY events", nil, func(rows *sql.Rows) (billing.Row, error) {
		r := billing.Row{RunningUS: new(big.Int), VCPUMilliUS: new(big.Int), MemoryMiBUS: new(big.Int)}
		err := rows.Scan(&r.Start, new(int64), &r.End, &r.Tenant, &r.Events, asJSON{r.RunningUS}, asJSON{r.VCPUMilliUS}, asJSON{r.MemoryMiBUS}, asJSON{&r.Values}, new(int64), new(string))
		r.Tenant, r.Values = billtext.Unescape(r.Tenant), billtext.Rename(r.Values, billtext.Unescape)
		return r, err
	}))
	if db.dialect == postgres { // jsonb refuses a NUL
		var sum int
		testkit.Check(t, db.sql.QueryRow("SELECT sum((meters::jsonb ->> 'b')::int) FROM bills").Scan(&sum))
		if sum != len(lines)/3 {
			t.Errorf("the meters add up to %d", sum)
		}
	}
	drafter := s.Drafter()
	for i, some := range [][]billing.Line{lines[:7], lines[5:], lines[5:]} {
		written := testkit.Must(drafter.Set(t.Context(), []Draft{draftOf(window.End, some)}))
		if open := testkit.Must(db.Provisional(t.Context())); len(open) != len(some) || (written == 0) != (i == 2) {
			t.Errorf("%d provisional rows took %d bytes, and %d came back", len(some), written, len(open))
		}
	}
}

// written is a history.Store that commits each Put.
type written struct {
	history.Store
	*Session
	mu *sync.Mutex // a Store's calls may overlap, and a Session's may not
}

func (w written) Put(pages []history.Page) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.Write(context.Background(), &Write{Pages: pages})
}

func testRuns(t *testing.T, db *DB) {
	store, r := written{db.Pages(t.Context()), load(t, db), new(sync.Mutex)}, rand.New(rand.NewPCG(1, 1))
	locators, want := make([]int64, 5000), map[int64]int{}
	for i := range locators {
		locators[i] = r.Int64()
	}
	slices.Sort(locators)
	var runs []history.Run
	for file := range int64(9) {
		var records []byte
		for _, i := range r.Perm(len(locators))[:1+r.IntN(len(locators))] {
			records = history.AppendRecord(records, locators[i], make([]byte, 400))
			want[locators[i]]++
		}
		runs = append(runs, testkit.Must(history.Write(store, 2+file, [][]byte{records}, func(tasks int, do func(int) error) error {
			return spread.Tasks(2, tasks, func(_, task int) error { return do(task) })
		})))
	}
	merged := append(runs[:1:1], testkit.Must(history.Merge(store, 20, runs[1:])))
	for _, from := range [][]history.Run{runs, merged} {
		for _, some := range [][]int64{locators, locators[:1], locators[4900:]} {
			got := map[int64]int{}
			testkit.Check(t, history.Lookup(store, from, some, spread.Pool{}, func(locator int64, _ []byte) error { got[locator]++; return nil }))
			if slices.ContainsFunc(some, func(locator int64) bool { return got[locator] != want[locator] }) || len(got) > len(some) {
				t.Errorf("%d locators in %d runs found %d", len(some), len(from), len(got))
			}
		}
	}
	testkit.Must(db.sql.Exec("DELETE FROM pages WHERE last = (SELECT min(last) FROM pages WHERE file = 20)"))
	testkit.Must(db.sql.Exec("UPDATE row_counts SET total = (SELECT count(*) FROM pages) WHERE name = 'pages'")) // so that it still loads
	for _, some := range [][]int64{locators, locators[:1]} {
		if err := history.Lookup(store, merged, some, spread.Pool{}, func(int64, []byte) error { return nil }); !errors.Is(err, billing.ErrBadState) {
			t.Errorf("with a page missing: %v", err)
		}
	}
	testkit.Check(t, store.Write(t.Context(), &Write{
		Pages:      []history.Page{history.NewPage(21, 0, history.End, nil)},
		Checkpoint: &core.Checkpoint{State: billing.State{AsOf: billingtest.Start + 1, File: 21, Runs: merged}},
	}))
	for len(store.Garbage()) > 0 {
		testkit.Check(t, store.Sweep(t.Context()))
	}
	if files := load(t, db).files; !slices.Equal(files, []int64{1, 2, 20, 21}) {
		t.Errorf("a sweep left files %v", files)
	}
}

func testLostAnswer(t *testing.T, db *DB) {
	s, rival := load(t, db), load(t, db)
	unaware := *s
	testkit.Check(t, s.Write(t.Context(), hour(0)))
	renumbered := unaware
	renumbered.NumberFrom(1 << 50)
	if testkit.Check(t, renumbered.Write(t.Context(), hour(0))); renumbered.head != s.head {
		t.Errorf("a try with another number left %+v, want %+v", renumbered.head, s.head)
	}
	testkit.Check(t, unaware.Write(t.Context(), hour(0)))
	testkit.Check(t, unaware.Write(t.Context(), hour(1)))
	if err := rival.Write(t.Context(), hour(0)); !errors.Is(err, ErrOvertaken) {
		t.Errorf("a rival's commit: %v", err)
	}
}

func testContradictions(t *testing.T, fresh func() string) {
	for _, damage := range []string{
		"UPDATE biller SET closed_through = 0, first_window = 0, tenants = 0, commit_number = 0",
		"DELETE FROM windows", "DELETE FROM sheets", "DELETE FROM tenants", "DELETE FROM checkpoints", "DELETE FROM pages",
		"UPDATE windows SET adjustments = 1", "UPDATE windows SET unresolved = 1", // bug 2040: as if those tables had been skipped
		"INSERT INTO line_batches SELECT window_end, 1, 1 FROM windows", "DELETE FROM line_batches",
		"UPDATE checkpoints SET state = replace(state, '2027', '2026')",
	} {
		db, w := openNew(t, fresh()), hour(0, billing.Line{Tenant: "t"})
		if damage == "DELETE FROM line_batches" {
			w = hour(0, rowsWithLines(2)...)
		}
		w.Windows[0].Tallies = []event.Tally{{Events: 1}}
		testkit.Check(t, load(t, db).Write(t.Context(), w))
		testkit.Must(db.sql.Exec(damage))
		if _, err := db.Load(t.Context()); !errors.Is(err, billing.ErrBadState) {
			t.Errorf("after %s: %v", damage, err)
		}
		if err := db.Check(t.Context()); !errors.Is(err, billing.ErrBadState) && damage != "DELETE FROM pages" {
			t.Errorf("after %s, a reader gets %v", damage, err)
		}
		testkit.Check(t, db.Close())
	}
	db := openNew(t, fresh())
	running := load(t, db)
	testkit.Must(db.sql.Exec("INSERT INTO windows (window_start, window_end, events, moved, digest, losses, closed_at) VALUES (1, 2, 0, 0, '', '', 0)"))
	if err := running.Write(t.Context(), hour(0)); !errors.Is(err, ErrOvertaken) {
		t.Errorf("a biller committed beside a restore: %v", err)
	}
}

func TestTheViewReadsASheetOnlyOnceAndATenantsRowsAlone(t *testing.T) {
	db := openNew(t, filepath.Join(t.TempDir(), "bills.db"))
	for query, outermost := range map[string]string{
		"": "sheets", "WHERE window_start > 5": "sheets", "WHERE window_start > 5 AND window_start < 9 GROUP BY tenant": "sheets", "GROUP BY tenant": "sheets",
		"WHERE tenant = 'a'": "SEARCH tenants", "WHERE tenant IN ('a', 'b') AND window_start > 5 AND window_start < 9": "SEARCH tenants",
		"WHERE tenant = 'a' AND window_start > 5 ORDER BY window_start": "SEARCH tenants",
	} {
		var step string
		testkit.Check(t, db.sql.QueryRow("EXPLAIN QUERY PLAN SELECT tenant, running_us FROM bills "+query).Scan(new(int), new(int), new(int), &step))
		if !strings.Contains(step, outermost) {
			t.Errorf("%q begins with %s", query, step)
		}
	}
}

func TestTheViewFindsEachLinesTenantByName(t *testing.T) {
	db := openNew(t, filepath.Join(t.TempDir(), "bills.db"))
	for _, query := range []string{"", "WHERE window_start > 5", "WHERE commit_number > 5", "GROUP BY tenant", "ORDER BY tenant"} {
		var plan []string
		for step, err := range each(t.Context(), db.sql, "EXPLAIN QUERY PLAN SELECT * FROM bills "+query, nil, func(rows *sql.Rows) (step string, err error) {
			err = rows.Scan(new(int), new(int), new(int), &step)
			return step, err
		}) {
			testkit.Check(t, err)
			plan = append(plan, step)
		}
		if len(plan) < 3 || !strings.Contains(plan[1], "json_each") || !strings.Contains(plan[2], "tenants_by_name (name=?)") {
			t.Errorf("%q takes the steps %q", query, plan)
		}
	}
}

// readLongList fails if a query of a list of 8,000 tenants, in a window of a second, reads over 256 lines for each row.
func readLongList(t *testing.T) error {
	db, lines := testkit.Must(Open(t.Context(), filepath.Join(t.TempDir(), "bills.db"))), make([]billing.Line, 8000)
	defer func() { _ = db.Close() }()
	for i := range lines {
		lines[i].Tenant = fmt.Sprint("t", i)
	}
	testkit.Must(db.Pin(t.Context(), Pin{WindowSeconds: 1}))
	s := load(t, db)
	testkit.Check(t, s.Write(t.Context(), hour(0, lines...)))
	var step string
	var longest int
	testkit.Check(t, db.sql.QueryRow("EXPLAIN QUERY PLAN SELECT * FROM bills WHERE tenant IN (SELECT tenant FROM unresolved)").Scan(new(int), new(int), new(int), &step))
	testkit.Check(t, db.sql.QueryRow("SELECT max(json_array_length(lines)) FROM sheets").Scan(&longest))
	if strings.Contains(step, "SEARCH tenants") && longest > 256 {
		return fmt.Errorf("it reads a sheet of %d lines for each tenant in the list", longest)
	}
	return nil
}

func TestALongListOfTenantsReadsFewLinesForEach(t *testing.T) {
	testkit.Check(t, readLongList(t))
}

// On the large sheets of release 0.2, IN with a long list is slow. It gives the right rows, and a join reads each sheet once.
func TestAListOfTenantsOnTheSheetsOfRelease02GetsItsRowsAndAJoinIsQuick(t *testing.T) {
	db, lines := openNew(t, filepath.Join(t.TempDir(), "bills.db")), make([]billing.Line, 400)
	for i := range lines {
		lines[i].Tenant = fmt.Sprint("t", i)
	}
	testkit.Must(db.Pin(t.Context(), Pin{WindowSeconds: 1}))
	s := load(t, db)
	s.directory.perSheet = 16 << 10
	testkit.Check(t, s.Write(t.Context(), hour(0, lines...)))
	testkit.Must(db.sql.ExecContext(t.Context(), "CREATE TABLE list AS SELECT name FROM tenants WHERE name LIKE '%0'"))
	const in, join = "SELECT tenant FROM bills WHERE tenant IN (SELECT name FROM list)", "SELECT tenant FROM bills JOIN list ON list.name = tenant"
	for _, query := range []string{in, join} {
		if tenants := testkit.Must(all(t.Context(), db.sql, query, nil, scanOne[string])); len(tenants) != 40 {
			t.Errorf("%s gives %v", query, tenants)
		}
	}
	var outermost string
	testkit.Check(t, db.sql.QueryRow("EXPLAIN QUERY PLAN "+join).Scan(new(int), new(int), new(int), &outermost))
	if !strings.Contains(outermost, "SCAN sheets") {
		t.Errorf("the join begins with %q, so it reads a sheet for each tenant", outermost)
	}
}

// Release 0.2 has dealt some tenants to a large sheet.
func TestTenantsKeepTheirSheetsWhenSheetsGetSmaller(t *testing.T) {
	db, lines := openNew(t, filepath.Join(t.TempDir(), "bills.db")), make([]billing.Line, 1000)
	for i := range lines {
		lines[i].Tenant = fmt.Sprint("t", i)
	}
	s := load(t, db)
	s.directory.perSheet = 16 << 10
	testkit.Check(t, s.Write(t.Context(), hour(0, lines[:600]...)))
	testkit.Check(t, load(t, db).Write(t.Context(), hour(1, lines...)))
	var rows, numbered int
	testkit.Check(t, db.sql.QueryRow("SELECT count(*), count(DISTINCT window_start || ' ' || line) FROM bills").Scan(&rows, &numbered))
	if rows != 1600 || numbered != rows {
		t.Errorf("the view has %d rows of 1600, with %d numbers", rows, numbered)
	}
}

func TestAPausedReaderDoesNotKeepTheLogFromBeingEmptied(t *testing.T) {
	db := openNew(t, filepath.Join(t.TempDir(), "bills.db"))
	s := load(t, db)
	for n := range 3 {
		testkit.Check(t, s.Write(t.Context(), hour(n, billing.Line{Tenant: "a"}, billing.Line{Tenant: "b"})))
	}
	n := 3
	pause := func() {
		testkit.Check(t, s.Write(t.Context(), hour(n)))
		var busy int
		testkit.Check(t, db.sql.QueryRow("PRAGMA wal_checkpoint(TRUNCATE)").Scan(&busy, new(int), new(int)))
		if n++; busy != 0 {
			t.Error("the reader holds a snapshot")
		}
	}
	for range db.Rows(t.Context(), 0, 0) {
		pause()
		break
	}
	for range db.Windows(t.Context(), 0, 0) {
		pause()
		break
	}
}

func testDurability(t *testing.T, dsn string) {
	query, want := "SELECT journal_mode || synchronous FROM pragma_journal_mode, pragma_synchronous", "wal2"
	if strings.HasPrefix(dsn, "postgres:") {
		dsn, query, want = dsn+"&synchronous_commit=off", "SHOW synchronous_commit", "on"
	}
	var got string
	testkit.Check(t, openNew(t, dsn).transact(t.Context(), nil, func(tx *transaction) error { return tx.QueryRowContext(t.Context(), query).Scan(&got) }))
	if got != want {
		t.Fatalf("%s: got %q, want %q", query, got, want)
	}
}

func testFrozenBiller(t *testing.T, standby *DB) {
	session, hasty := load(t, standby), *postgres
	hasty.beginWrite = strings.Replace(hasty.beginWrite, "30s", "1s", 1)
	frozen := &DB{sql: standby.sql, dialect: &hasty}
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	err := frozen.transact(ctx, nil, func(tx *transaction) error {
		_, err := tx.ExecContext(ctx, "UPDATE biller SET closed_through = 1")
		testkit.Check(t, err)
		testkit.Check(t, session.Write(ctx, hour(0)))
		return nil
	})
	if err == nil {
		t.Fatal("the frozen biller committed too")
	}
}
