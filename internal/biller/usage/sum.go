package usage

import (
	"maps"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/bills"
	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/sums"
)

// The most closed windows and days that a reply lists.
const mostWindows, mostDays = 10_000, 400

// breakdown has the sums of one reply.
type breakdown struct {
	*query
	window       time.Duration
	closed, open sums.Total
	parts        map[event.Time]*part // the windows or the days, by their starts
	last         *part
	err          error // why the parts cannot be given
}

type part struct {
	start, end event.Time
	sums.Total
}

func newBreakdown(q *query, window time.Duration) *breakdown {
	total := sums.Total{MostLines: bills.MaxUsageLines, Group: sums.GroupBy(q.groupBy)}
	return &breakdown{query: q, window: window, closed: total, open: total, parts: map[event.Time]*part{}}
}

func (b *breakdown) hasParts() bool { return b.by == bills.ByWindow || b.by == bills.ByDay }

// into returns the Total for the row of a window, which passes all on to b.closed or b.open. After an error it returns nil.
func (b *breakdown) into(within *sums.Total, start event.Time) *sums.Total {
	if !b.hasParts() {
		return within
	}
	if b.err == nil && (b.last == nil || start < b.last.start || start >= b.last.end) {
		b.last, b.err = b.partAt(start, within == &b.closed)
	}
	if b.err != nil {
		return nil
	}
	b.last.Within = within
	return &b.last.Total
}

func (b *breakdown) partAt(start event.Time, isClosed bool) (p *part, err error) {
	p, most := &part{start: start, end: start.Add(b.window)}, mostWindows
	if b.by == bills.ByDay {
		p.Total, most = sums.Total{MostLines: bills.MaxDayLines, Group: b.closed.Group}, mostDays
		if p.start, p.end, err = b.dayAt(start); err != nil {
			return nil, err
		}
	}
	if b.parts[p.start] == nil {
		if b.parts[p.start] = p; isClosed && len(b.parts) > most {
			return nil, cell.Errorf(cell.TooLarge, "the tenant has more than %d closed %ss in the range; ask for those up to %v, and then for the rest", most, b.by, p.start)
		}
	}
	return b.parts[p.start], nil
}

// dayAt returns the ends of the day that has a time. It refuses a day that would divide a window.
func (b *breakdown) dayAt(t event.Time) (start, end event.Time, err error) {
	year, month, day := t.Std().In(b.zone).Date()
	start, end = sums.StartOfDay(year, month, day, b.zone), sums.StartOfDay(year, month, day+1, b.zone)
	for _, midnight := range []event.Time{start, end} {
		if midnight.Window(b.window) != midnight {
			return 0, 0, cell.Errorf(cell.Invalid, "a day in %v begins at %v, inside a window of %v, which cannot be divided; give a tz whose midnights are ends of windows", b.zone, midnight, b.window)
		}
	}
	return start, end, nil
}

// fill gives a reply its sums.
func (b *breakdown) fill(reply *bills.Usage) {
	reply.Closed, reply.Open = totalOf(&b.closed), totalOf(&b.open)
	switch b.by {
	case bills.ByWindow:
		reply.Windows = []bills.WindowUsage{}
	case bills.ByDay:
		reply.Days = []bills.DayUsage{}
	}
	for _, start := range slices.Sorted(maps.Keys(b.parts)) {
		p := b.parts[start]
		closed := min(p.end, b.to) <= reply.ClosedThrough
		if b.by == bills.ByWindow {
			reply.Windows = append(reply.Windows, bills.WindowUsage{Start: start, End: p.end, Closed: closed, Events: p.Events, Amounts: amountsOf(p.Whole())})
		} else {
			day := start.Std().In(b.zone).Format(time.DateOnly)
			reply.Days = append(reply.Days, bills.DayUsage{Day: day, Start: max(start, b.from), End: min(p.end, b.to), Closed: closed, Total: totalOf(&p.Total)})
		}
	}
}

func totalOf(t *sums.Total) bills.Total {
	total := bills.Total{Events: t.Events, Amounts: amountsOf(t.Whole()), LinesOmitted: t.LinesOmitted}
	for _, line := range t.Lines() {
		total.Lines = append(total.Lines, bills.Line{Dimensions: line.Dimensions, Amounts: amountsOf(line)})
	}
	return total
}

func amountsOf(l billing.RowLine) bills.Amounts {
	return bills.Amounts{RunningUS: l.RunningUS, VCPUMilliUS: l.VCPUMilliUS, MemoryMiBUS: l.MemoryMiBUS, Values: l.Values, SizesUS: l.SizesUS}
}
