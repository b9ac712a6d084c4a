package catalog

import (
	"errors"
	"io"
	"io/fs"
	"time"

	"github.com/larchpoint/plimsoll/internal/store/seglog"
)

// maxFlawed is how many segments can wait for a catalog after a read has missed it. Later reads find the rest again.
const maxFlawed = 1024

// Index is the catalogs of one log. It keeps none in memory. Only calls of Step must not overlap.
type Index struct {
	log    *seglog.Log
	flawed chan uint64 // an entry of each segment

	// The segments that have had their turn are those after the entry older and before the entry newer.
	older, newer uint64
}

// New returns the index of a log.
func New(log *seglog.Log) *Index { return &Index{log: log, flawed: make(chan uint64, maxFlawed)} }

// consult calls use with the catalog of a segment, and reports whether it was there and sound.
func (x *Index) consult(s seglog.Segment, use func(*head, io.ReaderAt) error) bool {
	file, err := x.log.OpenCatalog(s)
	if err != nil {
		return false
	}
	defer func() { _ = file.Close() }()
	h, err := readHead(file)
	return err == nil && h.id == s.ID && h.first == s.First && h.last == s.Last && use(h, file) == nil
}

// consultAt is consult for the segment that has an entry, and has Step mend its catalog.
// It returns the index after the segment, or zero if that is still open.
func (x *Index) consultAt(index uint64, use func(*head, io.ReaderAt) error) (end uint64, ok bool) {
	s, closed := x.log.Holder(index)
	if !closed {
		return 0, false
	}
	if x.consult(s, use) {
		return s.Last + 1, true
	}
	select {
	case x.flawed <- s.First:
	default:
	}
	return s.Last + 1, false
}

// Stride returns the stride that has an entry, if its segment has a catalog.
func (x *Index) Stride(index uint64) (s Stride, ok bool) {
	_, ok = x.consultAt(index, func(h *head, _ io.ReaderAt) error {
		s = h.from(index)[0]
		return nil
	})
	return s, ok
}

// Step gives one segment its turn, and reports whether there was one: a new one, else one whose
// catalog a read has missed, else the next older one. It takes only those that end by the entry
// final, which is committed. While it reads a segment it calls rest, whose error ends the turn.
func (x *Index) Step(final uint64, window time.Duration, rest func() error) (bool, error) {
	if window == 0 { // the replica has been dropped from its cell, and its log will be erased when it joins one
		return false, nil
	}
	s, ok := x.next(final)
	if !ok {
		return false, nil
	}
	if x.consult(s.Segment, func(h *head, file io.ReaderAt) error { return h.check(file, s.suspect) }) {
		return true, nil
	}
	data, err := build(x.log, s.Segment, window, rest)
	if err == nil {
		err = x.log.SaveCatalog(s.Segment, data)
	}
	if errors.Is(err, seglog.ErrCompacted) || errors.Is(err, fs.ErrNotExist) {
		err = nil // overtaken by retention
	}
	return true, err
}

// turn is a segment for Step. A suspect one has its whole catalog checked, and not only the head.
type turn struct {
	seglog.Segment
	suspect bool
}

func (x *Index) next(final uint64) (turn, bool) {
	first := x.log.FirstIndex()
	if final < first {
		return turn{}, false
	}
	if x.newer == 0 || x.newer > x.log.LastIndex()+1 { // the log is new to the index, or has been erased
		s, _ := x.log.Holder(final)
		x.older, x.newer = s.First-1, s.First
	}
	if s, closed := x.log.Holder(max(x.newer, first)); closed && s.Last <= final {
		x.newer = s.Last + 1
		return turn{s, false}, true
	}
	for len(x.flawed) > 0 {
		if s, closed := x.log.Holder(<-x.flawed); closed && s.Last <= final {
			return turn{s, true}, true
		}
	}
	if x.older < first || x.older > final {
		return turn{}, false
	}
	s, closed := x.log.Holder(x.older)
	x.older = min(x.older, s.First) - 1
	return turn{s, false}, closed
}

// check reads the filter's last block, which a file that was cut short lacks, or all of them.
func (h *head) check(file io.ReaderAt, all bool) error {
	number := h.blocks - 1
	if all {
		number = 0
	}
	for ; number < h.blocks; number++ {
		if _, err := h.block(file, number); err != nil {
			return err
		}
	}
	return nil
}
