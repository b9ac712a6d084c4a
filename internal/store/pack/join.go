package pack

import (
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/block"
	"github.com/larchpoint/plimsoll/internal/format/entry"
	"github.com/larchpoint/plimsoll/internal/store/seglog"
)

const (
	// A joined run has at most about so many events and bytes, which a usual segment is within, and a frame can carry.
	maxJoinedEvents, maxJoinedBytes = 1 << 20, 26 << 20
	// One of a heavy segment also ends at this block.Weight, since its reader decodes all of it at once.
	maxJoinedWeight = 16 << 20
	// Its landings are dealt out over entries of about this size, as Go cannot interrupt a larger copy.
	joinedEntryBytes = 1 << 20
)

// Join returns a run of packed entries from lo on and before hi, with each producer's events in
// a few large landings. A whole segment's blocks go as they are stored. The events are in the run's
// first entries, in each producer's order only, and all else is where it was. So the run means
// nothing in part. Join returns nil if lo is not packed, or has events that packing left alone or that must stay in their entry.
// shrink, if set, may give the landings other blocks before they are copied.
func Join(log *seglog.Log, lo, hi uint64, shrink func([]entry.Landing)) (entries []seglog.Entry, err error) {
	err = log.WithPacked(lo, func(u seglog.Unpacked, first, end uint64) error {
		s := u.(*segment)
		if end-first > uint64(len(s.entries)) {
			return errMalformed
		}
		entries, err = s.join(int(lo-first), int(min(hi, end)-first), shrink)
		return err
	})
	for i := 0; i < len(entries) && err == nil; i++ {
		entries[i].Index = lo + uint64(i)
		entries[i].Term, err = log.Term(entries[i].Index)
	}
	if err != nil {
		return nil, err
	}
	return entries, nil
}

func (s *segment) join(from, to int, shrink func([]entry.Landing)) ([]seglog.Entry, error) {
	outlines, byProducer, err := s.joinable(from, to)
	if err != nil {
		return nil, err
	}
	landings, bytes := []entry.Landing(nil), 0
	for _, e := range outlines {
		bytes += len(e.before) + len(e.after)
	}
	for number, positions := range byProducer {
		joined, err := s.joinLandings(s.producers[number], positions)
		if err != nil {
			return nil, err
		}
		landings = append(landings, joined...)
	}
	if shrink != nil {
		shrink(landings)
	}
	for _, l := range landings {
		bytes += len(l.Block)
	}
	if bytes > maxJoinedBytes && len(outlines) > 1 {
		return s.join(from, from+len(outlines)/2, shrink)
	}
	return deal(outlines, landings), nil
}

// joinable returns the entries that a run can have, and each producer's landings with events in them.
func (s *segment) joinable(from, to int) (outlines []outline, byProducer [][]int32, err error) {
	byProducer = make([][]int32, len(s.producers))
	var literal entry.Entry
	for i, events, weight := from, 0, 0; i < to && events < maxJoinedEvents && weight < maxJoinedWeight; i++ {
		e := s.entries[i]
		if e.from == e.to && literal.Parse(e.before) == nil && literal.Events > 0 {
			break
		}
		if entry.MarksBatches(e.before) || entry.MarksBatches(e.after) {
			break
		}
		if i > from && (entry.RaisesLevel(e.before) || entry.RaisesLevel(e.after)) { // events must stay at the level at which they landed
			break
		}
		for j := e.from; j < e.to; j++ {
			l := &s.landings[j]
			if l.count == 0 {
				continue
			}
			byProducer[l.producer.number] = append(byProducer[l.producer.number], int32(j))
			if events += int(l.count); s.heavy() {
				if err := s.decodeOnce(l.producer); err != nil {
					return nil, nil, err
				}
				weight += block.Weight(l.producer.cuts[l.row])
			}
		}
		outlines = s.entries[from : i+1]
	}
	return outlines, byProducer, nil
}

// joinLandings returns as few landings as hold the events of some consecutive ones of a producer.
func (s *segment) joinLandings(p *producer, positions []int32) (joined []entry.Landing, err error) {
	if len(positions) == 0 {
		return nil, nil
	}
	add := func(first event.Seq, b []byte) {
		joined = append(joined, entry.Landing{Host: p.host, Epoch: event.Epoch(p.epoch), FirstSeq: first, Count: uint32(block.Count(b)), Block: b})
	}
	restarts := func(j int32) bool { return s.landings[j].restart }
	if len(positions) == len(p.landings) && restarts(positions[0]) && !slices.ContainsFunc(positions[1:], restarts) {
		next := s.landings[positions[0]].first
		for _, b := range p.blocks {
			add(next, b)
			next += event.Seq(block.Count(b))
		}
		return joined, nil
	}
	if err := s.decodeOnce(p); err != nil {
		return nil, err
	}
	if s.heavy() {
		for _, j := range positions {
			add(s.landings[j].first, p.cuts[s.landings[j].row])
		}
		return joined, nil
	}
	w := writers.Get().(*writer)
	defer writers.Put(w)
	for len(positions) > 0 {
		l := &s.landings[positions[0]]
		run := landing{count: l.count, columns: l.columns, row: l.row, amounts: l.amounts}
		for positions = positions[1:]; len(positions) > 0 && !restarts(positions[0]) && s.landings[positions[0]].columns == l.columns; positions = positions[1:] {
			run.count += s.landings[positions[0]].count
		}
		add(l.first, block.Append(nil, w.cut(&run, true)))
	}
	return joined, nil
}

// deal makes entries of the outlines, and puts the landings in order into those that had any.
func deal(outlines []outline, landings []entry.Landing) (entries []seglog.Entry) {
	last := 0
	for i, e := range outlines {
		if e.from < e.to {
			last = i
		}
	}
	w := writers.Get().(*writer)
	defer writers.Put(w)
	for i, e := range outlines {
		w.landings = w.landings[:0]
		for e.from < e.to && len(landings) > 0 && (len(w.landings) < joinedEntryBytes || i == last) {
			w.append(&landings[0])
			landings = landings[1:]
		}
		entries = append(entries, seglog.Entry{Type: e.kind, Data: slices.Concat(e.before, w.landings, e.after)})
	}
	return entries
}
