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

// foundRecord is where a record of arrivals is in worker.parts, and which sandbox has its tag.
type foundRecord struct {
	part, at int32
	sandbox  int32 // one more than its number, or 0
}

// several is as far as a sandbox's records are counted.
const several = 2

// pendingRecord is a record of arrivals, and where the first is placed.
type pendingRecord struct {
	record []byte
	place  event.Time
}

// gather reads a shard's arrivals. It joins each plain renewal to its sandbox, and links the other arrivals of each sandbox.
func (w *worker) gather(number int) error {
	w.parts, w.links, w.groups, w.records = w.parts[:0], w.links[:0], w.groups[:0], w.records[:0]
	sandboxes := w.shard.Len()
	w.marked, w.arrived = cleared(w.marked, sandboxes), cleared(w.arrived, sandboxes+1)
	for i := range w.Segments {
		part, err := w.Segments[i].Part(number)
		if err != nil {
			return err
		}
		if len(part) > 0 {
			w.parts = append(w.parts, part)
		}
	}
	if len(w.parts) > 0 {
		w.findSandboxes()
	}
	others := w.renewAll(w.records)
	w.index.Reset(len(others))
	for _, r := range others {
		if r.sandbox != 0 {
			w.marked[r.sandbox-1] = true
		}
		record, next := w.parts[r.part][r.at:], int32(len(w.links))
		if g := w.groupOf(fold.RecordKey(record), true); g.first == none {
			g.first, g.last, g.tenant = next, next, fold.RecordTenant(record)
		} else {
			w.links[g.last].next = next
			g.last = next
		}
		w.links = append(w.links, link{part: r.part, at: r.at})
	}
	return nil
}

func cleared[T any](scratch []T, length int) []T { return append(scratch[:0], make([]T, length)...) }

// findSandboxes lists the records of w.parts, and counts them for each sandbox. It reads no sandbox, but goes by their tags.
func (w *worker) findSandboxes() {
	w.shard.FillIndex(&w.directory, func(first, second int) {
		w.arrived[first+1], w.marked[first], w.marked[second] = several, true, true
	})
	for i, part := range w.parts {
		warm.Slice(part)
		for at := 0; at < len(part); at += fold.RecordLength(part[at:]) {
			if w.billsRecord(part[at:]) {
				w.records = append(w.records, foundRecord{int32(i), int32(at), int32(fold.RecordKey(part[at:]).Tag())})
			}
		}
	}
	for i := range w.records {
		r := &w.records[i]
		r.sandbox = w.directory.Guess(uint32(r.sandbox))
		w.arrived[r.sandbox] = min(w.arrived[r.sandbox]+1, several)
	}
}

// groupOf returns a key's group. If there is none, it adds one or returns nil.
func (w *worker) groupOf(k *ident.Key, add bool) *group {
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
