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

// foundRecord is where a record of arrivals is in worker.parts.
type foundRecord struct {
	part, at int32
	// shared says of the first record with a tag that a later one has it too, or that two sandboxes do.
	shared  bool
	matched bool // by a sandbox's tag
	renewed bool // by renewPacked
}

// match is the number of a sandbox, and the place in worker.records of the first that has its tag.
type match struct{ sandbox, record int32 }

// pendingRecord is a record of arrivals, and where the first is placed.
type pendingRecord struct {
	record []byte
	place  event.Time
}

// gather reads a shard's arrivals. It joins each plain renewal to its sandbox, and links the other arrivals of each sandbox.
func (w *worker) gather(number int) error {
	w.parts, w.links, w.groups, w.records, w.matches = w.parts[:0], w.links[:0], w.groups[:0], w.records[:0], w.matches[:0]
	w.marked = cleared(w.marked, w.shard.Len())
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
	renewed := w.renewAll()
	w.index.Reset(len(w.records) - renewed)
	for _, r := range w.records {
		if r.renewed {
			continue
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

// findSandboxes lists the records of w.parts, and matches them with the sandboxes, in the order of those. It reads no
// sandbox, but goes by their tags. The index is of the records, so that a short slice costs little however large the shard is.
func (w *worker) findSandboxes() {
	w.tags = w.tags[:0]
	for i, part := range w.parts {
		warm.Slice(part)
		for at := 0; at < len(part); at += fold.RecordLength(part[at:]) {
			if w.billsRecord(part[at:]) {
				w.records = append(w.records, foundRecord{part: int32(i), at: int32(at)})
				w.tags = append(w.tags, fold.RecordKey(part[at:]).Tag())
			}
		}
	}
	w.index.Reset(len(w.tags))
	for _, tag := range w.tags {
		if first := w.index.Add(tag); first != 0 {
			w.records[first-1].shared = true
		}
	}
	for _, sandbox := range w.sieve.Sift(w.shard, w.tags) {
		if first := w.index.Guess(w.shard.Tag(int(sandbox))); first != 0 {
			r := &w.records[first-1]
			r.shared, r.matched = r.shared || r.matched, true
			w.matches = append(w.matches, match{sandbox, first - 1})
		}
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
