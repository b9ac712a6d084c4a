package billdb

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billdb/billtext"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/billing/billingtest"
	"github.com/larchpoint/plimsoll/internal/biller/billing/lines"
	"github.com/larchpoint/plimsoll/internal/biller/billing/sets"
	"github.com/larchpoint/plimsoll/internal/biller/billing/wide"
	"github.com/larchpoint/plimsoll/internal/format/crc"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// oddRows returns rows with every kind of name and amount, and with up to thousands of lines.
func oddRows(r *rand.Rand, count int) numberedRows {
	names := []string{"a", "b", `q"uote`, `back\slash`, "nul\x00", "line\nfeed", "Zoë", "abcdef"}
	amount := func() billing.Sum {
		n := wide.OfInt([]int64{0, 1, -1, r.Int64N(5000), -r.Int64(), math.MaxInt64, math.MinInt64}[r.IntN(7)])
		return n.Times([]int64{1, 1, 1000, math.MaxInt64}[r.IntN(4)])
	}
	rows, clerk := newRows(count), lines.Clerk{Ledger: new(lines.Room).NewLedger()}
	for tenant := range rows {
		row, account := &rows[tenant], lines.Account{Tenant: uint32(tenant)}
		row.Tenant, row.Events = row.Tenant+names[tenant%len(names)], r.Uint64N(1000)
		count := []int{0, 1, 1, 2, 9}[r.IntN(5)]
		if r.IntN(150) == 0 {
			count = []int{999, 1000, 1001, 2000}[r.IntN(4)]
		}
		for n := range count + r.IntN(2) {
			var dimensions sets.Dimensions
			if n < count {
				dimensions = sets.Dimensions(fmt.Sprintf(`{"k":%s,"n":"%d"}`, jsonText(names[r.IntN(len(names))]), n))
			}
			micros := wide.OfInt([]int64{time.Hour.Microseconds(), 3 * time.Hour.Microseconds(), r.Int64N(1e9), -5, 0}[r.IntN(5)])
			charge := lines.Time{micros, micros.Times(2000), micros.Times(4096)}
			if r.IntN(4) == 0 {
				charge[1+r.IntN(2)] = amount()
			}
			row.Running.Add(charge[0])
			row.Sized[0].Add(charge[1])
			row.Sized[1].Add(charge[2])
			size := event.Value{Name: names[r.IntN(len(names))], Amount: 1 + r.Int64N(1<<r.IntN(62))}
			clerk.AddTime(account, dimensions, sets.Sizes(sets.AppendSizes(nil, []event.Value{size})), &charge)
			for range r.IntN(3) {
				clerk.AddMeter(account, dimensions, names[r.IntN(len(names))], amount())
			}
		}
	}
	clerk.Flush()
	rows.finish(clerk.Ledger)
	return rows
}

// One database has every window as JSON, as release 0.5 wrote it. The other has the first so, and the later ones as pages.
func TestPagesGiveWhatJSONGives(t *testing.T) {
	admin, url := billingtest.Postgres(t)
	var dbs [2]*DB
	for i := range dbs {
		testkit.Must(admin.Exec(t.Context(), fmt.Sprint("CREATE SCHEMA s", i)))
		dbs[i] = openNew(t, fmt.Sprint(url, "&search_path=s", i))
		session, r := load(t, dbs[i]), rand.New(rand.NewPCG(1, 1))
		for n, count := range []int{300, 700, 1, 520} {
			write := hour(n, oddRows(r, count)...)
			var adjustments []billing.Adjustment
			for j, row := range oddRows(r, count) {
				adjusted := billingtest.Start.Add(time.Duration(j/300-3) * time.Hour)
				adjustments = append(adjustments, billing.Adjustment{For: adjusted, Line: row})
			}
			write.Windows[0].Adjustments = billing.NewAdjustments(adjustments...)
			session.writesText = i == 0 || n == 0
			testkit.Check(t, session.Write(t.Context(), write))
		}
		testkit.Check(t, dbs[i].Check(t.Context()))
	}
	same := func(what string, read func(*DB) []string) {
		want, got := read(dbs[0]), read(dbs[1])
		if len(got) != len(want) || len(want) == 0 {
			t.Fatalf("%s: the pages give %d, and the JSON %d", what, len(got), len(want))
		}
		for i := range want {
			if got[i] != want[i] {
				t.Fatalf("%s: the pages give\n%s\nand the JSON\n%s", what, got[i], want[i])
			}
		}
	}
	one := `tenant = 'tenant-0000299back\\slash'`
	for _, view := range []string{"windows", "bills", "adjustments", "bill_lines", "adjustment_lines", "bills WHERE " + one, "bill_lines WHERE " + one} {
		same(view, func(db *DB) []string {
			query := "SELECT CAST(shown AS TEXT) FROM (SELECT * FROM " + view + ") AS shown ORDER BY 1"
			return testkit.Must(all(t.Context(), db.sql, query, nil, scanOne[string]))
		})
	}
	same("the listing", func(db *DB) []string { return listed(t, db, "") })
	same("a tenant's listing", func(db *DB) []string { return listed(t, db, "tenant-0000004nul\x00") })
	same("the stream", func(db *DB) []string { return streamed(t, db) })
}

// The pages that a query has no need of are spoiled, so it fails if it decodes one.
func TestBug3740AJoinOrALimitDecodesOnlyItsOwnSheets(t *testing.T) {
	const hours, tenants = 20, 8 * pagedTenants
	_, url := billingtest.Postgres(t)
	db := openNew(t, url)
	session, rows := load(t, db), make([]billing.Line, tenants)
	for i := range rows {
		rows[i] = billing.Line{Tenant: fmt.Sprintf("t%04d", i), Usage: billing.Usage{Events: 1}}
	}
	for n := range hours {
		write := hour(n, rows...)
		write.Windows[0].Adjustments = billing.NewAdjustments(billing.Adjustment{For: billingtest.Start.Add(-time.Hour), Line: rows[0]})
		testkit.Check(t, session.Write(t.Context(), write))
	}
	last := int64(billingtest.Start.Add((hours - 1) * time.Hour))
	testkit.Must(db.sql.Exec(`CREATE TABLE customers AS SELECT name AS tenant, number FROM tenants; CREATE UNIQUE INDEX ON customers (number); ANALYZE`))
	testkit.Must(db.sql.Exec(`UPDATE bill_pages SET data = '\x00' WHERE window_start < $1 AND sheet <> 0`, last-time.Hour.Microseconds()))
	lastWindow := fmt.Sprint(" USING (window_start) WHERE windows.window_end > ", last)
	for query, want := range map[string]int{
		"bills JOIN windows" + lastWindow:                      tenants,
		"adjustments JOIN windows" + lastWindow:                1,
		"bills JOIN customers USING (tenant) WHERE number = 7": hours,
		"bills WHERE tenant = 't0007'":                         hours,
		"bills ORDER BY window_start DESC LIMIT 3":             3,
		"adjustments ORDER BY window_start DESC LIMIT 1":       1,
	} {
		if got, err := all(t.Context(), db.sql, "SELECT running_us FROM "+query, nil, scanOne[string]); err != nil || len(got) != want {
			t.Errorf("%s gives %d rows, not %d: %v", query, len(got), want, err)
		}
	}
	if _, err := db.sql.Exec("SELECT sum(running_us) FROM bills"); err == nil {
		t.Error("the spoiled pages can be decoded")
	}
}

func describe(row billing.Row, lines []billing.RowLine) string {
	row.Stored.FirstPiece = 0
	return fmt.Sprintf("%+v", row) + jsonText(lines)
}

// listed describes the rows and adjustments, with their lines.
func listed(t *testing.T, db *DB, tenant string) (texts []string) {
	reader := db.LineReader()
	for _, posted := range testkit.Must(db.Posted(t.Context(), tenant, 0, 0)) {
		for line, err := range reader.Lines(t.Context(), &posted.Row) {
			testkit.Check(t, err)
			texts = append(texts, posted.For.String()+describe(posted.Row, []billing.RowLine{line}))
		}
	}
	return texts
}

// streamed is listed, as the stream of bills reads it.
func streamed(t *testing.T, db *DB) (texts []string) {
	ctx := t.Context()
	testkit.Check(t, db.Snapshot(ctx, func(s *Snapshot) error {
		var parts []RowPart
		var sheets []int64
		for _, sheet := range testkit.Must(s.SheetsAfter(ctx, 0, Portion{100, math.MaxInt32})) {
			for _, row := range testkit.Must(sheet.Rows()) {
				for number := range PartsOf(&row) {
					parts, sheets = append(parts, RowPart{&row, number}), append(sheets, sheet.Number)
				}
			}
		}
		for page := range slices.Chunk(parts, 530) {
			adjusted, err := s.Adjustments(ctx, page, sheets, math.MaxInt)
			sheets = sheets[len(page):]
			testkit.Check(t, err)
			own, others := PartReader{Pieces: testkit.Must(s.Pieces(ctx, page))}, PartReader{Pieces: adjusted.Pieces}
			for i, part := range page {
				texts = append(texts, describe(*part.Row, testkit.Must(own.Lines(part))))
				for _, a := range adjusted.ByPart[i] {
					texts = append(texts, describe(a.Row, testkit.Must(others.Lines(RowPart{&a.Row, PartsOf(&a.Row) - 1}))))
				}
			}
		}
		return nil
	}))
	return texts
}

// Any page is refused, or else has rows or lines with every amount.
func FuzzPage(f *testing.F) {
	encoder := billtext.PageEncoder{Unit: time.Hour.Microseconds()}
	for _, row := range oddRows(rand.New(rand.NewPCG(1, 1)), 8) {
		encoder.AddRow(&row, 1)
		page := encoder.End(nil)
		f.Add(page[:len(page)-crc.Size])
		if row.Lines.Len() > 0 {
			testkit.Check(f, encoder.AddLines(&row, 0))
			page := encoder.End(nil)
			f.Add(page[:len(page)-crc.Size])
		}
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		data := crc.Seal(slices.Clone(body))
		var page billtext.Page
		if !billtext.IsPage(data) || page.Parse(data) != nil {
			return
		}
		piece := testkit.Must(billtext.ParsePiece(nil, data))
		for i, tenant := range page.Tenants {
			var row billing.Line
			if stored, err := page.Row(i, &row); err == nil && (row.Tenant != tenant || stored.Count < 0 || stored.FirstPiece < 0) {
				t.Errorf("%+v is stored at %+v", row, stored)
			}
			found, err := piece.LinesOf(tenant)
			if err == nil && slices.ContainsFunc(found, func(l billing.RowLine) bool {
				return l.RunningUS == nil || l.VCPUMilliUS == nil || l.MemoryMiBUS == nil
			}) {
				t.Errorf("%+v lacks an amount", found)
			}
		}
		data[len(body)/2] ^= 1
		if _, err := billtext.ParsePiece(nil, data); !errors.Is(err, billing.ErrBadState) {
			t.Errorf("with a bit flipped: %v", err)
		}
	})
}

// stageOnly does what a biller does that is killed just before its commit.
func stageOnly(t *testing.T, s *Session, w *Write) *staging {
	s.directory.begin()
	staged := s.newBills(w, new(s.head)).staging
	testkit.Check(t, staged.write(t.Context()))
	return staged
}

func TestStagedPagesCountOnlyOnceTheirWindowIsCommitted(t *testing.T) {
	const many = 20_000
	_, url := billingtest.Postgres(t)
	db, write := openNew(t, url), hour(0, rowsWithLines(many, 5)...)
	winner, loser := load(t, db), load(t, db)
	count := func(query string) (n int) {
		testkit.Check(t, db.sql.QueryRow("SELECT "+query).Scan(&n))
		return n
	}
	killed := stageOnly(t, loser, write)
	if shown := count("(SELECT count(*) FROM bills) + (SELECT count(*) FROM bill_lines)"); shown > 0 || count("count(*) FROM bill_pages") == 0 {
		t.Fatalf("the views show %d rows and lines, or none was staged", shown)
	}
	testkit.Must(db.sql.Exec("DELETE FROM bill_pages WHERE page = 7")) // as a failover would
	if err := db.transact(t.Context(), nil, func(tx *transaction) error { return killed.commit(t.Context(), tx) }); !errors.Is(err, errUnstaged) {
		t.Fatalf("a batch that lacks a page gives %v", err)
	}
	unaware := *winner
	testkit.Check(t, winner.Write(t.Context(), write))
	if err := loser.Write(t.Context(), write); !errors.Is(err, ErrOvertaken) {
		t.Errorf("the second biller got %v", err)
	}
	unaware.directory = loser.directory
	testkit.Check(t, unaware.Write(t.Context(), write)) // as when the answer is lost
	if lines, batches := count("count(*) FROM bill_lines"), count("count(DISTINCT batch) FROM bill_pages"); lines != many+5 || batches != 1 {
		t.Errorf("there are %d lines in %d batches", lines, batches)
	}
	testkit.Must(db.sql.Exec("UPDATE bill_pages SET data = set_byte(data, 9, get_byte(data, 9) # 1)"))
	if _, err := db.Posted(t.Context(), "", 0, 0); !errors.Is(err, billing.ErrBadState) {
		t.Errorf("a damaged page gives %v", err)
	}
}

// A biller thaws after the other has closed its window, stages that, and is killed.
func TestBug3741NoPagesAreStagedAfterTheirWindowsCommit(t *testing.T) {
	_, url := billingtest.Postgres(t)
	db, write := openNew(t, url), hour(0, rowsWithLines(20_000, 5)...)
	winner, thawed := load(t, db), load(t, db)
	testkit.Check(t, winner.Write(t.Context(), write))
	stageOnly(t, thawed, write)
	var batches int
	if testkit.Check(t, db.sql.QueryRow("SELECT count(DISTINCT batch) FROM bill_pages").Scan(&batches)); batches != 1 {
		t.Errorf("there are %d batches", batches)
	}
}

// Either biller locks the head to note a dropped host, and that overtakes nobody.
func TestBug4260PagesAreKeptWhileTheHeadIsLocked(t *testing.T) {
	_, url := billingtest.Postgres(t)
	db := openNew(t, url)
	session, written := load(t, db), make(chan error, 1)
	testkit.Check(t, db.transact(t.Context(), nil, func(tx *transaction) error {
		_, err := lockPin(t.Context(), tx)
		go func() { written <- session.Write(t.Context(), hour(0, rowsWithLines(3)...)) }()
		testkit.Eventually(t, "the commit waits for the head", func() (waits bool) {
			testkit.Check(t, db.sql.QueryRow("SELECT count(*) > 0 FROM pg_locks WHERE NOT granted").Scan(&waits))
			return waits
		})
		return err
	}))
	testkit.Check(t, <-written)
}

// A biller dies after staging. The window then closes with no rows, since their cell is lost.
func TestBug2270AbandonedPiecesOfAClosedWindowAreNoContradiction(t *testing.T) {
	_, url := billingtest.Postgres(t)
	db := openNew(t, url)
	stageOnly(t, load(t, db), hour(0, rowsWithLines(3)...))
	testkit.Check(t, load(t, db).Write(t.Context(), hour(0)))
	testkit.Check(t, db.Check(t.Context()))
	load(t, db)
}

// toFormat5 returns the statements that give a database the tables of release 0.4. It must have no pages.
func toFormat5(db *DB) string {
	if db.dialect == postgres {
		return "DROP TABLE bill_pages, passing_pages CASCADE; " + billingtest.ToFormat5
	}
	return billingtest.ToFormat5
}

// Time by the square of the meters would be several minutes.
func TestBug5114TheViewsReadARowOfManyMeters(t *testing.T) {
	t.Parallel()
	const meters = 200_000
	admin, url := billingtest.Postgres(t)
	rows, clerk := newRows(1), lines.Clerk{Ledger: new(lines.Room).NewLedger()}
	for i := range meters {
		clerk.AddMeter(lines.Account{}, `{"k":"v"}`, fmt.Sprintf("m%06d", i), wide.OfInt(1<<40))
	}
	clerk.Flush()
	rows.finish(clerk.Ledger)
	testkit.Check(t, load(t, openNew(t, url)).Write(t.Context(), hour(0, rows...)))
	testkit.Must(admin.Exec(t.Context(), "SET statement_timeout = '1min'"))
	for _, view := range []string{"bills", "bill_lines"} {
		if n := rowsOf(t, admin, view+", json_each_text(CAST(meters AS json)) WHERE value = '1099511627776'"); n != meters {
			t.Errorf("%s has %d of the meters", view, n)
		}
	}
}

// A row of a million meters has more than the most fragments, and the last of those is the only value that may be toasted.
func TestPagesAreCutToFitTheServersBlocks(t *testing.T) {
	t.Parallel()
	admin, url := billingtest.Postgres(t)
	db, rows := openNew(t, url), oddRows(rand.New(rand.NewPCG(2, 2)), 3000)
	session := load(t, db)
	var toast string
	testkit.Check(t, db.sql.QueryRow("SELECT CAST(CAST(reltoastrelid AS regclass) AS TEXT) FROM pg_class WHERE relname = 'bill_pages'").Scan(&toast))
	testkit.Check(t, session.Write(t.Context(), hour(0, rows...)))
	if chunks, later := rowsOf(t, admin, toast), rowsOf(t, admin, "bill_pages WHERE page < 0"); chunks > 0 || later == 0 {
		t.Errorf("there are %d toasted chunks, and %d later fragments", chunks, later)
	}

	wide := billing.Line{Tenant: "wide", Meters: make([]billing.Meter, 1_000_000)}
	for i := range wide.Meters {
		wide.Meters[i] = billing.Meter{Name: fmt.Sprintf("m%07d", i), Sum: billing.Sum{uint64(i)}}
	}
	testkit.Check(t, session.Write(t.Context(), hour(1, wide)))
	if posted := testkit.Must(db.Posted(t.Context(), "wide", 0, 0)); len(posted) != 1 || len(posted[0].Values) != len(wide.Meters) || rowsOf(t, admin, toast) == 0 {
		t.Errorf("the wide row is read as %d, or was not too long to cut", len(posted))
	}
}

// The commit waits for a lock, and the server gives up on it. Each try has another number.
func TestBug5905ACommitThatIsTriedAgainStagesNothingMore(t *testing.T) {
	admin, url := billingtest.Postgres(t)
	testkit.Must(admin.Exec(t.Context(), "CREATE SCHEMA retried"))
	write, adjusted := hour(1, rowsWithLines(1500, 5)...), rowsWithLines(3, 4)
	write.Windows[0].Adjustments = billing.NewAdjustments(billing.Adjustment{For: billingtest.Start, Line: adjusted[0]}, billing.Adjustment{For: billingtest.Start, Line: adjusted[1]})
	once, db := openNew(t, url), openNew(t, url+"&search_path=retried&lock_timeout=50")
	plain, session := load(t, once), load(t, db)
	index := testkit.Must(db.sql.BeginTx(t.Context(), nil))
	testkit.Must(index.Exec("LOCK TABLE windows IN SHARE MODE"))
	for try := range int64(3) {
		session.NumberFrom(try << 40)
		if err := session.Write(t.Context(), write); err == nil {
			t.Fatal("it was committed")
		}
	}
	testkit.Check(t, index.Rollback())
	var batches int
	testkit.Check(t, db.sql.QueryRow("SELECT count(DISTINCT batch) FROM bill_pages").Scan(&batches))
	for _, s := range []*Session{plain, session} {
		s.NumberFrom(1 << 50)
		testkit.Check(t, s.Write(t.Context(), write))
	}
	testkit.Check(t, db.Check(t.Context()))
	tenant := adjusted[0].Tenant
	if got := slices.Concat(listed(t, db, tenant), streamed(t, db)); batches != 1 || !slices.Equal(got, slices.Concat(listed(t, once, tenant), streamed(t, once))) {
		t.Errorf("three tries left %d batches, and the bill has %d lines", batches, len(got))
	}
}
