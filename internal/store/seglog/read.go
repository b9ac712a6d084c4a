package seglog

import (
	"errors"
	"io/fs"
	"slices"

	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

// Read returns entries from lo up to but not including hi, synced or not. It returns at least
// one if lo < hi, and stops at the end of the log, before damage, or before their data would pass
// maxBytes. The data is the caller's. If lo itself cannot be read, the error is ErrCompacted,
// ErrUnavailable or a *DamageError.
func (l *Log) Read(lo, hi uint64, maxBytes int) ([]Entry, error) {
	return l.Sift(lo, hi, maxBytes, Unpacked.Entry)
}

// Sieve stands in for Unpacked.Entry, for a reader that wants only part of each entry.
type Sieve func(u Unpacked, i int) (kind uint8, data []byte, err error)

// Sift is Read, with the entries of packed segments taken through a sieve.
func (l *Log) Sift(lo, hi uint64, maxBytes int, sieve Sieve) ([]Entry, error) {
	return l.read(reading{next: lo, hi: hi, room: maxBytes, sieve: sieve})
}

func (l *Log) read(r reading) ([]Entry, error) {
	lo := r.next
	for r.next < r.hi {
		s, end, err := l.locate(r.next)
		if err == nil && s.form == formPacked {
			err = l.readPacked(s, end, &r)
		} else if err == nil && s.form == formVolume {
			err = l.readVolume(s, end, &r)
		} else if err == nil {
			err = l.withRecords(s, r.next, end, func(c *scanner) error { return l.readRecords(s, c, end, &r) })
		}
		switch {
		case err != nil && len(r.entries) > 0:
			return r.entries, nil
		case err != nil:
			if s == nil || l.stillHolds(s, lo) {
				return nil, err
			}
			// The segment was dropped or replaced meanwhile, which is not damage.
		}
	}
	return r.entries, nil
}

// reading is the progress of a Read.
type reading struct {
	next, hi uint64
	room     int
	sieve    Sieve
	entries  []Entry
}

// fits reports whether the next entry may have this much data, and ends the Read if not.
func (r *reading) fits(bytes int) bool {
	if r.room -= bytes; r.room < 0 && len(r.entries) > 0 {
		r.hi = r.next
	}
	return r.next < r.hi
}

// locate returns the segment or patch to read index from, and the index at which to ask again.
func (l *Log) locate(index uint64) (*segment, uint64, error) {
	s, end, err := l.locateListed(index)
	if err != nil || !s.isShelf() {
		return s, end, err
	}
	segments, err := l.shelved(s)
	if err != nil {
		return s, end, err
	} else if segments == nil {
		return s, end, &DamageError{From: index, To: end - 1, Path: l.path(s, shelfSuffixes[0])}
	}
	s, end = within(segments, index, end)
	return s, end, nil
}

// locateListed is locate without looking inside a shelf.
func (l *Log) locateListed(index uint64) (*segment, uint64, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	switch {
	case index < l.first():
		return nil, 0, ErrCompacted
	case index > l.last:
		return nil, 0, ErrUnavailable
	}
	s, end := within(l.segments, index, l.last+1)
	return s, end, nil
}

// within is locate among segments that hold index, and count up to end.
func within(segments []*segment, index, end uint64) (*segment, uint64) {
	i := segmentAt(segments, index)
	if i+1 < len(segments) {
		end = min(end, segments[i+1].first)
	}
	for _, p := range slices.Backward(segments[i].patches) {
		if index < p.first {
			end = min(end, p.first)
		} else if index < p.first+p.length {
			return p, min(end, p.first+p.length)
		}
	}
	return segments[i], end
}

// stillHolds reports whether index has not been dropped or moved since it was located in s.
func (l *Log) stillHolds(s *segment, index uint64) bool {
	now, _, _ := l.locate(index)
	return now != nil && now.id == s.id
}

// withRecords calls use with a scanner at the record of index. If the file is missing, the entries up to end are damaged.
func (l *Log) withRecords(s *segment, index, end uint64, use func(*scanner) error) error {
	f, err := l.fs.Open(l.path(s, segmentSuffix))
	if errors.Is(err, fs.ErrNotExist) {
		return &DamageError{From: index, To: end - 1, Path: l.path(s, segmentSuffix)}
	} else if err != nil {
		return err
	}
	defer func() { _ = f.Close() }()
	l.pages.touch(l.path(s, segmentSuffix))
	c, err := l.seek(s, f, index, end)
	if err != nil {
		return err
	}
	return use(c)
}

func (l *Log) readRecords(s *segment, c *scanner, end uint64, r *reading) error {
	for ; r.next < min(end, r.hi); r.next++ {
		h, ok := c.header()
		if !ok || h.index != r.next {
			return l.hole(s, c, r.next, end)
		}
		if !r.fits(int(h.length)) {
			return nil
		}
		data, ok := c.data(h)
		if !ok {
			return &DamageError{From: h.index, To: h.index, Path: l.path(s, segmentSuffix), Offset: c.offset}
		}
		r.entries = append(r.entries, Entry{h.index, h.term, h.kind, data})
		c.skip(h.recordBytes())
	}
	return nil
}

// seek returns a scanner at the record of index.
func (l *Log) seek(s *segment, f disk.File, index, end uint64) (*scanner, error) {
	var from point
	if err := l.withPoints(s, func() { from = s.points[s.points.at(index)] }); err != nil {
		return nil, err
	}
	c := &scanner{file: f, id: s.id, offset: from.offset}
	for at := from.index; at < index; at++ {
		h, ok := c.header()
		if !ok || h.index != at {
			err := l.hole(s, c, at, end)
			damage, _ := errors.AsType[*DamageError](err)
			if damage != nil && damage.To < index {
				at = damage.To
				continue
			} else if damage != nil {
				damage.From = index
			}
			return nil, err
		}
		c.skip(h.recordBytes())
	}
	return c, nil
}

// hole describes the bad header of index, which c is at. It hides the records up to the next intact header, where it leaves c,
// or else up to the next point of the index.
func (l *Log) hole(s *segment, c *scanner, index, end uint64) error {
	var stretch int64
	err := l.withPoints(s, func() {
		i := s.points.at(index)
		if stretch = s.points[i].offset + pointStride; i+1 < len(s.points) { // a record that starts after the stretch has a point
			end = min(end, s.points[i+1].index)
		}
	})
	if err != nil {
		return err
	}
	damage := &DamageError{From: index, To: end - 1, Path: l.path(s, segmentSuffix), Offset: c.offset}
	if h, ok := c.find(stretch + headerBytes); ok && index < h.index && h.index < end {
		damage.To = h.index - 1
	}
	return damage
}

// Scrub checks about maxBytes of the log from an index on, and rebuilds any bad index file there.
// It returns where to go on, which is 0 once it has reached the end, and any *DamageError.
// The first call, and each from 0, also removes stray files and has the next Sync rewrite a bad manifest.
func (l *Log) Scrub(from uint64, maxBytes int) (next uint64, err error) {
	if !l.swept.Swap(true) || from == 0 {
		l.scrubbedVolume.Store(nil)
		l.checkManifests()
		if err := l.sweep(); err != nil {
			return from, err
		}
	}
	from = max(from, l.FirstIndex())
	mendErr := l.mendShelf(from)
	if next, err = l.scrub(from, maxBytes); err == nil {
		err = mendErr
	}
	return next, err
}

func (l *Log) scrub(from uint64, maxBytes int) (next uint64, err error) {
	s, end, err := l.locate(from)
	if s == nil {
		return 0, nil // past the end, or overtaken by retention
	}
	if err != nil || s.isPacked() {
		if err == nil && s.form == formVolume {
			end, err = l.scrubVolume(s, from, end, maxBytes)
		} else if err == nil {
			_, err = l.packedBytes(s, from, end)
		}
		if !l.stillHolds(s, from) {
			return 0, nil // overtaken by retention
		}
		return end, err
	}
	l.mu.Lock()
	isTail := s == l.tail()
	hasIndexFile := !isTail && !slices.Contains(l.closed, s)
	l.mu.Unlock()
	if from == s.first && hasIndexFile {
		if _, err := l.loadIndex(s); err != nil {
			return from, err
		}
	}
	entries, err := l.Read(from, end, maxBytes)
	if damage, ok := errors.AsType[*DamageError](err); ok {
		return damage.To + 1, err
	} else if errors.Is(err, ErrCompacted) || errors.Is(err, ErrUnavailable) {
		return 0, nil
	}
	next = from + uint64(len(entries))
	if isTail && next == end {
		return 0, err // by the next call a busy log has more, so the pass would never end
	}
	return next, err
}
