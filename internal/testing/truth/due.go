package truth

import (
	"maps"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing/naive"
)

// Due is an event, and the time at which it is due: its own, or the cutoff that stood when it landed if that is later.
type Due struct {
	Landed
	At event.Time
}

// Rows has the usage of each tenant's rows, by the end of the window. It leaves out rows of no usage.
type Rows map[string]map[event.Time]Usage

// Add counts usage in a row.
func (r Rows) Add(tenant string, end event.Time, u Usage) {
	if u == (Usage{}) {
		return
	}
	if r[tenant] == nil {
		r[tenant] = map[event.Time]Usage{}
	}
	u.Add(r[tenant][end])
	r[tenant][end] = u
}

// Merge counts other rows.
func (r Rows) Merge(other Rows) {
	for tenant, rows := range other {
		for end, u := range rows {
			r.Add(tenant, end, u)
		}
	}
}

// Ends returns the ends of a tenant's windows that have a row in either set, in order.
func (r Rows) Ends(other Rows, tenant string) []event.Time {
	ends := slices.AppendSeq(slices.Collect(maps.Keys(r[tenant])), maps.Keys(other[tenant]))
	slices.Sort(ends)
	return slices.Compact(ends)
}

// RowsByRules returns the rows of the windows that end by until. A tenant's rows up to any window add up to
// what the rules give for the time before that window's end, on the events that are due before that end.
func RowsByRules(events []Due, window time.Duration, until event.Time) Rows {
	rows := Rows{}
	for name, history := range BySandbox(events, func(e *Due) *Landed { return &e.Landed }) {
		slices.SortStableFunc(history, func(a, b Due) int { return int(a.At - b.At) })
		var known []Landed
		var covers []naive.Cover
		var meters, billed Usage
		for end := history[0].At.Window(window).Add(window); end <= until; end = end.Add(window) {
			before := len(known)
			for ; len(known) < len(history) && history[len(known)].At < end; known = append(known, history[len(known)].Landed) {
				meters.Add(metersOf(&history[len(known)].Landed))
			}
			if len(known) > before {
				covers = naive.Rules(known).Covers
			}
			total, runsOn := meters, false
			for _, c := range covers {
				total.Add(usageOf(c, end))
				runsOn = runsOn || c.To > end
			}
			row := billed.Times(-1)
			row.Add(total)
			rows.Add(name[0], end, row)
			if billed = total; !runsOn && len(known) == len(history) {
				break
			}
		}
	}
	return rows
}
