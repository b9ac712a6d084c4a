package journal

import (
	"slices"

	"github.com/larchpoint/plimsoll/internal/agent/journal/wal"
	"github.com/larchpoint/plimsoll/internal/format/runs"
)

// TakeNames gives some events the names under which they have landed in the present epoch, up to a position,
// and reports whether it did. The journal can then speak for the epoch, which a backup that misnamed them cannot.
// The checksum must show that they are the same, and no record may name its run. No commit job may be under way.
func (j *Journal) TakeNames(landedAs runs.Table, landed Position) (bool, error) {
	e, after := &j.state.Enrolment, landedAs[0].After
	events := runs.Between(after, landed.Seq)
	known := e.Runs.Find(landedAs.Names(events))
	if j.state.Next != nil || j.state.Seal != nil || after < j.state.Carried || len(known.With(events.Within(e.Disputed))) > 0 {
		return false, nil
	}
	if probe, err := j.Probe(landed.Seq); err != nil || !probe.Known || probe.Sum != landed.Sum {
		return false, err
	}
	for _, s := range j.log.From(after) {
		records, err := j.log.Records(s, after)
		if err != nil || slices.ContainsFunc(records, func(r wal.Record) bool { return r.First <= landed.Seq && (r.Run.ID != 0 || r.IsHole()) }) {
			return false, err
		}
	}
	var renamings []runs.Renaming
	for i, span := range landedAs {
		renamings = append(renamings, e.Runs.Renamings(runs.Range{After: span.After, Through: min(landedAs.Seqs(i).Through, landed.Seq)}, span.Run, span.Skip)...)
	}
	return true, j.rename(j.state, renamings)
}
