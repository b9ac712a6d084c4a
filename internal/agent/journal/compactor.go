package journal

import (
	"slices"

	"github.com/larchpoint/plimsoll/event"
)

// compactor merges the small records of closed segments, one segment at a time.
type compactor struct {
	history history
	busy    bool
}

// NextCompaction returns the job that merges the small records of one closed segment, none of
// whose events is at or before seq, or nil if there is none to do.
func (j *Journal) NextCompaction(seq event.Seq) *Job {
	if j.failed != nil {
		return nil
	}
	s := j.compactor.next(seq)
	if s == nil {
		return nil
	}
	var all origin
	for i := range s.index {
		all.flags |= s.index[i].dating()
	}
	if all.mixed() {
		j.secureDating(s.placeAt(s.end.Seq))
	}
	return j.compactor.job(s)
}

func (c *compactor) next(seq event.Seq) *segment {
	if c.busy {
		return nil
	}
	for _, s := range c.history.from(seq) {
		if s.packed || s == c.history.active() || s.start.Seq < seq || len(s.index) < 2 || s.index[0].first != s.start.Seq+1 {
			continue
		}
		if slices.ContainsFunc(s.index[:len(s.index)-1], func(r record) bool { return !r.reaches(packedEvents) }) {
			return s
		}
	}
	return nil
}

func (c *compactor) job(s *segment) *Job {
	c.busy, s.packed = true, true
	d, old, temp := c.history.segmentDir, *s, c.history.path(s)+".pack.tmp"
	d.refusals = nil // the job gives up at any record that it cannot read
	p := d.newPacker(s.epoch, s.start)
	return &Job{
		run: func() error {
			err := d.blocks(&old, old.index, &p.data, func(r *record, body []byte) (bool, error) {
				err := decode(r, body, 0, &p.decoded)
				if err == nil {
					p.addRecord(r)
				}
				return true, err
			})
			if err != nil {
				return err
			}
			p.flush()
			return writeFile(d.fs, temp, p.out)
		},
		finish: func(err error) error {
			c.busy = false
			p.release()
			switch {
			case err != nil:
				return err
			case c.history.landed(s) || c.history.progress.verified.Seq > s.start.Seq || len(s.index) == 0 || &s.index[0] != &old.index[0]:
				return c.history.fs.Remove(temp) // shipping or a correction got there first
			}
			// The directory needs no sync: after a crash, either file will do.
			return c.history.install(s, p.segment, temp)
		},
	}
}
