package pack

import (
	"errors"

	"github.com/larchpoint/plimsoll/internal/store/seglog"
)

const (
	readBytes = 1 << 20
	// sampleBytes is how much of a segment is read before deciding that it is mostly backlog.
	sampleBytes = 4 << 20
)

// Packer packs a log's closed segments, one at a time. The zero value is ready.
type Packer struct {
	// left has the segments that are damaged or not worth packing. A repair changes one's Bytes,
	// and so gives it another turn.
	left map[seglog.Segment]bool
}

// Step looks at the newest segment that has not had its turn and whose entries are all at or
// before committed. It reports whether there was one, and if not shelves old segments.
// It blocks for up to a second or so, and the log may be used meanwhile. After an error, which
// can be a *seglog.DamageError, the segment is as it was.
func (p *Packer) Step(log *seglog.Log, committed uint64) (bool, error) {
	segments := log.Segments()
	left := make(map[seglog.Segment]bool, len(p.left))
	var turn *seglog.Segment
	for i, s := range segments[:len(segments)-1] {
		if p.left[s] {
			left[s] = true
		} else if !s.Packed && s.Last <= committed {
			turn = &segments[i]
		}
	}
	if p.left = left; turn == nil {
		return false, log.Shelve(committed)
	}
	packed, err := packSegment(log, *turn)
	switch _, damaged := errors.AsType[*seglog.DamageError](err); {
	case err == nil:
		err = log.Pack(*turn, packed)
	case errors.Is(err, errUnfit), errors.Is(err, seglog.ErrCompacted):
		left[*turn], err = true, nil
	case damaged:
		left[*turn] = true
	}
	return true, err
}

// packSegment returns errUnfit unless packing saves a third, so that backlog is written only once.
func packSegment(log *seglog.Log, s seglog.Segment) ([]byte, error) {
	var p packing
	var all []seglog.Entry
	read, whole := 0, 0
	for next := s.First; next <= s.Last; {
		entries, err := log.Read(next, s.Last+1, readBytes)
		if err != nil {
			return nil, err
		}
		for _, e := range entries {
			if read += len(e.Data); !p.separable(e) {
				whole += len(e.Data)
			}
		}
		all, next = append(all, entries...), next+uint64(len(entries))
		if read >= sampleBytes && whole > read*2/3 {
			return nil, errUnfit
		}
	}
	// Growing would copy tens of megabytes at once. Go cannot interrupt that, so a collection that
	// began meanwhile would stop the whole replica for as long.
	p.literals = make([]byte, 0, whole+readBytes)
	for _, e := range all {
		p.add(e)
	}
	packed, err := p.finish()
	if err == nil && int64(len(packed)) > s.Bytes*2/3 {
		err = errUnfit
	}
	return packed, err
}
