package billdb

import (
	"errors"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"testing"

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

func (numberedRows) Adjust(lines.Account, *lines.Time) {}

func (r numberedRows) Time(a lines.Account) lines.Time {
	return lines.Time{r[a.Tenant].Running, r[a.Tenant].Sized[0], r[a.Tenant].Sized[1]}
}

func (r numberedRows) Complete(a lines.Account, sizes, meters []lines.Named, list lines.List) {
	r[a.Tenant].Sizes, r[a.Tenant].Meters, r[a.Tenant].Lines = sizes, meters, list
}

func (r numberedRows) finish(ledger *lines.Ledger) { r.finishWith(ledger.Close()) }

func (r numberedRows) finishWith(closing lines.Closing) {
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
		testkit.Must(db.sql.Exec(map[*dialect]string{sqlite: "DELETE FROM line_pieces", postgres: "DELETE FROM bill_pages WHERE page > 0"}[db.dialect]))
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

func draftOf(start event.Time, rows []billing.Line) Draft {
	var builder DraftBuilder
	for i := range rows {
		testkit.Must(0, builder.Add(&rows[i]))
	}
	return builder.Pack(start)
}
