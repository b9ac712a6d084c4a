package pack

import (
	"errors"
	"slices"

	"github.com/larchpoint/plimsoll/internal/store/seglog"
)

const (
	readBytes = 1 << 20
	// sampleBytes is how much of a segment is read before deciding that it is mostly backlog.
	sampleBytes = 4 << 20
	// maxArrears is how many segments before the newest a volume may begin.
	maxArrears = 512
)

// Packer packs a log's closed segments, one at a time. The zero value is ready, and packs each segment alone.
type Packer struct {
	// VolumeBytes, if set, lets the packer gather segments of up to about so many bytes into a volume.
	// They keep their space until the volume is finished. Volumes need level 2.
	VolumeBytes int64
	// OnlyVolumes makes volumes even of segments that are better packed alone. It lets tests and benchmarks reach volumes
	// with few hosts. It is off because billers read volumes more slowly. See journal/424-numbered-shapes.md.
	OnlyVolumes bool
	// Made, if set, is told of each packed segment or volume that has been finished.
	Made func(seglog.Receipt)

	// left has the segments that are damaged or not worth packing. A repair changes one's Bytes,
	// and so gives it another turn.
	left   map[seglog.Segment]bool
	binder *binder // of the volume that is being written, if any
}

// Step works on one segment that has not had its turn and whose entries are all at or before committed: the next of
// the volume that is being written, or else one of the newest. It reports whether there was one, and if not shelves
// old segments. It blocks for up to a second or so, and the log may be used meanwhile. After an error, which
// can be a *seglog.DamageError, the segments are as they were.
func (p *Packer) Step(log *seglog.Log, committed uint64) (bool, error) {
	segments := log.Segments()
	left := make(map[seglog.Segment]bool, len(p.left))
	newest := -1
	for i, s := range segments[:len(segments)-1] {
		if p.left[s] {
			left[s] = true
		} else if !s.Packed && s.Last <= committed {
			newest = i
		}
	}
	p.left = left
	if p.binder != nil && (p.binder.log != log || p.binder.next(segments) < 0) {
		p.Close()
	}
	repaired := slices.IndexFunc(segments, p.repairedVolume)
	switch {
	case p.binder != nil:
		return p.continueVolume(segments, committed)
	case repaired >= 0:
		return true, p.bind(log, segments[repaired])
	case newest < 0:
		return false, log.Shelve(committed)
	case p.VolumeBytes > 0:
		return true, p.beginVolume(log, segments[max(0, newest-maxArrears):newest+1])
	}
	return true, p.packAlone(log, segments[newest])
}

func (p *Packer) packAlone(log *seglog.Log, s seglog.Segment) error {
	var work packing
	packed, err := work.segment(log, s)
	if err == nil {
		err = log.Pack(s, packed)
	}
	if err == nil && p.Made != nil {
		p.Made(seglog.Receipt{First: s.First, Last: s.Last, Entries: seglog.Digest(0).WithEntries(work.source), File: work.file})
	}
	return p.leave(err, s)
}

func (p *Packer) finishVolume() error {
	defer p.Close()
	b := p.binder
	err := b.finish()
	if err == nil && p.Made != nil {
		p.Made(seglog.Receipt{First: b.segments[0].First, Last: b.unread - 1, Entries: b.entries, File: b.writer.File})
	}
	return p.leave(err, b.segments...)
}

// WritingVolume reports whether a volume has been begun and is not yet finished.
func (p *Packer) WritingVolume() bool { return p.binder != nil }

// Waiting returns the closed segments that have yet to have their turn, or whose volume is not finished, and then the open segment.
func (p *Packer) Waiting(log *seglog.Log) []seglog.Segment {
	return slices.DeleteFunc(log.Segments(), func(s seglog.Segment) bool { return !p.due(s) })
}

// Settled returns the last entry, up to committed, that is not waiting for its volume to be finished.
func (p *Packer) Settled(committed uint64) uint64 {
	if p.binder == nil {
		return committed
	}
	return min(committed, p.binder.segments[0].First-1)
}

// Close gives up the volume that is being written.
func (p *Packer) Close() {
	if p.binder != nil {
		p.binder.binding.Close()
		p.binder = nil
	}
}

func (p *Packer) due(s seglog.Segment) bool { return !s.Packed && !p.left[s] }

// repairedVolume reports whether repairs have replaced a volume with plain entries, which take several times the space.
// Such a volume is packed again before any newer segment, since a busy log always has a newer one.
func (p *Packer) repairedVolume(s seglog.Segment) bool { return s.Volume && p.due(s) }

// leave gives segments no further turn if they would meet the same error again. It returns the error if the caller must know of it.
func (p *Packer) leave(err error, segments ...seglog.Segment) error {
	_, damaged := errors.AsType[*seglog.DamageError](err)
	unfit := errors.Is(err, errUnfit) || errors.Is(err, seglog.ErrCompacted)
	for _, s := range segments {
		p.left[s] = damaged || unfit
	}
	if unfit {
		return nil
	}
	return err
}

// beginVolume starts at the oldest of the last consecutive segments that are due, unless that segment is better packed alone.
func (p *Packer) beginVolume(log *seglog.Log, segments []seglog.Segment) error {
	at := len(segments) - 1
	for at > 0 && p.due(segments[at-1]) {
		at--
	}
	if err := checkLive(log, segments[at]); err != nil {
		return p.leave(err, segments[at])
	}
	needed, err := needsVolume(log, segments[at])
	if err != nil {
		return p.leave(err, segments[at])
	}
	if !needed && !p.OnlyVolumes {
		return p.packAlone(log, segments[at])
	}
	return p.bind(log, segments[at])
}

func (p *Packer) bind(log *seglog.Log, first seglog.Segment) (err error) {
	if p.binder, err = newBinder(log, first.First); err != nil {
		return err
	}
	return p.addToVolume(first)
}

func (p *Packer) continueVolume(segments []seglog.Segment, committed uint64) (bool, error) {
	b := p.binder
	at := b.next(segments)
	switch {
	case b.unread < segments[at].First:
		return true, p.addToVolume(segments[at-1])
	case b.full || b.bytes >= p.VolumeBytes || !p.due(segments[at]) || slices.ContainsFunc(segments, p.repairedVolume):
		return true, p.finishVolume()
	case at == len(segments)-1 || segments[at].Last > committed:
		return false, b.log.Shelve(p.Settled(committed))
	}
	if err := checkLive(b.log, segments[at]); err != nil {
		return true, p.leave(err, segments[at])
	}
	return true, p.addToVolume(segments[at])
}

func (p *Packer) addToVolume(s seglog.Segment) error {
	err := p.binder.add(s)
	if err != nil {
		p.Close()
	}
	return p.leave(err, s)
}

// checkLive returns errUnfit if a segment begins with mostly backlog, so that backlog is written only once.
func checkLive(log *seglog.Log, s seglog.Segment) error {
	entries, err := log.Read(s.First, s.Last+1, sampleBytes)
	read, backlog := 0, 0
	for _, e := range entries {
		read += len(e.Data)
		backlog += largeBytes(e.Data)
	}
	if backlog > read*2/3 {
		return errUnfit
	}
	return err
}

// segment returns a segment packed, or errUnfit unless packing saves a third, so that backlog is written only once.
func (p *packing) segment(log *seglog.Log, s seglog.Segment) ([]byte, error) {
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
