package lines

import (
	"sort"

	"github.com/larchpoint/plimsoll/internal/biller/warm"
)

// sorted is a table or a spilled run, whose entries can be read in order from any on. It is safe for concurrent use.
type sorted interface {
	// size is about how many entries it has.
	size() int
	// places is how many places there are to begin at. A table's may be in the middle of an entry.
	places() int
	from(place int) source
}

// firstAt returns the account and the dimensions of the entry at a place.
func firstAt(s sorted, place int) (*entry, error) {
	first := new(entry)
	_, err := s.from(place)(first)
	return first, err
}

// between returns a source of the entries from one up to another. Nil stands for either end.
func between(s sorted, first, end *entry) (next source, err error) {
	place := 0
	if first != nil {
		place = sort.Search(s.places(), func(place int) bool {
			e, failure := firstAt(s, place)
			if failure != nil {
				err = failure
			}
			return e.compare(first) >= 0
		})
	}
	all := s.from(max(place-1, 0))
	if first == nil && end == nil {
		return all, nil
	}
	return func(e *entry) (ok bool, err error) {
		for ok, err = all(e); ok && first != nil && e.compare(first) < 0; {
			ok, err = all(e)
		}
		first = nil
		return ok && (end == nil || e.compare(end) < 0), err
	}, err
}

func (r *run) size() int {
	const entryBytes = 64
	return len(r.chunks) * chunkBytes / entryBytes
}

func (r *run) places() int { return len(r.chunks) }

func (r *run) from(chunk int) source {
	return (&cursor{run: r, place: place{chunk: int32(chunk)}}).next
}

// sortedTable is a table to which nothing is being added.
type sortedTable struct {
	*table
	kinds []kind
	ranks ranking
	order []int32
}

func (t *table) sorted() *sortedTable {
	s := &sortedTable{table: t}
	if len(t.cells) > 0 {
		s.kinds, s.ranks = t.dictionary.ranked()
		s.order = t.inOrder(s.ranks)
	}
	return s
}

func (t *sortedTable) size() int   { return len(t.order) }
func (t *sortedTable) places() int { return len(t.order) }

func (t *sortedTable) from(next int) source {
	order, kinds, warmed := t.order, t.kinds, next
	return func(e *entry) (bool, error) {
		if next == len(order) {
			return false, nil
		}
		if next >= warmed {
			warmed = min(next+warm.Together, len(order))
			t.warm(order[next:warmed])
		}
		first := &t.cells[order[next]]
		e.Account = Account{kinds[first.kind].window, first.tenant}
		e.reset(kinds[first.kind].dimensions)
		var sums Time
		for ; next < len(order); next++ {
			c := &t.cells[order[next]]
			if c.tenant != first.tenant || !t.ranks.shareLine(c.kind, first.kind) {
				break
			}
			t.read(c, &sums)
			kinds[c.kind].addTo(&e.Line, &sums)
		}
		e.join()
		return true, nil
	}
}

// warm fetches some cells, and their kinds unless those are few.
func (t *sortedTable) warm(cells []int32) {
	const cached = 1 << 12
	for _, i := range cells {
		warm.Slice(t.cells[i : i+1])
	}
	if len(t.kinds) <= cached {
		return
	}
	for _, i := range cells {
		number := t.cells[i].kind
		warm.Slice(t.kinds[number : number+1])
		warm.Slice(t.ranks.labels[number : number+1])
	}
	for _, i := range cells {
		warm.Name(string(t.kinds[t.cells[i].kind].dimensions))
	}
}
