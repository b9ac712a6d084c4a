package main

// P9: each row and each adjustment against the naive biller.

import (
	"cmp"
	"maps"
	"slices"
)

type adjustmentKey struct {
	rowKey
	forStart micros
}

// books is what the rules give for every closed window.
type books struct {
	rows        map[rowKey]*billRow
	adjustments map[adjustmentKey]*amounts
}

// keepBooks bills each name again whenever a window brings it an event, and takes the difference.
func keepBooks(windows []closedWindow, cells []*cellCheck) *books {
	b := &books{map[rowKey]*billRow{}, map[adjustmentKey]*amounts{}}
	names := map[[2]string][]sited{}
	for _, c := range cells {
		for i := range c.events {
			e := site(c.name, &c.events[i])
			e.level = c.levels[position{e.producer(), e.Seq}]
			names[[2]string{e.Tenant, e.Sandbox}] = append(names[[2]string{e.Tenant, e.Sandbox}], e)
		}
	}
	for name, events := range names {
		slices.SortFunc(events, func(a, b sited) int { return cmp.Compare(a.Time, b.Time) })
		b.enter(name[0], events, windows)
	}
	return b
}

func (b *books) enter(tenant string, events []sited, windows []closedWindow) {
	end, length := windows[len(windows)-1].End, windows[0].End-windows[0].Start
	var used map[micros]*amounts
	known := 0
	for _, w := range windows {
		key, before, was := rowKey{w.Start, tenant}, known, used
		for known < len(events) && events[known].Time < w.End {
			known++
		}
		if known > before {
			entry(b.rows, key).Events += known - before
			used = usageByWindow(events[:known], end, length)
			for sign, version := range map[int64]map[micros]*amounts{1: used, -1: was} {
				for start, a := range version {
					if start < w.Start {
						entry(b.rows, key).add(*a, sign)
						entry(b.adjustments, adjustmentKey{key, start}).add(*a, sign)
					}
				}
			}
		}
		if own := used[w.Start]; own != nil {
			entry(b.rows, key).add(*own, 1)
		}
	}
}

// recount is the last listing of the bills, beside the naive biller's.
type recount struct {
	*verdict
	windows []closedWindow
	rows    map[rowKey]billRow
	want    *books

	upgraded  micros            // the windows that end by then were closed by the previous release
	forgot    map[string]micros // for a tenant whose billed events a recovery lost, the first window closed after that
	unsettled map[string]string // tenants whose time need not add up, and why
}

// checkBills compares the last listing with the naive biller. It gives the tenants whose sums need not be right, and why.
func (v *verdict) checkBills(lines []line, windows []closedWindow, rows map[rowKey]billRow, cells []*cellCheck) (unsettled map[string]string) {
	if len(windows) == 0 {
		return nil
	}
	r := &recount{verdict: v, windows: windows, rows: rows, want: keepBooks(windows, cells), forgot: map[string]micros{}, unsettled: map[string]string{}}
	r.upgraded = cells[0].faults[fault{Kind: faultUpgraded}]
	for _, c := range cells {
		if i := slices.IndexFunc(windows, func(w closedWindow) bool { return w.ClosedAt > c.faults[fault{Kind: faultRecovered, Target: c.name}] }); i >= 0 {
			for _, tenant := range c.forgot {
				r.forgot[tenant] = windows[i].Start
			}
		}
	}
	for key := range rows {
		if key.start < windows[len(windows)-1].End { // rows are listed after windows
			entry(r.want.rows, key)
		}
	}
	r.checkUnresolved(lines, cells)
	r.checkRows()
	var listed []adjustment
	for _, l := range lines {
		if l.Adjustments != nil {
			listed = *l.Adjustments
			r.checkAdjustments(l.Client, listed)
		}
	}
	for _, l := range lines {
		if l.Lines != nil {
			r.checkLines(l.Client, *l.Lines)
		}
		if l.Explanation != nil {
			r.checkExplanation(l.Explanation, listed)
		}
	}
	return r.unsettled
}

// checkUnresolved allows an unresolved adjustment only where the history is really not to be had.
// The reasons unwatched and guessed are never due, as the audit sends no tracked event. Nor is collected, as its billers read from the start.
func (r *recount) checkUnresolved(lines []line, cells []*cellCheck) {
	for key, want := range r.want.rows {
		if key.start < r.upgraded && !r.rows[key].equals(want.amounts) {
			r.unsettled[key.tenant] = "billed otherwise by the previous release"
		}
	}
	lostEvents := slices.ContainsFunc(cells, func(c *cellCheck) bool { return len(c.forgot) > 0 })
	for _, l := range lines {
		for _, u := range l.Unresolved {
			if u.Reason == "maybe_billed" { // the event is billed as usual, so its tenant's rows must still add up
				r.expect("nothing unresolved", slices.ContainsFunc(cells, func(c *cellCheck) bool { return c.mayBeRetry(u) }), "%+v", u)
				continue
			}
			r.expect("nothing unresolved", u.Reason == "before_history" && u.For < r.upgraded || u.Reason == "resealed" && lostEvents, "%+v", u)
			r.unsettled[u.Tenant] = cmp.Or(r.unsettled[u.Tenant], "unresolved")
		}
	}
}

// mayBeRetry reports whether the cell bears out an entry: the entry's sandbox has an event with a meter that was moved
// into the entry's window, from a window that the cell may have sealed before its recovery.
func (c *cellCheck) mayBeRetry(u unresolved) bool {
	if !c.recovered() || u.For >= min(u.Start, c.faults[fault{Kind: faultResumed, Target: c.name}]) {
		return false
	}
	return slices.ContainsFunc(c.events, func(e usage) bool {
		moved := e.Time-e.Time%c.window == u.Start && e.place()-e.place()%c.window == u.For
		return moved && e.Tenant == u.Tenant && e.Sandbox == u.Sandbox && e.hasMeter()
	})
}

// timeIsKnown reports whether the rules fix the time in a row. Whether the biller still knows a sandbox's
// forgotten events depends on when it last saved that sandbox.
func (r *recount) timeIsKnown(key rowKey) bool {
	from, forgot := r.forgot[key.tenant]
	return r.unsettled[key.tenant] == "" && (!forgot || key.start < from)
}

func (r *recount) checkRows() {
	for _, key := range slices.SortedFunc(maps.Keys(r.want.rows), compareRows) {
		got, listed := r.rows[key]
		want := *r.want.rows[key]
		if !r.timeIsKnown(key) {
			want.Running, want.VCPU, want.Memory, want.Sizes = got.Running, got.VCPU, got.Memory, got.Sizes
		}
		needless := listed && want.Events == 0 && want.Running == "" && want.Values == nil
		r.expect("P9 rows", got.Events == want.Events && got.equals(want.amounts) && !needless,
			"%q at %v was billed %d events and %+v, and the rules give %d and %+v", key.tenant, key.start, got.Events, got.amounts, want.Events, want.amounts)
	}
}

func compareRows(a, b rowKey) int {
	return cmp.Or(cmp.Compare(a.start, b.start), cmp.Compare(a.tenant, b.tenant))
}

func (r *recount) checkAdjustments(source string, listed []adjustment) {
	got := map[adjustmentKey]amounts{}
	for _, a := range listed {
		key := adjustmentKey{rowKey{a.Start, a.Tenant}, a.For}
		_, twice := got[key]
		_, hasRow := r.rows[key.rowKey]
		if a.Start <= r.windows[len(r.windows)-1].Start {
			r.expect("P9 adjustments", !twice && hasRow && a.For < a.Start, "%s has %+v twice, with no row, or not for an earlier window", source, a)
			got[key] = a.amounts
			entry(r.want.adjustments, key)
		}
	}
	for key, want := range r.want.adjustments {
		if key.start >= r.upgraded && r.timeIsKnown(key.rowKey) {
			r.expect("P9 adjustments", got[key].equals(*want), "%s has %+v for %+v, and the rules give %+v", source, got[key], key, *want)
		}
	}
}

// checkExplanation checks that the stays add up to the rows, with each adjustment back in the window that it is for.
func (r *recount) checkExplanation(e *explanation, adjustments []adjustment) {
	within := func(start micros) bool { return e.From <= start && start < e.To }
	var billed, explained amounts
	for key, row := range r.rows {
		if key.tenant == e.Tenant && within(key.start) {
			billed.add(row.amounts, 1)
		}
	}
	for _, a := range adjustments {
		if a.Tenant == e.Tenant && within(a.Start) {
			billed.add(a.amounts, -1)
		}
		if a.Tenant == e.Tenant && within(a.For) {
			billed.add(a.amounts, 1)
		}
	}
	billed.Values = nil
	for _, stay := range e.Stays {
		explained.add(stay, 1)
	}
	r.expect("explanations", explained.equals(billed), "%q from %v to %v: the stays come to %+v, and the rows to %+v", e.Tenant, e.From, e.To, explained, billed)
}
