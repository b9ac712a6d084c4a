package journal

import (
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/running"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

// maxReboots limits those in the mark. The list of sandboxes is saved after each, so two are rare.
const maxReboots = 4

// vitals is the part of the mark that says when the journal's machine was last known to be up.
type vitals struct {
	BootID  string        `json:"boot_id"`
	Time    event.Time    `json:"time"`
	Boot    time.Duration `json:"boot,omitzero"`    // the boot-time clock at Time
	Reboots []reboot      `json:"reboots,omitzero"` // that the file of sandboxes may not show, oldest first
}

// reboot is the place in the journal at which its machine went down.
type reboot struct {
	After     place  `json:"after"`
	LastAlive moment `json:"alive"`
}

// moment is a time that may still have to be shifted with a spell.
type moment = running.Moment

// LastAlive is the last time at which the journal's previous process is known to have run, or Unset.
func (j *Journal) LastAlive() event.Time { return j.lastAlive.Time }

// NoteAlive records for the next mark that the machine is up. A process that only adopts or seals
// the journal says nothing about its host.
func (j *Journal) NoteAlive(now clock.Now) {
	if j.opt.Host != "" {
		j.vitals.BootID, j.vitals.Time, j.vitals.Boot = j.opt.BootID, j.Time(now), now.Boot
	}
}

// loadVitals reads what the previous process left, and reports whether the machine has rebooted since.
func (j *Journal) loadVitals() (rebooted bool) {
	j.vitals = j.mark.Vitals
	if j.vitals.Time == event.Unset { // the first release kept only the anchor
		j.vitals.BootID, j.vitals.Time = j.mark.Anchor.BootID, j.mark.Anchor.Time
	}
	j.lastAlive = j.lastSignOfLife()
	if j.opt.Host == "" || j.vitals.Time == event.Unset || j.vitals.BootID == j.opt.BootID {
		return false
	}
	all := append(slices.Clone(j.vitals.Reboots), reboot{j.history.end(), j.lastAlive})
	j.vitals.Reboots = all[max(len(all)-maxReboots, 0):]
	return true
}

// lastSignOfLife is the later of the mark and the last record. If their boot ended in a spell, it is
// by that spell's clock, whatever the wall clock did after the spell's last event.
func (j *Journal) lastSignOfLife() moment {
	alive := moment{Time: j.vitals.Time}
	if s := j.spells.lastOf(j.vitals.BootID); s != nil {
		read := max(s.Offset.At(j.vitals.Boot), event.Time(s.Start))
		if !s.Done || read <= event.Time(s.End) {
			alive = moment{Time: read, Spell: s.From}
		}
	}
	if index := j.active().index; len(index) > 0 && index[len(index)-1].blindFrom == alive.Spell {
		if s := j.spells.named(alive.Spell); s == nil || s.Shift == nil { // or else the record may have been shifted
			alive.Time = max(alive.Time, index[len(index)-1].savedAt)
		}
	}
	return j.spells.resolve(alive)
}

// redateDeaths shifts every time at which the machine went down, if its spell's shift has been chosen.
func (j *Journal) redateDeaths() {
	j.lastAlive = j.spells.resolve(j.lastAlive)
	j.vitals.Reboots = slices.Clone(j.vitals.Reboots) // a mark that is being written shares them
	for i := range j.vitals.Reboots {
		r := &j.vitals.Reboots[i]
		r.LastAlive = j.spells.resolve(r.LastAlive)
	}
	j.sandboxes.Redate(j.spells.resolve)
}

// markReboot syncs a reboot before any event follows it, or the next start would put it after those.
func (j *Journal) markReboot(now clock.Now) error {
	j.NoteAlive(now)
	m := j.newMark()
	err := writeMark(j.marks, m)
	if err == nil {
		j.mark = m
	} else if !disk.IsFull(err) {
		return err
	}
	return nil
}
