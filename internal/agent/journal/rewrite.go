package journal

import (
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/history"
	"github.com/larchpoint/plimsoll/internal/agent/journal/level"
	"github.com/larchpoint/plimsoll/internal/agent/journal/retime"
	"github.com/larchpoint/plimsoll/internal/agent/journal/running"
	"github.com/larchpoint/plimsoll/internal/agent/journal/wal"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

// replaceSegment gives a closed segment the packer's content, in which events have other times. That is
// durable unless the disk is full. Only landing makes room then, so the content is kept in memory and
// ships from there, and no later segment can follow it until it has. A restart rewrites it again.
func (j *Journal) replaceSegment(s *wal.Segment, p *wal.Packer) error {
	rewrite, err := j.log.NewRewrite(s, p)
	if err != nil {
		return err
	}
	j.carrying = nil // what it has copied may have other times now
	err = j.writeSegment(rewrite)
	if disk.IsFull(err) && j.uncorrected == nil && rewrite.KeepInMemory() {
		return nil
	}
	return err
}

func (j *Journal) writeSegment(rewrite *wal.Rewrite) error {
	// A start would take a retry's result from the new times. Landing matters more, if the ids cannot be synced.
	if s := rewrite.Segment(); j.failed == nil {
		_ = j.secureIDs(history.PlaceAt(s, s.End().Seq))
	}
	if err := j.withRoom(rewrite.Stage); err != nil {
		return err
	}
	if !rewrite.Needed() { // the segment had landed, and has made way
		return rewrite.Discard()
	}
	if err := rewrite.Install(); err != nil {
		return err
	}
	if j.uncorrected = j.fs.SyncDir(j.dir); j.uncorrected != nil {
		j.stop(j.uncorrected)
	}
	return j.uncorrected
}

// writeUnwritten puts on the disk the rewrites that are only in memory, if there is room by now.
func (j *Journal) writeUnwritten() error {
	for rewrite := j.log.Unwritten(); rewrite != nil; rewrite = j.log.Unwritten() {
		if err := j.writeSegment(rewrite); err != nil && rewrite.Needed() {
			return err
		}
	}
	return nil
}

// CloseSegment lets compaction reach the newest events. No commit job may be under way.
func (j *Journal) CloseSegment() error {
	if j.state.Epoch == 0 || j.history.Landed(j.log.Active()) {
		return nil
	}
	return j.rotate()
}

// redate rewrites a segment so that some of its events are billed at other times. guessed says that those are estimates.
func (j *Journal) redate(s *wal.Segment, to map[event.Seq]event.Time, guessed bool, now clock.Now) error {
	guessed = guessed && j.Level() >= level.Tracked
	if s == j.log.Active() {
		if err := j.rotate(); err != nil {
			return err
		}
	}
	records, err := j.log.RecordsToRewrite(s, j.awaited(), now.Boot)
	if err != nil {
		return err
	}
	p := j.log.NewPacker(s.Epoch(), s.Start())
	defer p.Release()
	err = j.log.Walk(s, records, 0, func(r *wal.Record, c *event.Columns) error {
		if c == nil {
			p.Skip(r)
			return nil
		}
		for i, e := range c.All() {
			if at, moves := to[r.First+event.Seq(i)]; moves {
				least := e.Time
				retime.Unlift(e)
				retime.Move(e, at, true)
				e.ClockFault = e.Moved() // even if the floor had already put it there
				e.Boot = ""              // only another journal watched that time
				e.Guessed = e.Guessed || guessed && !e.Tracked
				j.sandboxes.NoteForeign(e, running.Source{})
				retime.TryLift(e, least)
			}
			p.AddEvent(r.Origin, e)
		}
		return nil
	})
	if err != nil {
		return err
	}
	return j.replaceSegment(s, p)
}
