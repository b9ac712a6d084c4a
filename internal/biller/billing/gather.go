package billing

import (
	"cmp"
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing/fold"
	"github.com/larchpoint/plimsoll/internal/biller/billing/ident"
	"github.com/larchpoint/plimsoll/internal/biller/billing/rules"
	"github.com/larchpoint/plimsoll/internal/biller/warm"
)

// group is the chain of links to one sandbox's arrivals.
type group struct {
	key         ident.Key
	tenant      uint32
	first, last int32
	met         bool // in the shard
}

type link struct {
	part, at int32
	next     int32 // or 0
}

// pendingRecord is a record of arrivals, and where the first is placed.
type pendingRecord struct {
	record []byte
	place  event.Time
}

// gather reads a shard's arrivals, and links those of each sandbox.
func (w *worker) gather(number int) error {
	w.index.Reset(len(w.groups))
	w.parts, w.links, w.groups = w.parts[:0], w.links[:0], w.groups[:0]
	for i := range w.Segments {
		part, err := w.Segments[i].Part(number)
		if err != nil {
			return err
		}
		warm.Slice(part)
		for at := 0; at < len(part); at += fold.RecordLength(part[at:]) {
			if !w.billsRecord(part[at:]) {
				continue
			}
			next := int32(len(w.links))
			if g := w.groupOf(fold.RecordKey(part[at:]), true); g.first == none {
				g.first, g.last, g.tenant = next, next, fold.RecordTenant(part[at:])
			} else {
				w.links[g.last].next = next
				g.last = next
			}
			w.links = append(w.links, link{part: int32(len(w.parts)), at: int32(at)})
		}
		if len(part) > 0 {
			w.parts = append(w.parts, part)
		}
	}
	w.filter.Reset(len(w.groups))
	for i := range w.groups {
		w.filter.Add(&w.groups[i].key)
	}
	return nil
}

// groupOf returns a key's group. If there is none, it adds one or returns nil.
func (w *worker) groupOf(k *ident.Key, add bool) *group {
	if !add && !w.filter.MayHave(k) {
		return nil
	}
	slot := w.index.Find(k.Tag(), func(i int32) bool { return w.groups[i].key == *k })
	if slot.Number == 0 {
		if !add {
			return nil
		}
		w.groups = append(w.groups, group{key: *k, first: none})
		w.index.Add(k.Tag())
		return &w.groups[len(w.groups)-1]
	}
	return &w.groups[slot.Number-1]
}

// collect decodes a group's arrivals, and counts their events.
func (w *worker) collect(g *group) {
	w.pending = w.pending[:0]
	for l := &w.links[g.first]; ; l = &w.links[l.next] {
		w.pending = append(w.pending, pendingRecord{record: w.parts[l.part][l.at:]})
		if l.next == 0 {
			break
		}
	}
	if len(w.pending) > 1 { // workers filed them, and the rules are quicker on steps that are in order
		for i := range w.pending {
			w.arrivals = fold.ReadArrivals(w.arrivals[:0], w.pending[i].record, w.Start, true)
			w.pending[i].place = w.arrivals[0].Place
		}
		slices.SortFunc(w.pending, func(a, b pendingRecord) int { return cmp.Compare(a.place, b.place) })
	}
	w.arrivals = w.arrivals[:0]
	for _, p := range w.pending {
		w.arrivals = fold.ReadArrivals(w.arrivals, p.record, w.Start, false)
	}
	line := w.line(g.tenant)
	for i := range w.arrivals {
		line.Events += w.arrivals[i].Events()
		w.setsGiven |= filledSets(&w.arrivals[i].Terms)
	}
}

// filledSets returns the rules.SetBits of the sets that some terms give, but for empty ones. To inherit those changes nothing.
func filledSets(t *rules.Terms) (bits uint8) {
	const firstBit = rules.SetBits & -rules.SetBits
	for kind, number := range t.Sets {
		if number != 0 {
			bits |= firstBit << kind
		}
	}
	return bits & t.Given
}

// warmGroups fetches the first record and the tenant's name for the first few of some groups.
func (w *worker) warmGroups(groups []group) {
	for i := range min(len(groups), warm.Together) {
		if g := &groups[i]; !g.met {
			l := &w.links[g.first]
			warm.Start(w.parts[l.part][l.at:])
			warm.Name(w.book.Tenants.Value(g.tenant))
		}
	}
}
