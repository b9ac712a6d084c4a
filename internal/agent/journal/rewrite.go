package journal

import (
	"errors"
	"fmt"
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/runs"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

// packer builds the content of a whole segment from runs of events, in few large records.
type packer struct {
	*scratch
	salt    uint32
	segment *segment
	out     []byte
	origin  origin
	missed  bool // a record that had just been scanned could not be read
}

func (d segmentDir) newPacker(epoch event.Epoch, start Position) *packer {
	return &packer{scratch: getScratch(), salt: d.salt, segment: &segment{epoch: epoch, start: start, end: start}}
}

// note carries an origin over to the record being built. Taking the latest time of saving keeps
// ids and landed events for longer, never shorter.
func (p *packer) note(o origin) {
	p.origin = origin{savedAt: max(p.origin.savedAt, o.savedAt), blindFrom: o.blindFrom, run: o.run, flags: o.flags&flagLocalIDs | o.dating() | p.origin.dating()}
}

func (p *packer) addEvent(o origin, e *event.Event) {
	if p.full() || !o.joins(p.origin) {
		p.flush()
	}
	p.note(o)
	p.Add(e)
}

// addRecord adds the events that have been decoded into the scratch.
func (p *packer) addRecord(r *record) {
	if !r.joins(p.origin) || !p.merge() {
		p.flush()
		p.merge()
	}
	p.note(r.origin)
}

func (p *packer) flush() {
	if p.Len() == 0 {
		return
	}
	var r record
	p.origin.flags |= flagBegin | flagEnd
	p.out, r = appendRecord(p.out, p.salt, p.segment.end, &p.Columns, p.origin)
	p.segment.add(r)
	p.Reset()
	p.origin = origin{}
}

// skip leaves out a record that cannot be read.
func (p *packer) skip(r *record) {
	p.missed = p.missed || !r.is(flagHole)
	p.flush()
	p.segment.index = append(p.segment.index, hole(p.segment.end, r.end()))
	p.segment.end, p.segment.earliest = r.end(), event.Unset
}

// writeFile makes a synced file, and leaves none if it cannot.
func writeFile(files disk.FS, path string, data []byte) error {
	f, err := files.Create(path)
	if err != nil {
		return err
	}
	if err := writeSynced(f, data, 0); err != nil {
		return errors.Join(err, files.Remove(path))
	}
	return nil
}

// install puts a rewritten file in the place of a closed segment's.
func (l *eventLog) install(s, rewritten *segment, temp string) error {
	if rewritten.end != s.end {
		panic("journal: a rewrite changed the events of " + s.name())
	}
	if err := l.fs.Rename(temp, l.path(s)); err != nil {
		return err
	}
	l.bytes += rewritten.bytes - s.bytes
	*s = *rewritten
	s.packed = true
	return nil
}

// recordsToRewrite reads a segment afresh. A rewrite leaves out what cannot be read, so it waits for
// pages that the device refuses.
func (j *Journal) recordsToRewrite(s *segment, now clock.Now) ([]record, error) {
	records, _, err := j.scan(s)
	if err != nil {
		return nil, err
	}
	if s.setIndex(records); s.refusal == nil {
		return s.index, nil
	}
	if !j.rewriteReads.spent(now.Boot) {
		return nil, s.refusal
	}
	j.refusals.confirm(s.epoch, runs.Between(s.start.Seq, s.end.Seq))
	return s.index, nil
}

// replaceSegment gives a closed segment the packer's content, in which events have other times. That is
// durable unless the disk is full. Only landing makes room then, so the content is kept in memory and
// ships from there, and no later segment can follow it until it has. A restart rewrites it again.
func (j *Journal) replaceSegment(s *segment, p *packer) error {
	if p.flush(); p.missed {
		return fmt.Errorf("%s: some events could not be read for a moment", j.path(s))
	}
	j.carrying = nil // what it has copied may have other times now
	err := j.writeSegment(s, p.segment, p.out)
	if first := j.firstUnwritten(); !disk.IsFull(err) || j.uncorrected != nil || first != nil && first.start.Seq < s.start.Seq {
		return err
	}
	bytes, loan := s.bytes, s.loan
	*s = *p.segment
	s.bytes, s.loan, s.packed, s.unwritten = bytes, loan, true, p.out
	return nil
}

func (j *Journal) writeSegment(s, rewritten *segment, data []byte) error {
	// A start would take a retry's result from the new times. Landing matters more, if the ids cannot be synced.
	if j.failed == nil {
		_ = j.secureIDs(s.placeAt(s.end.Seq))
	}
	temp := j.path(s) + ".tmp"
	if err := j.withRoom(func() error { return writeFile(j.fs, temp, data) }); err != nil {
		return err
	}
	if !slices.Contains(j.segments, s) { // it had landed, and has made way
		return j.fs.Remove(temp)
	}
	if err := j.install(s, rewritten, temp); err != nil {
		return err
	}
	if j.uncorrected = j.fs.SyncDir(j.dir); j.uncorrected != nil {
		j.stop(j.uncorrected)
	}
	return j.uncorrected
}

func (l *eventLog) firstUnwritten() *segment {
	if i := slices.IndexFunc(l.segments, func(s *segment) bool { return s.unwritten != nil }); i >= 0 {
		return l.segments[i]
	}
	return nil
}

// writeUnwritten puts on the disk the rewrites that are only in memory, if there is room by now.
func (j *Journal) writeUnwritten() error {
	for s := j.firstUnwritten(); s != nil; s = j.firstUnwritten() {
		rewritten := *s
		rewritten.bytes, rewritten.loan, rewritten.unwritten = int64(len(s.unwritten)), nil, nil
		if err := j.writeSegment(s, &rewritten, s.unwritten); err != nil && slices.Contains(j.segments, s) {
			return err
		}
	}
	return nil
}

// CloseSegment lets compaction reach the newest events. No commit job may be under way.
func (j *Journal) CloseSegment() error {
	if j.state.Epoch == 0 || j.history.landed(j.active()) {
		return nil
	}
	return j.rotate()
}
