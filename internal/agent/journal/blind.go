package journal

import (
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// A journal is blind from a reboot until it reaches the store: nothing checks its wall clock.

// Unsure lists the events after seq that are at or after t here, and that another copy of the journal
// may have corrected to before t. What the clock says now, or said when this copy checked them, is no
// evidence of what it said to the other.
func (j *Journal) Unsure(seq event.Seq, t event.Time) (unsure Ranges, err error) {
	for _, s := range j.from(seq) {
		err := j.walkIf(s, seq, func(r *record) bool { return r.blind() && r.blindFrom < t }, func(at event.Seq, time event.Time) {
			if time >= t {
				unsure.Add(at-1, at)
			}
		})
		if err != nil {
			return nil, err
		}
	}
	return unsure, nil
}

// walkIf visits the readable events after seq in those of a segment's records that are wanted.
func (j *Journal) walkIf(s *segment, seq event.Seq, wanted func(*record) bool, visit func(event.Seq, event.Time)) error {
	records, err := j.records(s, seq)
	for i := 0; err == nil && i < len(records); i++ {
		if !wanted(&records[i]) {
			continue
		}
		err = j.walk(s, records[i:i+1], seq, func(r *record, c *event.Columns) error {
			for k := 0; c != nil && k < c.Len(); k++ {
				visit(max(r.first, seq+1)+event.Seq(k), c.Times[k])
			}
			return nil
		})
	}
	return err
}

// Correct checks the events after seq that were stamped with no good clock. If one is beyond the
// horizon the clock was wrong, and all that are in the future are moved down to now, though not to
// before least. It syncs the result, and so must come before they are first sent. A move changes no
// checksum. No commit job may be under way.
func (j *Journal) Correct(seq event.Seq, least event.Time, now clock.Now) error {
	if j.uncorrected != nil {
		return j.uncorrected
	}
	var ahead []*segment
	to, wrong := max(j.Time(now), j.floor, least), false
	for _, s := range j.from(seq) {
		latest := event.Unset
		if err := j.walkIf(s, seq, (*record).blind, func(_ event.Seq, t event.Time) { latest = max(latest, t) }); err != nil {
			return err
		}
		if latest > to {
			ahead, wrong = append(ahead, s), wrong || latest > j.Horizon(now)
		}
	}
	for i := 0; wrong && i < len(ahead); i++ {
		s := ahead[i]
		if s == j.active() {
			if err := j.rotate(); err != nil {
				return err
			}
		}
		if err := j.correct(s, seq, to); err != nil {
			return err
		}
	}
	return nil
}

func (j *Journal) correct(s *segment, seq event.Seq, to event.Time) error {
	records, err := j.records(s, 0)
	if err != nil {
		return err
	}
	p := j.newPacker(s.epoch, s.start)
	defer p.release()
	moved := uint64(0)
	err = j.walk(s, records, 0, func(r *record, c *event.Columns) error {
		if c == nil {
			p.skip(r)
			return nil
		}
		for i, e := range c.All() {
			if r.blind() && r.first+event.Seq(i) > seq && e.Time > max(to, r.blindFrom) {
				move(e, max(to, r.blindFrom), true)
				moved++
			}
			p.addEvent(origin{savedAt: min(r.savedAt, to), blindFrom: r.blindFrom}, e)
		}
		return nil
	})
	if err != nil {
		return err
	}
	p.flush()
	temp := j.path(s) + ".tmp"
	if err := j.withRoom(func() error { return writeFile(j.fs, temp, p.out) }); err != nil {
		return err
	}
	j.counts.Moved += moved
	if err := j.install(s, p.segment, temp); err != nil {
		return err
	}
	if j.uncorrected = j.fs.SyncDir(j.dir); j.uncorrected != nil {
		j.stop(j.uncorrected)
	}
	return j.uncorrected
}
