package billdb

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billdb/billtext"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/billing/billingtest"
	"github.com/larchpoint/plimsoll/internal/biller/billing/lines"
	"github.com/larchpoint/plimsoll/internal/biller/billing/sets"
	"github.com/larchpoint/plimsoll/internal/biller/spread"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// numberedRows is rows by the numbers of their tenants. It implements lines.Rows.
type numberedRows []billing.Line

func newRows(count int) numberedRows {
	rows := make(numberedRows, count)
	for i := range rows {
		rows[i].Tenant = fmt.Sprintf("tenant-%07d", i)
	}
	return rows
}

func (r numberedRows) Time(a lines.Account) lines.Time {
	return lines.Time{r[a.Tenant].Running, r[a.Tenant].Sized[0], r[a.Tenant].Sized[1]}
}

func (r numberedRows) Complete(a lines.Account, sizes, meters []lines.Named, list lines.List) {
	r[a.Tenant].Sizes, r[a.Tenant].Meters, r[a.Tenant].Lines = sizes, meters, list
}

func (r numberedRows) finish(ledger *lines.Ledger) {
	closing := ledger.Close()
	testkit.OK(spread.Tasks(runtime.GOMAXPROCS(0), lines.Stripes, func(_, i int) error { return closing.Finish(i, r) }))
}

// rowsWithLines returns a row for each count, with so many lines.
func rowsWithLines(counts ...int) numberedRows {
	rows, clerk := newRows(len(counts)), lines.Clerk{Ledger: new(lines.Room).NewLedger()}
	for tenant, count := range counts {
		for n := range count {
			clerk.AddMeter(lines.Account{Tenant: uint32(tenant)}, sets.Dimensions(fmt.Sprintf(`{"n":"%06d"}`, n)), "tokens", billing.Sum{uint64(n + 1)})
		}
	}
	clerk.Flush()
	rows.finish(clerk.Ledger)
	return rows
}

func TestLinesComeBackInPartsOfAThousand(t *testing.T) {
	counts := []int{3, 997, 1, 1000, 1001, 2, 2000, 999, 999, 2345}
	billingtest.Databases(t, func(t *testing.T, fresh func() string) {
		db, write := openNew(t, fresh()), hour(0, rowsWithLines(counts...)...)
		session := load(t, db)
		testkit.Check(t, session.Write(t.Context(), write))
		draft := draftOf(write.Windows[0].End, rowsWithLines(counts...))
		testkit.Must(session.Drafter().Set(t.Context(), []Draft{draft}))
		rows := testkit.Must(db.Provisional(t.Context()))
		for row, err := range db.Rows(t.Context(), 0, 0) {
			rows = append(rows, testkit.Must(row, err))
		}
		var got []int
		reader := db.LineReader()
		for _, row := range rows {
			got = append(got, countParts(t, reader, &row))
		}
		if want := slices.Concat(counts, counts); !slices.Equal(got, want) {
			t.Errorf("the rows have %v lines, want %v", got, want)
		}
		testkit.Must(db.sql.Exec("DELETE FROM line_pieces"))
		if _, err := db.LineReader().Part(t.Context(), &rows[len(counts)], 0); !errors.Is(err, billing.ErrBadState) {
			t.Errorf("lines that a restore has left out give %v", err)
		}
	})
}

// countParts counts the lines of one of rowsWithLines, and wants each in its place.
func countParts(t *testing.T, reader *LineReader, row *billing.Row) (count int) {
	for part := range 4 {
		for i, line := range testkit.Must(reader.Part(t.Context(), row, part)) {
			if n := part*LinesPerPart + i; line.Dimensions["n"] != fmt.Sprintf("%06d", n) || line.Values["tokens"].Int64() != int64(n+1) {
				t.Fatalf("line %d of %s is %+v", n, row.Tenant, line)
			}
			count++
		}
	}
	return count
}

func TestADraftWithTooManyLinesSaysSo(t *testing.T) {
	db := openNew(t, t.TempDir()+"/bills.db")
	draft := draftOf(billingtest.Start, rowsWithLines(maxDraftLines+1))
	testkit.Must(load(t, db).Drafter().Set(t.Context(), []Draft{draft}))
	row := testkit.Must(db.Provisional(t.Context()))[0]
	if _, err := db.LineReader().Part(t.Context(), &row, 0); err == nil || !strings.Contains(err.Error(), "only once it closes") || row.Values == nil {
		t.Errorf("%+v: %v", row, err)
	}
}

// Any piece is refused, or else has lines with every amount.
func FuzzPiece(f *testing.F) {
	row := &rowsWithLines(2)[0]
	words, text, err := new(billtext.PieceEncoder).Encode([]*billing.Line{row}, 0)
	testkit.Check(f, err)
	f.Add([]byte(words), []byte(text))
	f.Fuzz(func(t *testing.T, words, text []byte) {
		p, err := billtext.ParsePiece(words, text)
		if err != nil {
			return
		}
		found, err := p.LinesOf(row.Tenant)
		if err == nil && slices.ContainsFunc(found, func(l billing.RowLine) bool {
			return l.RunningUS == nil || l.VCPUMilliUS == nil || l.MemoryMiBUS == nil
		}) {
			t.Errorf("%+v lacks an amount", found)
		}
	})
}

// chargeFleet charges one slice of sandboxes with two dimensions of eight values. Three in five have a meter.
func chargeFleet(ledger *lines.Ledger, rows numberedRows, sandboxes int) {
	const micros = 30_000_000
	var dimensions [64]sets.Dimensions
	for i := range dimensions {
		dimensions[i] = sets.Dimensions(fmt.Sprintf(`{"gpu_type":"type-%d","region":"region-%d"}`, i/8, i%8))
	}
	sizes := sets.Sizes(sets.AppendSizes(nil, []event.Value{{Name: "gpu", Amount: 2}}))
	clerk, r := lines.Clerk{Ledger: ledger}, rand.New(rand.NewPCG(1, 1))
	charge := lines.Time{{micros}, {2000 * micros}, {4096 * micros}}
	for i := range sandboxes {
		a, own := lines.Account{Tenant: uint32(math.Pow(float64(len(rows)), r.Float64()))}, dimensions[r.IntN(64)]
		row := &rows[a.Tenant]
		row.Running.Add(charge[0])
		row.Sized[0].Add(charge[1])
		row.Sized[1].Add(charge[2])
		if clerk.AddTime(a, own, sizes, &charge); i%5 < 3 {
			clerk.AddMeter(a, own, "tokens", billing.Sum{r.Uint64N(4000)})
		}
	}
	clerk.Flush()
}

// BenchmarkLines gives the time and the CPU time of each stage that the lines of ten million sandboxes go through.
func BenchmarkLines(b *testing.B) {
	_, url := billingtest.Postgres(b)
	db, ledger := openNew(b, url), new(lines.Room).NewLedger()
	session := load(b, db)
	stage := func(name string, work func()) {
		var before, after syscall.Rusage
		began := time.Now()
		testkit.OK(syscall.Getrusage(syscall.RUSAGE_SELF, &before))
		work()
		testkit.OK(syscall.Getrusage(syscall.RUSAGE_SELF, &after))
		b.ReportMetric(time.Since(began).Seconds(), name+"-s")
		b.ReportMetric(time.Duration(after.Utime.Nano()-before.Utime.Nano()).Seconds(), name+"-cpu-s")
	}
	count := 0
	for window := range 1 + b.N { // the first adds the tenants
		rows := newRows(1_000_000)
		stage("charge", func() { chargeFleet(ledger, rows, 10_000_000) })
		stage("finish", func() { rows.finish(ledger) })
		stage("commit", func() { testkit.OK(session.Write(b.Context(), hour(window, rows...))) })
		for i := range rows {
			count += rows[i].Lines.Len()
		}
	}
	var bytes float64
	testkit.Check(b, db.sql.QueryRow("SELECT sum(octet_length(words) + octet_length(lines)) FROM line_pieces").Scan(&bytes))
	b.ReportMetric(float64(count/(1+b.N)), "lines")
	b.ReportMetric(bytes/float64(count), "B/line")
	b.ReportMetric(0, "ns/op")
}

func TestStagedLinesCountOnlyOnceTheirWindowIsCommitted(t *testing.T) {
	_, url := billingtest.Postgres(t)
	db, write := openNew(t, url), hour(0, rowsWithLines(stagedLines, 5)...)
	winner, loser, window := load(t, db), load(t, db), write.Windows[0]
	count := func(query string) (n int) {
		testkit.Check(t, db.sql.QueryRow("SELECT "+query).Scan(&n))
		return n
	}
	killed := &piecePlan{start: window.Start, end: window.End, batch: 1}
	killed.add(&window.Lines[0], window.Start, 0)
	testkit.Check(t, db.stageLines(t.Context(), []*piecePlan{killed}))
	testkit.Must(db.sql.Exec("DELETE FROM line_pieces WHERE piece = 7")) // as a failover would
	err := db.transact(t.Context(), nil, func(tx *transaction) error { return db.commitLines(t.Context(), tx, []*piecePlan{killed}) })
	if err == nil || count("count(*) FROM line_pieces") == 0 {
		t.Fatal("a batch that lacks a piece was committed, or none was staged")
	}
	testkit.Check(t, winner.Write(t.Context(), write))
	if err := loser.Write(t.Context(), write); !errors.Is(err, ErrOvertaken) {
		t.Errorf("the second biller got %v", err)
	}
	if lines, batches := count("count(*) FROM bill_lines"), count("count(DISTINCT batch) FROM line_pieces"); lines != stagedLines+5 || batches != 1 {
		t.Errorf("there are %d lines in %d batches", lines, batches)
	}
}

// A biller dies after staging. The window then closes with no lines, since their cell is lost.
func TestBug2270AbandonedPiecesOfAClosedWindowAreNoContradiction(t *testing.T) {
	_, url := billingtest.Postgres(t)
	db, write := openNew(t, url), hour(0, billing.Line{Tenant: "t"})
	killed := &piecePlan{start: write.Windows[0].Start, end: write.Windows[0].End, batch: 1}
	killed.add(&rowsWithLines(stagedLines)[0], killed.start, 0)
	testkit.Check(t, db.stageLines(t.Context(), []*piecePlan{killed}))
	testkit.Check(t, load(t, db).Write(t.Context(), write))
	testkit.Check(t, db.Check(t.Context()))
	load(t, db)
}

func draftOf(start event.Time, rows []billing.Line) Draft {
	var builder DraftBuilder
	for i := range rows {
		testkit.Must(0, builder.Add(&rows[i]))
	}
	return builder.Pack(start)
}
