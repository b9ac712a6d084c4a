package pack

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/block"
	"github.com/larchpoint/plimsoll/internal/format/entry"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/store/numbered"
	"github.com/larchpoint/plimsoll/internal/store/seglog"
)

// maxSearches is how many searches an open segment remembers its candidates for.
const maxSearches = 16

// Sieve spares the work of rebuilding the landings that are not wanted. In their place come
// landings with nothing but a count, so every event keeps its offset. What they add to each window
// is in the entry's left_out, so a reader can still check a manifest.
func Sieve(wanted entry.Wanted, window time.Duration) seglog.Sieve {
	return func(u seglog.Unpacked, i int) (uint8, []byte, error) {
		if chunk, ok := u.(*numbered.Chunk); ok {
			return siftChunk(chunk, i, wanted, window)
		}
		if wanted.All() {
			return u.(*segment).rebuild(i, !wanted.NoIDs)
		}
		return u.(*segment).sift(i, wanted, window)
	}
}

// siftChunk is sift for an entry of a volume.
func siftChunk(chunk *numbered.Chunk, i int, wanted entry.Wanted, window time.Duration) (kind uint8, data []byte, err error) {
	if wanted.All() || !chunk.TakenApart(i) {
		return chunk.Entry(i)
	}
	var e entry.Entry
	if kind, data, err = chunk.Unnumbered(i); err == nil {
		err = e.Parse(data)
	}
	if err == nil && (wanted.AllTimes() || wanted.OverlapsAny(e.Added, window)) {
		if wanted.Host == "" && wanted.AllShapes() {
			return chunk.Entry(i)
		}
		if kind, data, err = chunk.Sifted(i, wanted); err == nil {
			err = e.Parse(data)
		}
	}
	if err != nil {
		return 0, nil, err
	}
	w := writers.Get().(*writer)
	defer writers.Put(w)
	if err := w.keepWanted(&e, wanted, window); err != nil {
		return 0, nil, err
	}
	before, after := entry.AroundLandings(data)
	return kind, slices.Concat(before, w.landings, after), nil
}

// keepWanted makes w.landings stand for those of an entry, of which only the wanted ones keep their blocks.
func (w *writer) keepWanted(e *entry.Entry, wanted entry.Wanted, window time.Duration) error {
	w.landings = w.landings[:0]
	var skipped uint32
	for run := range e.Runs(0, e.Events) {
		opened := landing{columns: &w.opened, first: run.FirstSeq}
		if len(run.Block) > 0 && (wanted.Host == "" || wanted.Host == string(run.Host)) {
			if err := run.DecodeBare(&w.opened); err != nil {
				return err
			}
			opened.count = run.Count
		}
		if !opened.has(wanted) {
			skipped += run.Count
			continue
		}
		w.skip(skipped)
		skipped = 0
		w.append(run.Landing)
		opened.producer = &producer{key: run.Producer().DigestKey()}
		w.subtract(&opened, e.Added, window)
	}
	w.skip(skipped)
	return w.tellLeftOut(e.Added)
}

// tellLeftOut appends the field left_out, with what remains of an entry's additions to windows.
func (w *writer) tellLeftOut(remaining []*wire.Window) (err error) {
	leftOut := slices.DeleteFunc(remaining, func(w *wire.Window) bool { return w.Events == 0 })
	w.landings, err = proto.MarshalOptions{}.MarshalAppend(w.landings, &wire.Entry{LeftOut: leftOut})
	return err
}

func (s *segment) sift(i int, wanted entry.Wanted, window time.Duration) (kind uint8, data []byte, err error) {
	if i < 0 || i >= len(s.entries) || s.entries[i].from == s.entries[i].to {
		return s.Entry(i)
	}
	e, w := &s.entries[i], writers.Get().(*writer)
	defer writers.Put(w)
	w.landings = w.landings[:0]
	var rest wire.Entry
	if err := proto.Unmarshal(slices.Concat(e.before, e.after), &rest); err != nil {
		return 0, nil, err
	}
	var candidates []bool
	if wanted.AllTimes() || wanted.OverlapsAny(rest.Added, window) {
		candidates = s.candidates(wanted)
	}
	var skipped uint32
	for j := e.from; j < e.to; j++ {
		l := &s.landings[j]
		if l.count == 0 || candidates == nil || !candidates[l.producer.number] {
			skipped += l.count
			continue
		}
		if err := s.decodeOnce(l.producer); err != nil {
			return 0, nil, err
		}
		if !w.open(l).has(wanted) {
			skipped += l.count
			continue
		}
		w.skip(skipped)
		skipped = 0
		if err := s.add(w, l, !wanted.NoIDs); err != nil {
			return 0, nil, err
		}
		w.subtract(w.open(l), rest.Added, window)
	}
	w.skip(skipped)
	err = w.tellLeftOut(rest.Added)
	return e.kind, slices.Concat(e.before, w.landings, e.after), err
}

// candidates says, by number, which producers may have a wanted host, tenant and sandbox. The others are never decoded.
func (s *segment) candidates(wanted entry.Wanted) []bool {
	key := entry.Wanted{Host: wanted.Host, Tenant: wanted.Tenant, Sandbox: wanted.Sandbox}
	s.mu.Lock()
	defer s.mu.Unlock()
	if found, ok := s.searches[key]; ok {
		return found
	}
	mentions := func(b []byte) bool { return key.AllShapes() || block.MayMention(b, key.Tenant, key.Sandbox) }
	found := make([]bool, len(s.producers))
	for i, p := range s.producers {
		found[i] = (key.Host == "" || key.Host == string(p.host)) && slices.ContainsFunc(p.blocks, mentions)
	}
	if s.searches == nil || len(s.searches) == maxSearches {
		s.searches = map[entry.Wanted][]bool{}
	}
	s.searches[key] = found
	return found
}

func (l *landing) has(wanted entry.Wanted) bool {
	c := l.columns
	for row := int(l.row); row < int(l.row)+int(l.count); row++ {
		if wanted.Time(c.Times[row]) && wanted.Shape(&c.Shapes[c.Refs[row]]) {
			return true
		}
	}
	return false
}

// skip appends landings that stand for so many events.
func (w *writer) skip(events uint32) {
	for events > 0 {
		count := min(events, event.MaxColumnEvents)
		w.append(&entry.Landing{Count: count})
		events -= count
	}
}

// subtract takes a landing's events out of what its entry adds to windows.
func (w *writer) subtract(l *landing, added []*wire.Window, window time.Duration) {
	w.small.Moves = l.appendMoves(w.small.Moves[:0])
	events := event.Columns{Times: l.columns.Times[l.row:][:l.count], Moves: w.small.Moves}
	for start, t := range events.Tallies(l.producer.key, l.first, window) {
		if at := slices.IndexFunc(added, func(w *wire.Window) bool { return w.Start == int64(start) }); at >= 0 {
			sum := added[at]
			sum.Events, sum.Moved, sum.Digest = sum.Events-t.Events, sum.Moved-t.Moved, sum.Digest-uint64(t.Digest)
		}
	}
}
