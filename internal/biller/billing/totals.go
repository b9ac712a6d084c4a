package billing

import (
	"sync"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing/lines"
	"github.com/larchpoint/plimsoll/internal/biller/billing/tags"
)

// stripes is how many locks the tenants' usage is behind.
const stripes = lines.Stripes

// account is a tenant's part of the window that starts at a time.
type account struct {
	window event.Time
	tenant uint32
}

// totals is a Bill in the making.
type totals struct {
	window      event.Time      // its start
	paidThrough event.Time      // how far its tenants' rates have been charged; see prepay.go
	stripes     [stripes]stripe // the rows, which include their adjustments
	ledger      *lines.Ledger   // the further sizes, the meters, the lines and the adjustments
	unresolved  map[Unresolved]bool
	listed      map[listing]int64 // see listed.go
	spilled     pile              // more of both; see spilled.go
	failure     error             // to spill them
	Counts
}

// stripe has the tenants whose numbers leave one remainder.
type stripe struct {
	mu    sync.Mutex
	index []int32 // by the quotient: one more than a place in lines, or 0
	lines []tenantUsage
	tags  tags.Column // in step with lines
}

type tenantUsage struct {
	tenant uint32
	Usage
}

func newTotals(ledger *lines.Ledger) *totals {
	return &totals{ledger: ledger, unresolved: map[Unresolved]bool{}, listed: map[listing]int64{}, spilled: pile{order: bySandbox}}
}

// add is safe for concurrent use. It gives the tenant a line, even if the usage is zero.
func (t *totals) add(tenant uint32, u *Usage) {
	s := &t.stripes[tenant%stripes]
	s.mu.Lock()
	s.line(tenant).add(u)
	s.mu.Unlock()
}

// adjust is add for time in an earlier window.
func (t *totals) adjust(clerk *lines.Clerk, a account, u *Usage) {
	t.add(a.tenant, u)
	clerk.AddAdjusted(lines.Account{Window: a.window, Tenant: a.tenant}, new(u.time()))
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
		s.tags.Add(tenant)
		s.index[at] = int32(len(s.lines))
	}
	return &s.lines[s.index[at]-1].Usage
}

// empty drops the stripe's tenants, and keeps its memory.
func (s *stripe) empty() {
	for i := range s.lines {
		s.index[s.lines[i].tenant/stripes] = 0
	}
	s.lines, s.tags = s.lines[:0], nil // the finished rows keep the tags
}

// take moves what a worker has gathered into the totals, but for its cache.
func (t *totals) take(w *worker) {
	for _, u := range w.unresolved {
		t.unresolved[u] = true
	}
	for l, amount := range w.listed {
		t.listed[l] += amount
	}
	t.Counts.add(w.counts)
	w.unresolved, w.listed, w.counts = nil, nil, Counts{}
}

// swapUsage exchanges the stripes and the ledgers of two totals.
func (t *totals) swapUsage(other *totals) {
	t.ledger, other.ledger = other.ledger, t.ledger
	for i := range t.stripes {
		a, b := &t.stripes[i], &other.stripes[i]
		a.index, b.index = b.index, a.index
		a.lines, b.lines = b.lines, a.lines
		a.tags, b.tags = b.tags, a.tags
	}
}

// moveTo moves some tenants to the same stripe of other totals.
func (s *stripe) moveTo(to *stripe, moves func(tenant uint32) bool) {
	for i := range s.lines {
		if line := &s.lines[i]; moves(line.tenant) {
			to.line(line.tenant).add(&line.Usage)
			line.Usage = Usage{}
		}
	}
	s.dropEmptyLines()
}

// dropEmptyLines takes out the tenants for whom a later slice took back all that an earlier one charged.
func (s *stripe) dropEmptyLines() {
	for j := len(s.lines) - 1; j >= 0; j-- {
		if s.lines[j].Events > 0 || s.lines[j].Usage != (Usage{}) {
			continue
		}
		last := len(s.lines) - 1
		s.index[s.lines[last].tenant/stripes] = int32(j + 1)
		s.index[s.lines[j].tenant/stripes] = 0
		s.lines[j] = s.lines[last]
		s.lines = s.lines[:last]
		s.tags.Remove(j)
	}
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

// eventCounts gathers a worker's counts of events, until their stripe has enough to be worth the lock.
type eventCounts [stripes][]eventCount

type eventCount struct {
	tenant uint32
	events uint64
}

func (c *eventCounts) add(to *totals, tenant uint32, events uint64) {
	const enough = 256
	stripe := tenant % stripes
	if c[stripe] = append(c[stripe], eventCount{tenant, events}); len(c[stripe]) == enough {
		c.hand(to, int(stripe))
	}
}

func (c *eventCounts) hand(to *totals, stripe int) {
	s := &to.stripes[stripe]
	s.mu.Lock()
	for _, count := range c[stripe] {
		s.line(count.tenant).Events += count.events
	}
	s.mu.Unlock()
	c[stripe] = c[stripe][:0]
}

func (c *eventCounts) flush(to *totals) {
	for stripe := range c {
		if len(c[stripe]) > 0 {
			c.hand(to, stripe)
		}
	}
}
