package usage

import (
	"maps"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/bills"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/sums"
)

// mostWindows is the most closed windows that a reply lists.
const mostWindows = 10_000

// breakdown has the sums of one reply.
type breakdown struct {
	window       time.Duration
	byWindow     bool
	closed, open sums.Total
	windows      map[event.Time]*sums.Total // by their starts, if byWindow
}

func newBreakdown(by bills.Breakdown, window time.Duration) *breakdown {
	total := sums.Total{MostLines: bills.MaxUsageLines}
	return &breakdown{window: window, byWindow: by == bills.ByWindow, closed: total, open: total, windows: map[event.Time]*sums.Total{}}
}

// into returns the Total for the row of a window, which passes all on to b.closed or b.open.
func (b *breakdown) into(within *sums.Total, start event.Time) *sums.Total {
	if !b.byWindow {
		return within
	}
	if b.windows[start] == nil {
		b.windows[start] = &sums.Total{Within: within}
	}
	return b.windows[start]
}

// fill gives a reply its sums.
func (b *breakdown) fill(reply *bills.Usage) {
	reply.Closed, reply.Open = totalOf(&b.closed), totalOf(&b.open)
	if b.byWindow {
		reply.Windows = []bills.WindowUsage{}
	}
	for _, start := range slices.Sorted(maps.Keys(b.windows)) {
		total := b.windows[start]
		reply.Windows = append(reply.Windows, bills.WindowUsage{
			Start: start, End: start.Add(b.window), Closed: start < reply.ClosedThrough, Events: total.Events, Amounts: amountsOf(total.Whole()),
		})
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
