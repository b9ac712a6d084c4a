// Package rates sums, for each tenant and line, what its running sandboxes cost in a microsecond.
// Time can then be charged once for a line, and not once for each sandbox.
package rates

import (
	"cmp"
	"iter"
	"runtime"
	"sync"
	"sync/atomic"
	"unsafe"

	"github.com/larchpoint/plimsoll/internal/biller/billing/ident"
	"github.com/larchpoint/plimsoll/internal/biller/billing/lines"
	"github.com/larchpoint/plimsoll/internal/biller/billing/memory"
	"github.com/larchpoint/plimsoll/internal/biller/billing/rules"
	"github.com/larchpoint/plimsoll/internal/biller/billing/tags"
	"github.com/larchpoint/plimsoll/internal/biller/warm"
)

// Rate is the sum of a tenant's sandboxes that have the same further sizes and dimensions.
type Rate struct {
	Tenant    uint32
	Sets      rules.Sets
	Sandboxes int32
	Size      [rules.Dimensions]int64
}

// Fits reports whether a sandbox can count in a Rate. The sum of any number of those that fit in memory stays within 64 bits.
func Fits(terms *rules.Terms) bool {
	return uint64(terms.Size[rules.VCPU]|terms.Size[rules.Memory]) < 1<<31
}

// Of returns the rate of one sandbox, times 1 or -1.
func Of(tenant uint32, terms *rules.Terms, sign int32) Rate {
	size := [...]int64{rules.VCPU: int64(sign) * terms.Size[rules.VCPU], rules.Memory: int64(sign) * terms.Size[rules.Memory]}
	return Rate{tenant, terms.Sets, sign, size}
}

func (r *Rate) tag() uint32 {
	const odd = 0x9e3779b97f4a7c15
	return uint32(((uint64(r.Sets[0])<<32|uint64(r.Sets[1]))*odd + uint64(r.Tenant)) * odd >> 32)
}

// Table has every tenant's rates. The zero value is empty.
type Table struct {
	stripes [lines.Stripes]stripe
	bytes   atomic.Int64
}

// stripe has the tenants whose numbers leave one remainder.
type stripe struct {
	mu    sync.Mutex
	rates []Rate
	idle  int // how many of those have no sandbox
	tags  tags.Column
	index ident.Index
}

func (s *stripe) bytes() int64 {
	return int64(cap(s.rates)*int(unsafe.Sizeof(Rate{})) + cap(s.tags) + s.index.Bytes())
}

// Bytes is about the memory that the Table takes. It may overlap with any method.
func (t *Table) Bytes() int64 { return t.bytes.Load() }

// Add adds changes to the rates of one stripe's tenants. Calls may overlap, but a sandbox is taken out only after it has been added.
func (t *Table) Add(changes ...Rate) {
	s := &t.stripes[changes[0].Tenant%lines.Stripes]
	s.mu.Lock()
	defer s.mu.Unlock()
	before := s.bytes()
	if s.rates == nil {
		s.index.Reset(0)
	}
	for i := range changes {
		s.index.Warm(changes[i].tag())
	}
	for i := range changes {
		if number := s.index.Guess(changes[i].tag()); number != 0 {
			runtime.KeepAlive(s.rates[number-1].Sandboxes + 1)
		}
	}
	for i := range changes {
		s.add(&changes[i])
	}
	s.tidy()
	t.bytes.Add(s.bytes() - before)
}

func (s *stripe) add(change *Rate) {
	number := s.index.Find(change.tag(), func(i int32) bool { return s.rates[i].Tenant == change.Tenant && s.rates[i].Sets == change.Sets }).Number
	if number == 0 {
		s.rates = append(memory.RoomForOne(s.rates), *change)
		s.tags.Add(change.Tenant)
		s.index.Add(change.tag())
		return
	}
	r := &s.rates[number-1]
	if r.Sandboxes == 0 {
		s.idle--
	}
	if r.Sandboxes += change.Sandboxes; r.Sandboxes == 0 {
		s.idle++
	}
	for d, size := range change.Size {
		r.Size[d] += size
	}
}

// tidy drops the rates that have no sandbox, if they are many. An hour's would otherwise leave no room for new sandboxes.
func (s *stripe) tidy() {
	const few = 16
	if s.idle <= len(s.rates)/8+few {
		return
	}
	old, used := s.rates, len(s.rates)-s.idle
	s.rates, s.tags, s.idle = make([]Rate, 0, used+used/4), s.tags[:0], 0
	s.index.Reset(used)
	for i := range old {
		if old[i].Sandboxes != 0 {
			s.add(&old[i])
		}
	}
}

// InStripe yields the rates of a stripe. If wanted is not nil, it yields only those of some tenants.
func (t *Table) InStripe(number int, wanted *tags.Wanted) iter.Seq[*Rate] {
	return func(yield func(*Rate) bool) {
		s, wanted := &t.stripes[number], cmp.Or(wanted, everyone)
		for i := range wanted.In(s.tags) {
			if r := &s.rates[i]; r.Sandboxes != 0 && wanted.Has(r.Tenant) && !yield(r) {
				return
			}
		}
	}
}

var everyone = tags.Share(0, 1)

// Clear drops every rate.
func (t *Table) Clear() {
	clear(t.stripes[:])
	t.bytes.Store(0)
}

// Clerk gathers one worker's changes, until their stripe has enough to be worth the lock.
type Clerk [lines.Stripes][]Rate

// Add adds a change to a Table, by the next Flush.
func (c *Clerk) Add(to *Table, change Rate) {
	waiting := &c[change.Tenant%lines.Stripes]
	if *waiting = append(*waiting, change); len(*waiting) == warm.Together {
		to.Add(*waiting...)
		*waiting = (*waiting)[:0]
	}
}

// Flush adds all that the Clerk has gathered.
func (c *Clerk) Flush(to *Table) {
	for i, waiting := range c {
		if len(waiting) > 0 {
			to.Add(waiting...)
			c[i] = waiting[:0]
		}
	}
}
