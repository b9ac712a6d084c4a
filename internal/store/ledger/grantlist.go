package ledger

import (
	"iter"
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

// add ignores a grant for the same tenant as the last.
func (b *grantLister) add(g Grant) {
	if n := len(b.items); n > 0 && b.list().at(n-1).Tenant == g.Tenant {
		return
	}
	b.names.WriteString(g.Tenant)
	b.items = append(b.items, grantItem{b.names.Len(), g.Start})
}

func (b *grantLister) list() grantList { return grantList{b.names.String(), b.items} }
