package recall

import (
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/dedupe"
	"github.com/larchpoint/plimsoll/internal/agent/journal/retryid"
	"github.com/larchpoint/plimsoll/internal/agent/journal/wal"
	"github.com/larchpoint/plimsoll/internal/format/runs"
)

// A restore can put an old state beside the events of a later run that has left no file, and whose records do
// not name it, as with release 0.2. They then seem to be the last known run's, whose names have never landed. But the cell has them
// in the same epoch at the same seqs, so a recall compares those. Ids show most repeats. This finds the rest.
// If either copy has gone on under a new epoch, or the backup has shipped first, the store says where to look.

// Alias says that some events of the present epoch may have landed in an epoch, under other names.
type Alias struct {
	runs.Stretch
	Epoch event.Epoch
}

// doubts is the events of the present epoch that may have landed where they are, under other names.
func (rc *Recaller) doubts(landed *HostLandings) runs.Ranges {
	inherited := rc.recalled.inherited
	if inherited.Epoch != rc.state().Epoch {
		return nil
	}
	return runs.Between(0, min(inherited.Seq, landed.Epochs[inherited.Epoch])).Without(landed.Own).Without(rc.state().Enrolment.Disputed)
}

// misnamed compares the events in doubt, in order.
type misnamed struct {
	ids    *retryid.Store
	epoch  event.Epoch
	doubts runs.Ranges
	// The epoch's checksum is the journal's own, so all of them are alike. That needs no log.
	sumAgrees bool
	aliases   []Alias
	expired   runs.Ranges // the events for which the log no longer has a place where they may have landed
	passed    map[twinsIn]twinSearch
}

// twinsIn is the landed events of an epoch that are alike, by the first key of all such.
type twinsIn struct {
	key   uint64
	epoch event.Epoch
}

// twinSearch says how many keys came before the last seq that was looked for.
type twinSearch struct {
	seq    event.Seq
	passed uint64
}

func (r *Reading) newMisnamed() (*misnamed, error) {
	rc := r.rc
	m := &misnamed{ids: rc.Guard.IDs, epoch: rc.state().Epoch, doubts: r.doubts, aliases: r.landed.Aliases}
	m.expired = r.doubts.Without(r.taken[m.epoch]).Without(runs.Between(0, rc.state().Carried)).With(r.expiredAliases())
	end := r.landed.Epochs[m.epoch]
	if len(m.doubts) == 0 || end > rc.History.Saved().Seq {
		return m, nil
	}
	probe, err := rc.History.Probe(end)
	m.sumAgrees = probe.Known && probe.Sum == r.landed.Sums[m.epoch]
	return m, err
}

// expiredAliases returns the events that may have landed at other seqs, if this reading wanted those seqs and did not get them.
func (r *Reading) expiredAliases() (expired runs.Ranges) {
	for _, a := range r.landed.Aliases {
		places := runs.Between(a.OtherAfter, a.OtherAfter+a.Through-a.After)
		for _, gone := range places.Within(r.wanted[a.Epoch]).Without(r.taken[a.Epoch]) {
			expired = expired.With(runs.Between(a.After+gone.After-a.OtherAfter, a.After+gone.Through-a.OtherAfter))
		}
	}
	return expired
}

// landedOf returns those of a record's events that the checksum shows to have landed. It leaves local ids out.
func (m *misnamed) landedOf(r *wal.Record) runs.Ranges {
	if !m.sumAgrees || r.LocalIDs() && r.Is(wal.FlagIDs) {
		return nil
	}
	return runs.Between(r.First-1, r.Last()).Within(m.doubts)
}

// unvouched returns those of a record's events that may have landed under other names, though nothing can show it any more.
func (m *misnamed) unvouched(r *wal.Record) runs.Ranges {
	if r.Named() {
		return nil
	}
	return runs.Between(r.First-1, r.Last()).Within(m.expired)
}

// oweUnvouched gives those events up. Sending them could bill them twice, and leaving them out could lose them in silence.
// So an epoch stalls until an operator declares their loss.
func (r *Reading) oweUnvouched() error {
	for _, some := range r.unvouched.Without(r.landed.Own).Without(r.ranges()) {
		if err := r.rc.Journal.Dispute(some); err != nil {
			return err
		}
	}
	return nil
}

// landed reports whether an event with no id is in doubt, and one just like it has been recalled from its place.
func (m *misnamed) landed(seq event.Seq, e *event.Event, w *dedupe.Scratch) (found bool, err error) {
	if m.doubts.Has(seq) {
		found, err = m.landedAt(place{Epoch: m.epoch, Seq: seq}, e, w)
	}
	for _, a := range m.aliases {
		if !found && err == nil && a.After < seq && seq <= a.Through {
			found, err = m.landedAt(place{Epoch: a.Epoch, Seq: a.OtherAfter + seq - a.After}, e, w)
		}
	}
	return found, err
}

func (m *misnamed) landedAt(at place, e *event.Event, w *dedupe.Scratch) (bool, error) {
	twins := twinsIn{w.TwinKey(e, e.FirstTime()), at.Epoch}
	last := m.passed[twins]
	if last.seq > at.Seq {
		last = twinSearch{}
	}
	for n := last.passed; ; n++ {
		other, known, err := m.ids.FindRecalled(twins.key + n)
		if err == nil && known && (other.Epoch != at.Epoch || other.Seq < at.Seq) {
			continue
		}
		if n > 0 {
			if m.passed == nil || len(m.passed) >= dedupe.MaxTwinClaims {
				m.passed = map[twinsIn]twinSearch{}
			}
			m.passed[twins] = twinSearch{at.Seq, n}
		}
		return known && other.Seq == at.Seq && other.Content == w.ContentHash(e), err
	}
}
