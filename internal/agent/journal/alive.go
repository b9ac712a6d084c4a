package journal

import (
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/placing"
	"github.com/larchpoint/plimsoll/internal/agent/journal/running"
	"github.com/larchpoint/plimsoll/internal/agent/journal/stamp"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

// moment is a time that may still have to be shifted with a spell.
type moment = running.Moment

// LastAlive is the last time at which the journal's previous process is known to have run, or Unset.
func (j *Journal) LastAlive() event.Time { return j.sandboxes.LastAlive.Time }

// NoteAlive records for the next mark that the machine is up. A process that only adopts or seals
// the journal says nothing about its host.
func (j *Journal) NoteAlive(now clock.Now) {
	j.noteVitals(now)
	j.noteWall(now)
}

func (j *Journal) noteVitals(now clock.Now) {
	if j.opt.Host == "" {
		return
	}
	at := j.ReadClocks(now)
	j.placer.Look(at, placing.Progress{
		Assigned: place{Epoch: j.state.Epoch, Seq: j.assigned}, Marked: place{Epoch: j.mark.Epoch, Seq: j.mark.Saved.Seq},
		Past: j.state.Past, Stopped: j.failed != nil,
	})
	j.sandboxes.NoteAlive(at, now)
}

// noteWall records what the wall clock shows. An adopter's looks are kept aside.
func (j *Journal) noteWall(now clock.Now) {
	if j.opt.Host == "" {
		if j.state.Epoch != 0 && j.failed == nil && j.lock != nil {
			j.clocks.LookAside(now, j.mark.Number+1)
		}
		return
	}
	j.clocks.NoteWall(now, stamp.Standing{Floor: j.floor, Enrolled: j.state.Epoch != 0, Stopped: j.failed != nil, Closed: j.lock == nil})
}

// resumeUnenrolled takes up what the wall clock has shown, which is all that a journal with no epoch can have recorded.
func (j *Journal) resumeUnenrolled(now clock.Now) error {
	if err := j.clocks.LoadUnenrolled(j.mark.Vitals); err != nil {
		return err
	}
	j.noteWall(now)
	return j.markReboot(now)
}

// markReboot syncs a reboot before any event follows it, or the next start would put it after those.
func (j *Journal) markReboot(now clock.Now) error {
	j.noteVitals(now)
	m := j.newMark()
	err := writeMark(j.marks, m)
	if err == nil {
		j.mark = m
	} else if !disk.IsFull(err) {
		return err
	}
	return nil
}
