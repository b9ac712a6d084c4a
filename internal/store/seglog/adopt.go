package seglog

import (
	"errors"
	"fmt"
	"slices"
)

// Packed is a packed segment, or a slice of a volume, on its way to another replica's log.
type Packed struct {
	First, Last uint64
	Terms       []Term // the first is from First
	Data        []byte `json:"-"` // as it was given to Pack, or the slice's parts
	Slice       *Slice `json:",omitempty"`
}

// Term says that the entries from an index on, up to the next Term, have this one.
type Term struct{ From, Term uint64 }

// NewestPacked returns the entries of the last segment or shelf that is packed, or zeros. They are
// committed, and so are all before them.
func (l *Log) NewestPacked() (first, last uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for i, s := range slices.Backward(l.segments) {
		if s.isPacked() || s.isShelf() {
			return s.first, l.end(i) - 1
		}
	}
	return 0, 0
}

// Export returns the packed segment that begins at index. If none does, or a repair has patched
// it, Export returns nil and the index after the file that index is read from. Of a volume it returns the
// slice that follows so many parts.
func (l *Log) Export(index uint64, parts int) (p *Packed, end uint64, err error) {
	s, end, err := l.locate(index)
	if err != nil || !s.isPacked() || s.first != index {
		return nil, end, err
	}
	p = &Packed{First: index, Last: end - 1}
	l.mu.Lock()
	retained, patched := index >= l.first(), len(s.patches) > 0
	for _, r := range l.runs[max(l.runAt(index), 0) : l.runAt(p.Last)+1] {
		p.Terms = append(p.Terms, Term{max(r.first, index), r.term})
	}
	l.mu.Unlock()
	if patched {
		return nil, end, nil
	}
	if s.form == formVolume {
		err = l.exportSlice(s, parts, p)
	} else {
		p.Data, err = l.packedBytes(s, index, end)
	}
	if !retained || err != nil && !l.stillHolds(s, index) {
		return nil, end, ErrCompacted
	}
	return p, end, err
}

// Adopt durably adds a segment from Export to the end of the log. The caller has checked that the
// log's last entry is the one before it. It must not overlap Append. A volume is added with its final slice.
func (l *Log) Adopt(p *Packed) error {
	if len(p.Terms) == 0 || p.Terms[0].From != p.First || p.Terms[len(p.Terms)-1].From > p.Last {
		return fmt.Errorf("the copy of log entries %d to %d lacks their terms", p.First, p.Last)
	}
	l.installing.RLock()
	defer l.installing.RUnlock()
	l.writing.Lock()
	defer l.writing.Unlock()
	if p.Slice != nil {
		return l.adoptSlice(p)
	}
	s := &segment{id: l.newID(), first: p.First, form: formPacked}
	var refusal error
	err := l.install(s, packSuffix, packFrame(s, p.Data), func() bool {
		refusal = l.extend(s, p)
		return refusal == nil
	})
	if err = errors.Join(err, refusal); err != nil {
		return err
	}
	return l.Sync()
}

// extend puts s, which has the entries of p, at the end of the log. The caller holds writing and mu.
func (l *Log) extend(s *segment, p *Packed) error {
	if l.failure != nil {
		return l.failure
	}
	if p.First != l.last+1 {
		return fmt.Errorf("adopting entry %d after %d: %w", p.First, l.last, ErrUnavailable)
	}
	for _, t := range p.Terms {
		if t.Term != l.runs[len(l.runs)-1].term {
			l.runs = append(l.runs, termRun{t.From, t.Term})
		}
	}
	l.startSegment(l.segmentAt(l.last)+1, p.Last+1) // which drops the last segment if it is empty
	l.segments = slices.Insert(l.segments, len(l.segments)-1, s)
	return nil
}
