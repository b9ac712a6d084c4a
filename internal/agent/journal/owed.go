package journal

import (
	"maps"
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/wal"
	"github.com/larchpoint/plimsoll/internal/format/runs"
)

// KeepOwed takes the store's word on which events of earlier epochs it waits for.
func (j *Journal) KeepOwed(events map[event.Epoch]runs.Ranges) { j.log.KeepOwed(events) }

// KeepLacked takes the events that a welcome does not show to be in the cell. A recovered cell can lack events that the
// journal has seen land, so this must come before any write for which their segments could make way.
func (j *Journal) KeepLacked(events map[event.Epoch]runs.Ranges) { j.lacked = events }

// wanted is the events that must stay on the disk, even if the journal has seen them land.
func (j *Journal) wanted() wal.ByEpoch {
	wanted := wal.ByEpoch{}
	maps.Copy(wanted, j.lacked)
	// An earlier process reached a recovered cell, and stopped before it could ship there.
	if met := j.state.Enrolment.Met.Life; j.lacked == nil && met != 0 && j.verified.Life != 0 && j.verified.Life != met {
		for _, s := range j.log.Segments() {
			wanted[s.Epoch()] = runs.Between(0, runs.End)
		}
	}
	if next := j.state.Next; next != nil {
		wanted[j.state.Epoch] = wanted[j.state.Epoch].With(next.Carry)
		wanted[next.Earlier.Epoch] = wanted[next.Earlier.Epoch].With(next.Earlier.Carry)
	}
	return wanted
}

// KeepLeftOut records which events of each earlier epoch the cell will never take. They stay on the disk, however old they are,
// unless only they can make room for an append. No commit job may be under way.
func (j *Journal) KeepLeftOut(events map[event.Epoch]runs.Ranges) error {
	state, changed := j.state, false
	state.Past = slices.Clone(state.Past)
	for i := range state.Past {
		p := &state.Past[i]
		changed = changed || !slices.Equal(p.LeftOut, events[p.Epoch])
		p.LeftOut = events[p.Epoch]
	}
	if !changed {
		return nil
	}
	return j.setState(state)
}

// wantedOrLeftOut is wanted, with the events of KeepLeftOut.
func (j *Journal) wantedOrLeftOut() wal.ByEpoch {
	wanted := j.wanted()
	for _, p := range j.state.Past {
		if len(p.LeftOut) > 0 {
			wanted[p.Epoch] = wanted[p.Epoch].With(p.LeftOut)
		}
	}
	return wanted
}

// Excuse takes the events of the present epoch that the cell does not wait for from this journal.
func (j *Journal) Excuse(events runs.Ranges) { j.excused = events }

// awaited is the events that a rewrite must not give up, however long the device refuses them.
func (j *Journal) awaited() runs.Ranges {
	return runs.Between(j.verified.Seq, runs.End).With(j.lacked[j.state.Epoch]).Without(j.excused)
}

// FirstRefused is the first of some events that the device refuses to give, or zero. Unlike other damage, that can pass.
func (j *Journal) FirstRefused(events runs.Ranges) (event.Seq, error) {
	return j.log.FirstRefused(events.Without(j.state.Enrolment.Disputed))
}

// CanReadAny reports whether any of some events can be read, or trying gives an error. It reads no others.
func (j *Journal) CanReadAny(events runs.Ranges) bool {
	return j.log.CanReadAny(events.Without(j.state.Enrolment.Disputed))
}
