package seglog

import (
	"fmt"
	"slices"
	"sort"
)

var manifestNames = []string{"manifest.a", "manifest.b"}

// form is what a segment's file holds. The numbers are stored.
type form uint64

const (
	formRecords form = iota
	formPacked
	formPatch
	formShelf
	formTrimmed // in memory it is formRecords or formVolume, with skipped entries
	formVolume
)

// termRun says that the entries from first to the start of the next run have this term.
type termRun struct{ first, term uint64 }

// manifest is the shape of the log.
//
//  1. There is at least one segment. Each ends where the next begins, and only the last is empty.
//  2. The first run covers the index before the first entry.
type manifest struct {
	generation uint64
	nextID     uint64
	last       uint64
	runs       []termRun
	segments   []*segment
}

func (m *manifest) first() uint64  { return m.segments[0].first + m.segments[0].skipped }
func (m *manifest) tail() *segment { return m.segments[len(m.segments)-1] }

// runAt returns the position of the run that covers index.
func (m *manifest) runAt(index uint64) int {
	return sort.Search(len(m.runs), func(i int) bool { return m.runs[i].first > index }) - 1
}

func (m *manifest) term(index uint64) uint64 { return m.runs[m.runAt(index)].term }

// segmentAt returns the position of the segment that holds index.
func (m *manifest) segmentAt(index uint64) int { return segmentAt(m.segments, index) }

func segmentAt(segments []*segment, index uint64) int {
	return sort.Search(len(segments), func(i int) bool { return segments[i].first > index }) - 1
}

// trimRuns forgets the terms of dropped entries.
func (m *manifest) trimRuns() { m.runs = slices.Delete(m.runs, 0, m.runAt(m.first()-1)) }

// end returns the index after the last entry of the segment at position i.
func (m *manifest) end(i int) uint64 {
	if i+1 < len(m.segments) {
		return m.segments[i+1].first
	}
	return m.last + 1
}

func (m *manifest) encode() []byte {
	n := []uint64{m.generation, m.nextID, m.last, uint64(len(m.runs))}
	for _, r := range m.runs {
		n = append(n, r.first, r.term)
	}
	return encodeFrame(manifestKind, listSegments(n, m.segments)...)
}

// listSegments appends five numbers for each segment and patch, and five more for a trimmed volume.
func listSegments(n []uint64, segments []*segment) []uint64 {
	for _, s := range segments {
		for _, f := range s.withPatches() {
			n = f.list(n)
		}
	}
	return n
}

func (s *segment) list(n []uint64) []uint64 {
	if s.skipped > 0 && s.form == formRecords {
		return append(n, s.id, s.first, uint64(s.bytes), uint64(formTrimmed), s.skipped)
	}
	n = append(n, s.id, s.first, uint64(s.bytes), uint64(s.form), s.length)
	if s.skipped > 0 {
		n = append(n, s.id, s.first, uint64(s.freed), uint64(formTrimmed), s.skipped)
	}
	return n
}

// parseSegments reads such a list, which has at least one segment.
func parseSegments(numbers []uint64) (segments []*segment, err error) {
	if len(numbers) == 0 || len(numbers)%5 != 0 {
		return nil, errBadFrame
	}
	last := &segment{}
	for n := range slices.Chunk(numbers, 5) {
		switch s := (&segment{id: n[0], first: n[1], bytes: int64(n[2]), form: form(n[3]), length: n[4]}); {
		case s.form > formVolume:
			return nil, fmt.Errorf("%w: a segment has form %d", ErrVersion, s.form)
		case s.form == formVolume && (s.bytes < smallGap || s.length > uint64(s.bytes-smallGap)/2):
			return nil, errBadFrame
		case s.form == formPatch && len(segments) > 0 && s.first+s.length > s.first:
			last.patches = append(last.patches, s)
		case s.form == formTrimmed && len(segments) == 0 && s.first > 0 && s.first+s.length > s.first:
			s.form, s.skipped, s.length = formRecords, s.length, 0
			segments, last = append(segments, s), s
		case s.form == formTrimmed && len(segments) == 1 && last.form == formVolume && s.bytes <= last.bytes && last.first+s.length > last.first:
			last.skipped, last.freed = s.length, s.bytes
		case s.form != formPatch && s.form != formTrimmed && last.first+last.skipped < s.first:
			segments, last = append(segments, s), s
		default:
			return nil, errBadFrame
		}
	}
	return segments, nil
}

func decodeManifest(b []byte) (*manifest, error) {
	n, err := decodeFrame(manifestKind, b)
	if err != nil {
		return nil, err
	}
	if len(n) < 4 || n[3] == 0 || n[3] > uint64(len(n)-4)/2 {
		return nil, errBadFrame
	}
	m := &manifest{generation: n[0], nextID: n[1], last: n[2]}
	runs, segments := n[4:4+2*n[3]], n[4+2*n[3]:]
	for r := range slices.Chunk(runs, 2) {
		if len(m.runs) > 0 && r[0] <= m.runs[len(m.runs)-1].first {
			return nil, errBadFrame
		}
		m.runs = append(m.runs, termRun{r[0], r[1]})
	}
	if m.segments, err = parseSegments(segments); err != nil {
		return nil, err
	}
	if m.first() <= m.runs[0].first || m.tail().first > m.last+1 || m.tail().form != formRecords || m.tail().skipped > 0 {
		return nil, errBadFrame
	}
	return m, nil
}
