package recall

import (
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/retime"
	"github.com/larchpoint/plimsoll/internal/agent/journal/retryid"
	"github.com/larchpoint/plimsoll/internal/agent/journal/wal"
	"github.com/larchpoint/plimsoll/internal/format/runs"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// correctForeignTimes is for the events that this process saved before the recall. An earlier one may have saved
// its events before that clock was read, with true times that the clock then showed again.
func (r *Reading) correctForeignTimes() error {
	rc := r.rc
	if len(rc.recalled.Clocks) == 0 {
		return nil
	}
	after := max(r.base, rc.Journal.Present().Reached, rc.state().Carried)
	if started := rc.recalled.started; started.Epoch == rc.state().Epoch {
		after = max(after, started.Seq)
	}
	for _, s := range slices.Clone(rc.History.From(after)) {
		to, unsent := map[event.Seq]event.Time{}, runs.Between(after, runs.End).Without(r.landed.Own)
		ownTimes := func(r wal.Record) bool { return r.Is(wal.FlagOwnTimes) }
		err := rc.History.Replay(rc.History.At(max(after, s.Start().Seq)), rc.History.At(s.End().Seq), ownTimes, func(first place, saved *wal.Record, c *event.Columns) error {
			for i, e := range c.All() {
				seq, t := first.Seq+event.Seq(i), e.FirstTime()
				shift := rc.Clocks.ForeignShift(t, retime.Billed(e) < t, r.began)
				corrected := retime.Billed(e) > t || shift < 0 && retime.Billed(e) <= t+shift
				readLater := !saved.Blind() && saved.SavedAt.Add(rc.MaxSkew) < t+shift
				if shift == 0 || corrected || readLater || e.ID == "" || !unsent.Has(seq) {
					continue
				}
				if own, known, err := rc.Guard.IDs.FindOwn(retryid.Key(e.ID)); err != nil {
					return rc.Guard.ReadFailed(err, r.boot)
				} else if known && own.Asked != 0 {
					to[seq] = t + shift
				}
			}
			return nil
		})
		if err == nil && len(to) > 0 {
			err = rc.Journal.Redate(s, to, false, clock.Now{Boot: r.boot})
		}
		if err != nil {
			return err
		}
	}
	return nil
}
