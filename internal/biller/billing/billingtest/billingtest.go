// Package billingtest has what tests of the biller share: histories, generated and written by hand,
// and the windows that the naive rules close on them.
package billingtest

import (
	"fmt"
	"slices"
	"strings"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
)

// Journal is all of one producer's events.
type Journal struct {
	Cell int
	event.Producer
	Events []event.Event
	// Level2From is the seq of the first event that lands in a cell of level 2, or 0 if none does.
	Level2From event.Seq
	// Level3From and Level4From are the same for those levels.
	Level3From, Level4From event.Seq
}

// levelAt returns the level at which the event with a seq lands.
func (j *Journal) levelAt(seq event.Seq) int {
	switch {
	case j.Level2From == 0 || seq < j.Level2From:
		return 1
	case j.Level3From == 0 || seq < j.Level3From:
		return 2
	case j.Level4From == 0 || seq < j.Level4From:
		return 3
	}
	return 4
}

// Bill returns the rows of the window at start.
func (h History) Bill(start event.Time) []billing.Row { return h.Close(start).Rows }

// RowsOf returns lines as the rows of the window [start, end), by tenant.
func RowsOf(lines []billing.Line, start, end event.Time) (rows []billing.Row) {
	for i := range lines {
		rows = append(rows, RowOf(&lines[i], start, end))
	}
	slices.SortFunc(rows, func(a, b billing.Row) int { return strings.Compare(a.Tenant, b.Tenant) })
	return rows
}

// RowOf returns one tenant's usage as a row with its lines.
func RowOf(usage *billing.Line, start, end event.Time) billing.Row {
	row, err := usage.RowWithLines(start, end)
	if err != nil {
		panic(err)
	}
	return row
}

// Text prints rows so that equal ones give equal text.
func Text(rows []billing.Row) (text string) {
	for _, r := range rows {
		text += fmt.Sprintf("%v..%v %q events=%d running=%v vcpu=%v memory=%v %v\n",
			r.Start, r.End, r.Tenant, r.Events, r.RunningUS, r.VCPUMilliUS, r.MemoryMiBUS, r.Values)
		if r.SizesUS != nil {
			text += fmt.Sprintf("  sizes=%v\n", r.SizesUS)
		}
		text += LinesText(r.Lines)
	}
	return text
}
