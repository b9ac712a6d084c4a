package biller

import (
	"database/sql"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/url"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billdb"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/billing/billingtest"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// readLines gives a row the lines that the database stores for it.
func readLines(t *testing.T, lines *billdb.LineReader, row *billing.Row) {
	t.Helper()
	if row.Stored.Count == 0 {
		return
	}
	for line, err := range lines.Lines(t.Context(), row) {
		testkit.Check(t, err)
		row.Lines = append(row.Lines, line)
	}
}

func TestP9LinesAreTheSameAcrossRestartsAndRivalsAndInSQL(t *testing.T) {
	t.Parallel()
	testkit.Slow(t)
	billingtest.Databases(t, func(t *testing.T, fresh func() string) {
		for seed := range uint64(8) {
			h, dsn, byTenant := billingtest.Generate(seed).AmongTenants(1+seed%3).WithSets(seed), fresh(), seed%2 == 1
			cells := cellsOf(h, 1)
			for i := 0; i < len(cells) && byTenant; i++ {
				h.AddEarly(cells[i].pages, rand.New(rand.NewPCG(seed, 1)))
			}
			var billers sync.WaitGroup
			for _, memory := range []int64{1, DefaultMemory} {
				billers.Go(func() {
					for end := billingtest.Start; end < h.End; {
						end = min(end.Add(3*h.Window), h.End)
						if err := billUntil(t.Context(), Config{DB: dsn, Memory: memory, ByTenant: byTenant}, cells, end); err != nil {
							t.Error(err)
						}
					}
				})
			}
			billers.Wait()
			checkBills(t, dsn, h, billingtest.Start)
			checkViewsOfLines(t, dsn, h)
		}
	})
}

// checkViewsOfLines wants the views to have the naive biller's lines, and one for each row that has no dimensions.
func checkViewsOfLines(t *testing.T, dsn string, h billingtest.History) {
	t.Helper()
	var rows, adjustments []string
	add := func(to []string, start, other event.Time, row billing.Row) []string {
		if row.Lines == nil {
			row.Lines = []billing.RowLine{row.Whole()}
			row.Lines[0].Values = row.Values
		}
		for _, line := range row.Lines {
			to = append(to, lineText(start, other, row.Tenant, line))
		}
		return to
	}
	for start := billingtest.Start; start < h.End; start = start.Add(h.Window) {
		closed := h.Close(start)
		for _, row := range closed.Rows {
			rows = add(rows, start, row.End, row)
		}
		for _, row := range closed.Adjustments {
			adjustments = add(adjustments, start, row.Start, row)
		}
	}
	for from, want := range map[string][]string{"window_end FROM bill_lines": rows, "for_window_start FROM adjustment_lines": adjustments} {
		slices.Sort(want)
		if got := selectLines(t, dsn, from); !slices.Equal(got, want) {
			t.Errorf("%s\ngot\n%s\nwant\n%s", from, got, want)
		}
	}
}

func lineText(start, other event.Time, tenant string, line billing.RowLine) string {
	return fmt.Sprintf("%v %v %q %s", start, other, tenant, billingtest.LinesText([]billing.RowLine{line}))
}

// selectLines reads a view as an outside program would, given the end of the query.
func selectLines(t *testing.T, dsn, from string) (lines []string) {
	t.Helper()
	driver := "pgx"
	if !strings.HasPrefix(dsn, "postgres") {
		driver, dsn = "sqlite", "file:"+(&url.URL{Path: dsn}).EscapedPath()
	}
	db := testkit.Must(sql.Open(driver, dsn))
	defer db.Close()
	rows, err := db.QueryContext(t.Context(), "SELECT tenant, dimensions, running_us, vcpu_milli_us, memory_mib_us, sizes_us, meters, window_start, "+from)
	testkit.Check(t, err)
	defer rows.Close()
	unescape, unescapeJSON := strings.NewReplacer(`\\`, `\`, `\0`, "\x00"), strings.NewReplacer(`\\\\`, `\\`, `\\0`, `\u0000`)
	for rows.Next() {
		var tenant string
		var texts [6]string
		var start, other event.Time
		var l billing.RowLine
		testkit.Check(t, rows.Scan(&tenant, &texts[0], &texts[1], &texts[2], &texts[3], &texts[4], &texts[5], &start, &other))
		for i, field := range []any{&l.Dimensions, &l.RunningUS, &l.VCPUMilliUS, &l.MemoryMiBUS, &l.SizesUS, &l.Values} {
			testkit.Check(t, json.Unmarshal([]byte(unescapeJSON.Replace(texts[i])), field))
		}
		lines = append(lines, lineText(start, other, unescape.Replace(tenant), l))
	}
	testkit.Check(t, rows.Err())
	slices.Sort(lines)
	return lines
}
