package billingtest

import (
	"cmp"
	"maps"
	"math/big"
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/billing/naive"
)

// Name is a tenant's sandbox, in whichever cells it has been.
type Name struct{ Tenant, Sandbox string }

// Names returns each name's events. A journal's first event has seq 1.
func (h History) Names() map[Name][]naive.Event {
	names := map[Name][]naive.Event{}
	for _, j := range h.Journals {
		for i, e := range j.Events {
			name, seq := Name{e.Tenant, e.Sandbox}, event.Seq(i+1)
			level := j.levelAt(seq)
			names[name] = append(names[name], naive.Event{Cell: j.Cell, Producer: j.Producer, Seq: seq, Event: e, AtLevel1: level == 1, BeforeLevel3: level < 3, BeforeLevel4: level < 4})
		}
	}
	return names
}

// Closed is what a window must close with.
type Closed struct {
	Rows []billing.Row // by tenant, with their adjustments
	// Adjustments are by window and then tenant. Start and End are those of the window that each is for.
	Adjustments              []billing.Row
	Lapsed, Ignored, Unsized int64
	Listed                   []billing.Unresolved // by rule 13, InOrder
}

// Close gives the window at start as P9 defines it, by billing every name's whole history twice.
func (h History) Close(start event.Time) Closed { return h.CloseAt(start, start.Add(h.Window)) }

// CloseAt is Close for the part of a window that is before end.
func (h History) CloseAt(start, end event.Time) (c Closed) {
	length := event.Time(h.Window.Microseconds())
	sums := sums{length: length, rows: map[rowKey]*billing.Row{}}
	undated := undatedTime{}
	for name, events := range h.Names() {
		unwatched, guessed, disputed := listedTime{}, listedTime{}, listedTime{}
		for _, side := range []struct {
			end  event.Time
			sign int64
		}{{end, 1}, {start, -1}} {
			verdict := naive.Rules(slices.DeleteFunc(slices.Clone(events), func(e naive.Event) bool { return e.Time >= side.end }))
			sums.addCovers(name.Tenant, verdict.Covers, side.end, side.sign)
			c.count(verdict, start, side.end, side.sign)
			unwatched.add(verdict.Unwatched, length, side.sign)
			guessed.add(verdict.Guessed, length, side.sign)
			undated.add(name, verdict.Undated, side.end, side.sign)
			disputed.add(verdict.Disputed, length, side.sign)
		}
		c.Listed = append(c.Listed, disputed.entries(name, billing.UnknownSize)...)
		c.Listed = slices.Concat(c.Listed, unwatched.entries(name, billing.Unwatched), guessed.entries(name, billing.Guessed))
		c.Listed = append(c.Listed, h.guessedEntries(name, events, start)...)
		for _, e := range events {
			if start <= e.Time && e.Time < end {
				sums.row(e.Tenant, start).Events++
				sums.addMeters(&e)
			}
		}
	}
	c.Listed = InOrder(append(c.Listed, undated.entries(h.Window)...))
	totals := map[string]*billing.Row{}
	for _, key := range slices.SortedFunc(maps.Keys(sums.rows), rowKey.compare) {
		r := *sums.rows[key]
		r.Lines = slices.Clone(r.Lines)
		tidyLines(&r)
		if r.Events == 0 && r.RunningUS.Sign() == 0 && r.VCPUMilliUS.Sign() == 0 && r.MemoryMiBUS.Sign() == 0 && r.Values == nil && r.SizesUS == nil && r.Lines == nil {
			continue
		}
		if key.start != start {
			c.Adjustments = append(c.Adjustments, r)
		}
		if totals[key.tenant] == nil {
			totals[key.tenant] = newRow(key.tenant, start, start+length)
		}
		addRow(totals[key.tenant], sums.rows[key])
	}
	for _, tenant := range slices.Sorted(maps.Keys(totals)) {
		tidyLines(totals[tenant])
		c.Rows = append(c.Rows, *totals[tenant])
	}
	return c
}

// count adds or subtracts what a verdict has before end.
func (c *Closed) count(v naive.Verdict, start, end event.Time, sign int64) {
	c.Ignored += sign * int64(v.Ignored)
	for _, lapse := range v.Lapses {
		if lapse < end {
			c.Lapsed += sign
		}
	}
	for _, covers := range v.Unsized {
		if slices.ContainsFunc(covers, func(c naive.Cover) bool { return max(c.From, start) < min(c.To, end) }) {
			c.Unsized += sign
		}
	}
}

type rowKey struct {
	start  event.Time
	tenant string
}

func (k rowKey) compare(l rowKey) int {
	return cmp.Or(cmp.Compare(k.start, l.start), cmp.Compare(k.tenant, l.tenant))
}

// sums is usage by window and tenant.
type sums struct {
	length event.Time
	rows   map[rowKey]*billing.Row
}

func newRow(tenant string, start, end event.Time) *billing.Row {
	return &billing.Row{Start: start, End: end, Tenant: tenant, RunningUS: new(big.Int), VCPUMilliUS: new(big.Int), MemoryMiBUS: new(big.Int)}
}

// row returns a tenant's sums in the window that has an instant.
func (s sums) row(tenant string, at event.Time) *billing.Row {
	key := rowKey{at - at%s.length, tenant}
	if s.rows[key] == nil {
		s.rows[key] = newRow(tenant, key.start, key.start+s.length)
	}
	return s.rows[key]
}

func (s sums) addCovers(tenant string, covers []naive.Cover, end event.Time, sign int64) {
	for _, c := range covers {
		for from := c.From; from < min(c.To, end); {
			r := s.row(tenant, from)
			line := newLine(c.Dimensions)
			line.RunningUS.SetInt64(sign * int64(min(c.To, r.End, end)-from))
			line.VCPUMilliUS.Mul(line.RunningUS, big.NewInt(c.VCPUMilli))
			line.MemoryMiBUS.Mul(line.RunningUS, big.NewInt(c.MemoryMiB))
			for _, size := range c.Sizes {
				line.SizesUS = addSums(line.SizesUS, map[string]*big.Int{size.Name: new(big.Int).Mul(line.RunningUS, big.NewInt(size.Amount))})
			}
			addAmounts(r, line)
			addLine(r, line)
			from = r.End
		}
	}
}

func (s sums) addMeters(e *naive.Event) {
	for _, v := range e.Values {
		if !event.IsSize(v.Name) {
			r, line := s.row(e.Tenant, e.Place()), newLine(e.Dimensions)
			line.Values = map[string]*big.Int{v.Name: big.NewInt(v.Amount)}
			addAmounts(r, line)
			addLine(r, line)
		}
	}
}

// addAmounts adds to a row's own amounts. It leaves the row's lines alone.
func addAmounts(to *billing.Row, more billing.RowLine) {
	to.RunningUS.Add(to.RunningUS, more.RunningUS)
	to.VCPUMilliUS.Add(to.VCPUMilliUS, more.VCPUMilliUS)
	to.MemoryMiBUS.Add(to.MemoryMiBUS, more.MemoryMiBUS)
	to.SizesUS = withoutZeros(addSums(to.SizesUS, more.SizesUS))
	to.Values = addSums(to.Values, more.Values)
}

func addRow(to, r *billing.Row) {
	to.Events += r.Events
	addAmounts(to, billing.RowLine{RunningUS: r.RunningUS, VCPUMilliUS: r.VCPUMilliUS, MemoryMiBUS: r.MemoryMiBUS, SizesUS: r.SizesUS, Values: r.Values})
	for _, line := range r.Lines {
		addLine(to, line)
	}
}
