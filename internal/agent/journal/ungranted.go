package journal

import (
	"cmp"
	"errors"
	"strings"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/grants"
	"github.com/larchpoint/plimsoll/internal/agent/journal/retime"
	"github.com/larchpoint/plimsoll/internal/agent/journal/wal"
	"github.com/larchpoint/plimsoll/internal/format/block"
	"github.com/larchpoint/plimsoll/internal/format/runs"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// An event that was saved with no grant keeps its own time in the journal until one has been synced.
// If the grant starts later, the event is moved up to it on the disk, and only then shipped. So it
// lands at the same time however often it is sent. No record marks such an event: it is one that
// the table does not cover, as a grant is released only after its events have landed.

// ErrUnliftable means that an event has to be moved up to its grant, and can keep its true time only in a new epoch.
var ErrUnliftable = errors.New("an event has no room for the time that it first had, and must be carried to a new epoch")

// Liftable is the last event before one after seq that has met ErrUnliftable, or runs.End.
func (j *Journal) Liftable(seq event.Seq) event.Seq {
	if at := j.granting.unliftable; at.Epoch == j.state.Epoch && at.Seq > seq {
		return seq // a rewrite of its segment is all or nothing
	}
	return runs.End
}

// grantFloor is the earliest time at which the event at seq may ship, or Never. stored is the
// earliest that the store takes for its tenant.
func (j *Journal) grantFloor(seq event.Seq, tenant string, stored event.Time) event.Time {
	t := j.granting.table
	// An event that has landed in an earlier life of the cell needs nothing more to land again.
	if t == nil || seq <= max(t.Settled(), j.reached) || j.granting.billed.Has(seq) {
		return stored
	}
	return max(stored, t.From(tenant))
}

// needNoGrant is the events for which grantFloor is only the store's.
func (j *Journal) needNoGrant() runs.Ranges {
	if t := j.granting.table; t != nil {
		return runs.Between(0, max(t.Settled(), j.reached)).With(j.granting.billed)
	}
	return runs.Between(0, runs.End)
}

// NoteBilled takes the events that a recovered cell knows to have been billed. A copy of the journal may
// have landed them under a grant that this one never had.
func (j *Journal) NoteBilled(events runs.Ranges) { j.granting.billed = events }

// Shippable is Read for the epoch's owner, which has promised bound. The batch ends before the first
// event that has to wait for a grant, and so may be empty. Any that are needed are asked for.
// The batch may be Unencoded, since most are about to be numbered.
func (j *Journal) Shippable(after Position, through event.Seq, bound event.Time, now clock.Now) (Batch, error) {
	if j.stillUngranted(after.Seq+1, through, now) {
		return Batch{End: after}, nil
	}
	t := j.granting.table
	if max(t.AllFrom(), t.StoredFrom(grants.All)) <= bound {
		return j.readUnencoded(after.Seq, through)
	}
	b, err := j.Read(after.Seq, through)
	if err != nil {
		return b, err
	}
	w := wal.GetBuffer()
	defer w.Release()
	if err := block.DecodeBare(b.Block, &w.Decoded); err != nil {
		return Batch{}, err
	}
	c, last := &w.Decoded, b.End.Seq
	var early bool // the first that cannot ship has its grant
	for i, ref := range c.Refs {
		seq, tenant := after.Seq+event.Seq(i)+1, c.Shapes[ref].Tenant
		floor := j.grantFloor(seq, tenant, t.StoredFrom(tenant))
		if c.Times[i] >= floor {
			continue
		}
		t.Use(tenant, j.assigned, now.Boot)
		if seq <= last {
			last, early = seq-1, floor != grants.Never
		}
	}
	switch {
	case last == b.End.Seq:
		return b, nil
	case last > after.Seq:
		return j.Read(after.Seq, last)
	case !early:
		tenant := strings.Clone(c.Shapes[c.Refs[0]].Tenant)
		j.granting.awaited = awaitedGrant{place{Epoch: j.state.Epoch, Seq: after.Seq + 1}, tenant, through, now.Boot}
		return Batch{End: after}, nil
	}
	if moved, err := j.moveUpToGrants(after.Seq, through, now); !moved {
		return Batch{End: after}, err
	}
	return j.Shippable(after, through, bound, now)
}

// rereadUngranted is how often the events behind one that waits for a grant are read, so that their grants stay asked for.
const rereadUngranted = time.Second

// awaitedGrant is the event at which Shippable last found nothing to send.
type awaitedGrant struct {
	at      place
	tenant  string
	through event.Seq     // how far Shippable was asked to read
	readAt  time.Duration // a boot time
}

// stillUngranted reports, without reading it, that the event at seq has to go on waiting for its grant. Later events need
// no reading either if their appends asked for their grants.
func (j *Journal) stillUngranted(seq, through event.Seq, now clock.Now) bool {
	a := &j.granting.awaited
	if a.at != (place{Epoch: j.state.Epoch, Seq: seq}) || now.Boot-a.readAt >= rereadUngranted || through != a.through && !j.opt.Grants {
		return false
	}
	t := j.granting.table
	if j.grantFloor(seq, a.tenant, t.StoredFrom(a.tenant)) != grants.Never {
		return false
	}
	t.Use(a.tenant, j.assigned, now.Boot)
	return true
}

// moveUpToGrants rewrites the segment that holds the next event, and moves none beyond through. It does
// nothing until all of those have grants, so that once is enough.
func (j *Journal) moveUpToGrants(after, through event.Seq, now clock.Now) (moved bool, err error) {
	t, s := j.granting.table, j.log.From(after)[0]
	if s == j.log.Active() && j.committing {
		j.granting.closeActive = true
		return false, nil
	}
	if s == j.log.Active() {
		if err := j.rotate(); err != nil {
			return false, err
		}
	}
	records, err := j.log.RecordsToRewrite(s, j.awaited(), now.Boot)
	if err != nil {
		return false, err
	}
	p := j.log.NewPacker(s.Epoch(), s.Start())
	defer p.Release()
	granted, count := true, uint64(0)
	err = j.log.Walk(s, records, 0, func(r *wal.Record, c *event.Columns) error {
		if c == nil {
			p.Skip(r)
			return nil
		}
		for i, e := range c.All() {
			seq := r.First + event.Seq(i)
			switch floor := j.grantFloor(seq, e.Tenant, t.StoredFrom(e.Tenant)); {
			case seq <= after || seq > through || e.Time >= floor:
			case floor == grants.Never:
				granted = false
				t.Use(e.Tenant, j.assigned, now.Boot)
			case !retime.Liftable(e):
				j.granting.unliftable = place{Epoch: s.Epoch(), Seq: seq}
				return ErrUnliftable
			default:
				if !e.Moved() {
					count++
				}
				retime.Lift(e, floor)
				moved = true
			}
			p.AddEvent(r.Origin, e)
		}
		return nil
	})
	if err != nil || !granted || !moved {
		return false, err
	}
	if err := j.replaceSegment(s, p); err != nil {
		return false, err
	}
	j.counts.Moved += count
	return true, nil
}

// Ungranted returns the last event before one that a journal cannot ship under an epoch which it does
// not own, and so can ask nothing for. It looks at those after seq.
func (j *Journal) Ungranted(after event.Seq, stored grants.Stored) (last event.Seq, err error) {
	last = j.Saved().Seq
	if j.grantFloor(last, grants.All, stored.From(grants.All)) == event.Unset {
		return last, nil
	}
	all := runs.Between(after, runs.End)
	refused, storedErr := j.log.Ask(all, wal.Question{Latest: event.MaxTime, TimeOf: stored.From})
	ungranted, ownErr := j.log.Ask(all.Without(j.needNoGrant()), wal.Question{Latest: event.MaxTime, TimeOf: j.granting.table.From})
	return min(last, refused.With(ungranted).Before(after)), cmp.Or(storedErr, ownErr)
}
