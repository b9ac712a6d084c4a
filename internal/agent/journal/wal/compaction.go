package wal

import (
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

// ToCompact returns a closed segment after seq whose small records are worth merging, or nil if there is no such segment
// or a compaction is under way. mixed says that a merged record may be Mixed.
func (l *Log) ToCompact(seq event.Seq) (s *Segment, mixed bool) {
	if l.compacting {
		return nil, false
	}
	for _, s := range l.From(seq) {
		if s.packed || s == l.Active() || s.start.Seq < seq || len(s.index) < 2 || s.index[0].First != s.start.Seq+1 {
			continue
		}
		if !slices.ContainsFunc(s.index[:len(s.index)-1], func(r Record) bool { return !r.reaches(packedEvents) }) {
			continue
		}
		var all Origin
		for i := range s.index {
			all.Flags |= s.index[i].Dating()
		}
		return s, all.Mixed()
	}
	return nil, false
}

// Compaction merges the small records of one closed segment. Run may overlap the log's methods, and Finish may not.
type Compaction struct {
	log     *Log
	segment *Segment
	old     Segment // a copy for Run
	dir     directory
	temp    string
	packer  *Packer
}

// BeginCompaction takes the segment that ToCompact returned. Whatever the result, that segment is not tried again.
func (l *Log) BeginCompaction(s *Segment) *Compaction {
	l.compacting, s.packed = true, true
	d := l.directory
	d.refusals = nil // Run gives up at any record that it cannot read
	return &Compaction{log: l, segment: s, old: *s, dir: d, temp: d.Path(s) + ".pack.tmp", packer: d.NewPacker(s.epoch, s.start)}
}

// Run writes the merged records under a temporary name.
func (c *Compaction) Run() error {
	p := c.packer
	err := c.dir.blocks(&c.old, c.old.index, &p.data, func(r *Record, body []byte) (bool, error) {
		err := decode(r, body, 0, &p.Decoded)
		if err == nil {
			p.addRecord(r)
		}
		return true, err
	})
	if err != nil {
		return err
	}
	p.Flush()
	return disk.CreateSynced(c.dir.fs, c.temp, p.out)
}

// Finish takes the result of Run, and puts the merged file in the segment's place. It discards that file instead if
// the segment has begun shipping, or has been indexed again since the compaction began, as after a rewrite.
func (c *Compaction) Finish(err error, shipping bool) error {
	c.log.compacting = false
	c.packer.Release()
	switch s := c.segment; {
	case err != nil:
		return err
	case shipping || len(s.index) == 0 || &s.index[0] != &c.old.index[0]:
		return c.dir.fs.Remove(c.temp)
	}
	// The directory needs no sync: after a crash, either file will do.
	return c.log.install(c.segment, c.packer.segment, c.temp)
}
