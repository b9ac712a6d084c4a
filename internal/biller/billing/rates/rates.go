// Package rates sums, for each tenant and line, what its running sandboxes cost in a microsecond.
// Time can then be charged once for a line, and not once for each sandbox.
package rates

import (
	"cmp"
	"iter"
	"slices"
	"sync"
	"sync/atomic"
	"unsafe"

	"github.com/larchpoint/plimsoll/internal/biller/billing/lines"
	"github.com/larchpoint/plimsoll/internal/biller/billing/rules"
	"github.com/larchpoint/plimsoll/internal/biller/billing/tags"
)

const (
	// mostPerTenant keeps an insertion into a tenant's sorted rates short.
	mostPerTenant = 1024
	// largestSize keeps the sum of any number of sandboxes that fit in memory within 64 bits.
	largestSize = 1<<31 - 1
)

// Rate is the sum of a tenant's sandboxes that have the same further sizes and dimensions.
type Rate struct {
	Sets      rules.Sets
	Sandboxes int64
	Size      [rules.Dimensions]int64
}

// Table has every tenant's rates. Add and Remove may overlap with each other. The zero value is empty.
type Table struct {
	stripes [lines.Stripes]stripe
	bytes   atomic.Int64
}

// stripe has the tenants whose numbers leave one remainder.
type stripe struct {
	mu      sync.Mutex
	tenants [][]Rate    // by the quotient, each in the order of its sets
	tags    tags.Column // in step with tenants
}

const rateBytes, tenantBytes = int(unsafe.Sizeof(Rate{})), int(unsafe.Sizeof([]Rate{})) + tags.Bytes

// Bytes is about the memory that the Table takes. It may overlap with any method.
func (t *Table) Bytes() int64 { return t.bytes.Load() }

// Add counts a sandbox. It reports false, and does nothing, if the sizes are unusual or the tenant has too many rates.
func (t *Table) Add(tenant uint32, terms *rules.Terms) bool {
	if uint64(terms.Size[rules.VCPU]|terms.Size[rules.Memory]) > largestSize {
		return false
	}
	s := &t.stripes[tenant%lines.Stripes]
	s.mu.Lock()
	defer s.mu.Unlock()
	for next := len(s.tenants); next <= int(tenant/lines.Stripes); next++ {
		s.tenants = append(s.tenants, nil)
		s.tags.Add(uint32(next)*lines.Stripes + tenant%lines.Stripes)
		t.bytes.Add(int64(tenantBytes))
	}
	own := &s.tenants[tenant/lines.Stripes]
	at, found := find(*own, terms.Sets)
	if !found {
		if len(*own) == mostPerTenant {
			return false
		}
		t.replace(own, slices.Insert(*own, at, Rate{Sets: terms.Sets}))
	}
	(*own)[at].add(terms, 1)
	return true
}

// Remove undoes an Add that reported true.
func (t *Table) Remove(tenant uint32, terms *rules.Terms) {
	s := &t.stripes[tenant%lines.Stripes]
	s.mu.Lock()
	defer s.mu.Unlock()
	own := &s.tenants[tenant/lines.Stripes]
	at, found := find(*own, terms.Sets)
	if !found {
		panic("rates: removing a sandbox that was never added")
	}
	(*own)[at].add(terms, -1)
	switch {
	case (*own)[at].Sandboxes > 0:
	case len(*own) == 1:
		t.replace(own, nil)
	default:
		*own = slices.Delete(*own, at, at+1)
	}
}

func find(own []Rate, sets rules.Sets) (at int, found bool) {
	order := func(s rules.Sets) uint64 { return uint64(s[rules.DimensionSet])<<32 | uint64(s[rules.MoreSizes]) }
	return slices.BinarySearchFunc(own, order(sets), func(r Rate, wanted uint64) int { return cmp.Compare(order(r.Sets), wanted) })
}

func (r *Rate) add(terms *rules.Terms, sign int64) {
	r.Sandboxes += sign
	for d, size := range terms.Size {
		r.Size[d] += sign * size
	}
}

// replace gives a tenant other rates, and counts their memory.
func (t *Table) replace(own *[]Rate, with []Rate) {
	if grown := cap(with) - cap(*own); grown != 0 {
		t.bytes.Add(int64(grown * rateBytes))
	}
	*own = with
}

// InStripe yields each tenant of a stripe that has any rate, with its rates. If wanted is not nil, it yields only those tenants.
func (t *Table) InStripe(number int, wanted *tags.Wanted) iter.Seq2[uint32, []Rate] {
	return func(yield func(uint32, []Rate) bool) {
		s, wanted := &t.stripes[number], cmp.Or(wanted, everyone)
		for i := range wanted.In(s.tags) {
			tenant := uint32(i*lines.Stripes + number)
			if len(s.tenants[i]) > 0 && wanted.Has(tenant) && !yield(tenant, s.tenants[i]) {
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
