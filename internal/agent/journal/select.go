package journal

import (
	"cmp"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/wal"
	"github.com/larchpoint/plimsoll/internal/format/runs"
)

// Earlier lists the readable events after seq whose time is before t. Like the other such lists, it can take steps.
func (j *Journal) Earlier(seq event.Seq, t event.Time) (runs.Ranges, error) {
	return j.askAfter(seq, wal.EarlierThan(t))
}

func (j *Journal) askAfter(seq event.Seq, q wal.Question) (runs.Ranges, error) {
	settled, err := j.settledAfter(seq)
	if err != nil {
		return nil, err
	}
	return j.log.Ask(settled, q)
}

// ShippedBefore lists the readable events after seq that would land before their tenant's time, even
// once they are moved up to their grants. No tenant's time is after latest.
func (j *Journal) ShippedBefore(seq event.Seq, latest event.Time, timeOf func(tenant string) event.Time) (runs.Ranges, error) {
	early, err := j.askAfter(seq, wal.Question{Latest: latest, TimeOf: timeOf})
	if err != nil {
		return nil, err
	}
	lifted, err := j.OfTenants(seq, early.Without(j.needNoGrant()), func(tenant string) bool { return j.granting.table.From(tenant) >= timeOf(tenant) })
	return early.Without(lifted), err
}

// Unsure lists the events after seq that are at or after t here, and that another copy of the journal
// may have shifted to before t, as nothing had checked the clock that stamped them.
func (j *Journal) Unsure(seq event.Seq, t event.Time) (runs.Ranges, error) {
	var blind runs.Ranges
	for _, s := range j.log.From(seq) {
		records, err := j.log.Records(s, seq)
		if err != nil {
			return nil, err
		}
		for _, r := range records {
			if r.Blind() && r.BlindFrom < t {
				blind.Add(max(r.First-1, seq), r.Last())
			}
		}
	}
	readable, readErr := j.log.Ask(blind, wal.EarlierThan(event.MaxTime))
	early, earlyErr := j.Earlier(seq, t)
	return readable.Without(early), cmp.Or(readErr, earlyErr)
}
