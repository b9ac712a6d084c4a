package billing

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing/ident"
	"github.com/larchpoint/plimsoll/internal/biller/billing/wide"
)

// stripes is how many locks the tenants' usage is behind.
const stripes = 64

// account is a tenant's part of the window that starts at a time.
type account struct {
	window event.Time
	tenant uint32
}

// totals is a Bill in the making.
type totals struct {
	stripes    [stripes]stripe // usage in the window itself
	late       map[account]*Usage
	meters     map[account]meters
	unresolved map[Unresolved]bool
	listed     map[listing]int64 // see listed.go
	Counts
}

// stripe has the tenants whose numbers leave one remainder.
type stripe struct {
	mu    sync.Mutex
	index []int32 // by the quotient: one more than a place in lines, or 0
	lines []tenantUsage
}

type tenantUsage struct {
	tenant uint32
	Usage
}

func newTotals() *totals {
	return &totals{late: map[account]*Usage{}, meters: map[account]meters{}, unresolved: map[Unresolved]bool{}, listed: map[listing]int64{}}
}

// add is safe for concurrent use. It gives the tenant a line, even if the usage is zero.
func (t *totals) add(tenant uint32, u *Usage) {
	s := &t.stripes[tenant%stripes]
	s.mu.Lock()
	s.line(tenant).add(u)
	s.mu.Unlock()
}

// addAll is add for some tenants of the stripe. It finds all their lines first, so that those are fetched together.
func (s *stripe) addAll(usages []tenantUsage) {
	s.mu.Lock()
	for i := range usages {
		s.line(usages[i].tenant).Events += usages[i].Events
		usages[i].Events = 0
	}
	for i := range usages {
		s.line(usages[i].tenant).add(&usages[i].Usage)
	}
	s.mu.Unlock()
}

// line returns a tenant's usage, which it adds if need be.
func (s *stripe) line(tenant uint32) *Usage {
	at := int(tenant / stripes)
	if at >= len(s.index) {
		s.index = append(s.index, make([]int32, at+1-len(s.index))...)
	}
	if s.index[at] == 0 {
		s.lines = append(s.lines, tenantUsage{tenant: tenant})
		s.index[at] = int32(len(s.lines))
	}
	return &s.lines[s.index[at]-1].Usage
}

func lateUsage(late map[account]*Usage, a account) *Usage {
	u := late[a]
	if u == nil {
		u = new(Usage)
		late[a] = u
	}
	return u
}

// meters are an account's sums. Most accounts have a few, and one may have millions.
type meters struct {
	list   []Meter
	sorted int // so many of the list are in order of name, each once; those after are as they came
}

func (t *totals) addMeter(a account, name string, sum wide.Sum) {
	m := t.meters[a]
	if at, found := slices.BinarySearchFunc(m.list[:m.sorted], Meter{Name: name}, compareMeters); found {
		m.list[at].Sum.Add(sum)
		return
	}
	if m.list = append(m.list, Meter{strings.Clone(name), sum}); len(m.list) > 2*m.sorted {
		m.sort()
	}
	t.meters[a] = m
}

func compareMeters(a, b Meter) int { return strings.Compare(a.Name, b.Name) }

// sort puts the whole list in order, and adds up the sums of each name.
func (m *meters) sort() {
	slices.SortFunc(m.list, compareMeters)
	joined := m.list[:0]
	for _, meter := range m.list {
		if last := len(joined) - 1; last >= 0 && joined[last].Name == meter.Name {
			joined[last].Sum.Add(meter.Sum)
		} else {
			joined = append(joined, meter)
		}
	}
	m.list, m.sorted = joined, len(joined)
}

// metersOf returns an account's meters by name.
func (t *totals) metersOf(a account) []Meter {
	m := t.meters[a]
	if m.sorted < len(m.list) {
		m.sort()
		t.meters[a] = m
	}
	return m.list
}

// take moves what a worker has gathered into the totals, but for its cache.
func (t *totals) take(w *worker) {
	for a, u := range w.late {
		lateUsage(t.late, a).add(u)
	}
	for _, u := range w.unresolved {
		t.unresolved[u] = true
	}
	for l, amount := range w.listed {
		t.listed[l] += amount
	}
	t.Counts.add(w.counts)
	w.late, w.unresolved, w.listed, w.counts = nil, nil, nil, Counts{}
}

func (t *totals) clone() *totals {
	twin := newTotals()
	for i := range t.stripes {
		twin.stripes[i].index = slices.Clone(t.stripes[i].index)
		twin.stripes[i].lines = slices.Clone(t.stripes[i].lines)
	}
	for a, u := range t.late {
		twin.late[a] = new(*u)
	}
	for a, m := range t.meters {
		twin.meters[a] = meters{slices.Clone(m.list), m.sorted}
	}
	return twin
}

// finish returns the bill of the window that starts at a time, and empties the totals.
func (t *totals) finish(tenants *ident.Table[string], window event.Time) Bill {
	t.finishListed(tenants)
	bill := Bill{Counts: t.Counts, Unresolved: slices.SortedFunc(maps.Keys(t.unresolved), compareUnresolved)}
	bill.Adjustments = t.adjust(tenants, window)
	count := 0
	for i := range t.stripes {
		count += len(t.stripes[i].lines)
	}
	bill.Lines = make([]Line, 0, count)
	for i := range t.stripes {
		s := &t.stripes[i]
		for j := range s.lines {
			u := &s.lines[j]
			s.index[u.tenant/stripes] = 0
			bill.Lines = append(bill.Lines, Line{Tenant: tenants.Value(u.tenant), Usage: u.Usage, Meters: t.metersOf(account{window, u.tenant})})
		}
		s.lines = s.lines[:0]
	}
	t.late, t.meters, t.unresolved, t.Counts = map[account]*Usage{}, map[account]meters{}, map[Unresolved]bool{}, Counts{}
	return bill
}

// adjust lists the adjustments, and adds them to the window's own usage.
func (t *totals) adjust(tenants *ident.Table[string], window event.Time) (adjustments []Adjustment) {
	t.dropEmptyLines()
	for a := range t.meters {
		if a.window != window {
			lateUsage(t.late, a)
		}
	}
	for a, u := range t.late {
		meters := t.metersOf(a)
		if *u == (Usage{}) && len(meters) == 0 {
			continue
		}
		adjustments = append(adjustments, Adjustment{a.window, Line{tenants.Value(a.tenant), *u, meters}})
		t.add(a.tenant, u)
		for _, m := range meters {
			t.addMeter(account{window, a.tenant}, m.Name, m.Sum)
		}
	}
	slices.SortFunc(adjustments, func(a, b Adjustment) int { return cmp.Or(cmp.Compare(a.For, b.For), cmp.Compare(a.Tenant, b.Tenant)) })
	return adjustments
}

// dropEmptyLines takes out the tenants for whom a later slice took back all that an earlier one charged.
func (t *totals) dropEmptyLines() {
	for i := range t.stripes {
		s := &t.stripes[i]
		for j := len(s.lines) - 1; j >= 0; j-- {
			if s.lines[j].Usage != (Usage{}) {
				continue
			}
			last := len(s.lines) - 1
			s.index[s.lines[last].tenant/stripes] = int32(j + 1)
			s.index[s.lines[j].tenant/stripes] = 0
			s.lines[j] = s.lines[last]
			s.lines = s.lines[:last]
		}
	}
}

func compareUnresolved(a, b Unresolved) int {
	return cmp.Or(cmp.Compare(a.For, b.For), cmp.Compare(a.Tenant, b.Tenant), cmp.Compare(a.Sandbox, b.Sandbox),
		cmp.Compare(a.Reason, b.Reason), cmp.Compare(a.Cell, b.Cell), cmp.Compare(a.Detail, b.Detail))
}

// cache gathers a worker's usage by tenant, so that a large tenant's lock is seldom taken.
type cache struct {
	totals  *totals
	slots   [2048]tenantUsage // a tenant is one more than its number, or 0
	used    []uint32
	evicted [stripes][]tenantUsage
}

// line returns a tenant's usage, which is valid until the next call.
func (c *cache) line(tenant uint32) *Usage {
	at := tenant % uint32(len(c.slots))
	slot := &c.slots[at]
	if slot.tenant != tenant+1 {
		if slot.tenant == 0 {
			c.used = append(c.used, at)
		} else {
			c.evict(slot)
		}
		slot.tenant, slot.Usage = tenant+1, Usage{}
	}
	return &slot.Usage
}

// evict sets a slot's usage aside, until its stripe has enough to be worth the lock.
func (c *cache) evict(slot *tenantUsage) {
	const enough = 32
	tenant := slot.tenant - 1
	evicted := append(c.evicted[tenant%stripes], *slot)
	evicted[len(evicted)-1].tenant = tenant
	if len(evicted) == enough {
		c.totals.stripes[tenant%stripes].addAll(evicted)
		evicted = evicted[:0]
	}
	c.evicted[tenant%stripes] = evicted
}

func (c *cache) flush() {
	for _, at := range c.used {
		c.evict(&c.slots[at])
		c.slots[at].tenant = 0
	}
	c.used = c.used[:0]
	for i, evicted := range c.evicted {
		if len(evicted) > 0 {
			c.totals.stripes[i].addAll(evicted)
			c.evicted[i] = evicted[:0]
		}
	}
}
