package ledger

import (
	"iter"
	"slices"
	"sort"
	"strings"

	"github.com/larchpoint/plimsoll/event"
)

// grantList is one producer's grants for particular tenants, in order of name. It never changes, so copies of a row share it.
//
// A large cell has millions of grants. As separate strings they would be most of the garbage collector's work, so a list is
// two objects that hold no pointers.
type grantList struct {
	names string // the tenants' names, joined
	items []grantItem
}

type grantItem struct {
	nameEnd int // in names
	start   event.Time
}

func (l grantList) nameStart(i int) int {
	if i == 0 {
		return 0
	}
	return l.items[i-1].nameEnd
}

func (l grantList) at(i int) Grant {
	return Grant{l.names[l.nameStart(i):l.items[i].nameEnd], l.items[i].start}
}

func (l grantList) all() iter.Seq[Grant] {
	return func(yield func(Grant) bool) {
		for i := range l.items {
			if !yield(l.at(i)) {
				return
			}
		}
	}
}

func (l grantList) search(tenant string) (int, bool) {
	return sort.Find(len(l.items), func(i int) int { return strings.Compare(tenant, l.at(i).Tenant) })
}

func (l grantList) without(tenants []string) grantList {
	if len(tenants) == 0 {
		return l
	}
	b, next := newGrantLister(len(l.items), len(l.names)), 0
	for _, tenant := range slices.Sorted(slices.Values(tenants)) {
		if at, found := l.search(tenant); found && at >= next {
			b.copy(l, next, at)
			next = at + 1
		}
	}
	b.copy(l, next, len(l.items))
	return b.list()
}

// with adds those of the tenants that the list lacks. They must be distinct and in order.
func (l grantList) with(tenants []string, start event.Time) grantList {
	if len(tenants) == 0 {
		return l
	}
	nameBytes := len(l.names)
	for _, tenant := range tenants {
		nameBytes += len(tenant)
	}
	b, next := newGrantLister(len(l.items)+len(tenants), nameBytes), 0
	for _, tenant := range tenants {
		if at, found := l.search(tenant); !found {
			b.copy(l, next, at)
			b.add(Grant{tenant, start})
			next = at
		}
	}
	b.copy(l, next, len(l.items))
	return b.list()
}

// grantLister builds a grantList from grants that come in order of name.
type grantLister struct {
	names strings.Builder
	items []grantItem
}

func newGrantLister(grants, nameBytes int) *grantLister {
	b := &grantLister{items: make([]grantItem, 0, grants)}
	b.names.Grow(nameBytes)
	return b
}

// copy adds the grants of l from one index up to another.
func (b *grantLister) copy(l grantList, from, to int) {
	shift := b.names.Len() - l.nameStart(from)
	b.names.WriteString(l.names[l.nameStart(from):l.nameStart(to)])
	for _, item := range l.items[from:to] {
		b.items = append(b.items, grantItem{item.nameEnd + shift, item.start})
	}
}

func (b *grantLister) add(g Grant) {
	b.names.WriteString(g.Tenant)
	b.items = append(b.items, grantItem{b.names.Len(), g.Start})
}

func (b *grantLister) list() grantList { return grantList{b.names.String(), b.items} }
