package journal

import (
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/retryid"
	"github.com/larchpoint/plimsoll/internal/format/runs"
)

// A restore can put an old state beside the events of a later run that has left no file, as those of release 0.2
// did not. They then seem to be the last known run's, whose names have never landed. But the cell has them
// in the same epoch at the same seqs, so a recall compares those. Ids show most repeats. This finds the rest.

// doubts is the events of the present epoch that may have landed where they are, under other names.
func (j *Journal) doubts(landed *HostLandings) runs.Ranges {
	inherited := j.recalled.inherited
	if inherited.Epoch != j.state.Epoch {
		return nil
	}
	return runs.Between(0, min(inherited.Seq, landed.Epochs[inherited.Epoch])).Without(landed.Own).Without(j.state.Enrolment.Disputed)
}

// misnamed compares the events in doubt, in order.
type misnamed struct {
	ids    *retryid.Store
	epoch  event.Epoch
	doubts runs.Ranges
	// The epoch's checksum is the journal's own, so all of them are alike. That needs no log.
	sumAgrees bool
	passed    map[uint64]uint64 // by the first key of landed events that are alike: how many came earlier
}

func (r *Recall) newMisnamed() (*misnamed, error) {
	j := r.j
	m := &misnamed{ids: j.ids, epoch: j.state.Epoch, doubts: r.doubts}
	end := r.landed.Epochs[m.epoch]
	if len(m.doubts) == 0 || end > j.Saved().Seq {
		return m, nil
	}
	probe, err := j.Probe(end)
	m.sumAgrees = probe.Known && probe.Sum == r.landed.Sums[m.epoch]
	return m, err
}

// landedOf returns those of a record's events that the checksum shows to have landed. It leaves local ids out.
func (m *misnamed) landedOf(r *record) runs.Ranges {
	if !m.sumAgrees || r.localIDs() && r.is(flagIDs) {
		return nil
	}
	return runs.Between(r.first-1, r.last()).Within(m.doubts)
}

// landed reports whether an event with no id is in doubt, and one just like it has been recalled from its place.
func (m *misnamed) landed(seq event.Seq, e *event.Event, w *scratch) (bool, error) {
	if !m.doubts.Has(seq) {
		return false, nil
	}
	twin := w.twinKey(e, e.FirstTime())
	for n := m.passed[twin]; ; n++ {
		other, known, err := m.ids.FindRecalled(twin + n)
		if err == nil && known && (other.Epoch != m.epoch || other.Seq < seq) {
			continue
		}
		if n > 0 {
			if m.passed == nil || len(m.passed) >= maxTwinClaims {
				m.passed = map[uint64]uint64{}
			}
			m.passed[twin] = n
		}
		return known && other.Seq == seq && other.Content == w.contentHash(e), err
	}
}
