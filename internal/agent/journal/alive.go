package journal

import (
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

// maxReboots limits those in the mark. The list of sandboxes is saved after each, so two are rare.
const maxReboots = 4

// vitals is the part of the mark that says when the journal's machine was last known to be up.
type vitals struct {
	BootID  string     `json:"boot_id"`
	Time    event.Time `json:"time"`
	Reboots []reboot   `json:"reboots,omitzero"` // that the file of sandboxes may not show, oldest first
}

// reboot is the place in the journal at which its machine went down.
type reboot struct {
	After     place      `json:"after"`
	LastAlive event.Time `json:"last_alive"`
}

// LastAlive is the last time at which the journal's previous process is known to have run, or Unset.
func (j *Journal) LastAlive() event.Time { return j.lastAlive }

// NoteAlive records for the next mark that the machine is up. A process that only adopts or seals
// the journal says nothing about its host.
func (j *Journal) NoteAlive(now clock.Now) {
	if j.opt.Host != "" {
		j.vitals.BootID, j.vitals.Time = j.opt.BootID, j.Time(now)
	}
}

// loadVitals reads what the previous process left, and reports whether the machine has rebooted since.
func (j *Journal) loadVitals() (rebooted bool) {
	j.vitals = j.mark.Vitals
	if j.vitals.Time == event.Unset { // the first release kept only the anchor
		j.vitals.BootID, j.vitals.Time = j.mark.Anchor.BootID, j.mark.Anchor.Time
	}
	j.lastAlive = j.vitals.Time
	if index := j.active().index; len(index) > 0 && !index[len(index)-1].blind() {
		j.lastAlive = max(j.lastAlive, index[len(index)-1].savedAt)
	}
	if j.opt.Host == "" || j.vitals.Time == event.Unset || j.vitals.BootID == j.opt.BootID {
		return false
	}
	all := append(slices.Clone(j.vitals.Reboots), reboot{j.placeAt(j.Saved().Seq), j.lastAlive})
	j.vitals.Reboots = all[max(len(all)-maxReboots, 0):]
	return true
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
