package journal

import (
	"cmp"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/holds"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

// Hold takes a time, and keeps the floor at or below it for ttl. The caller may be given it once
// HoldSynced says so.
func (j *Journal) Hold(ttl time.Duration, now clock.Now) (Hold, error) {
	return j.HoldFor(nil, "", ttl, now)
}

// HoldFor is Hold for an event of the given tenant, if that is not empty. It needs the grant, and keeps it.
func (j *Journal) HoldFor(call *Call, tenant string, ttl time.Duration, now clock.Now) (Hold, error) {
	if ttl < 0 || ttl > MaxHoldTTL {
		return Hold{}, cell.Errorf(cell.Invalid, `"ttl" is %v, and must be above zero and at most %v`, ttl, MaxHoldTTL)
	}
	if err := j.Refusal(); err != nil {
		return Hold{}, err
	}
	if j.holds.Len() >= MaxHolds && j.Holds(now) >= MaxHolds {
		return Hold{}, cell.Errorf(cell.Unavailable, "there are already %d holds: use or release some", MaxHolds)
	}
	if tenant != "" {
		if _, err := j.Grant(call, tenant, now); err != nil {
			return Hold{}, err
		}
	}
	ttl = cmp.Or(ttl, DefaultHoldTTL)
	j.NoteAlive(now)
	at := j.ReadClocks(now)
	tag := j.clocks.HoldTag(at, now, j.floor)
	if err := j.clocks.Secure(); disk.IsFull(err) {
		return Hold{}, errFull(err)
	} else if err != nil {
		return Hold{}, cell.Errorf(cell.Unavailable, "the unchecked clock cannot be recorded: %v", err)
	}
	h := &holds.Hold{
		Time: max(at.Time, j.granting.floorOf(tenant, j.floor)), End: at.Time.Add(ttl), Expiry: now.Boot + ttl,
		Tenant: tenant, Offset: clock.OffsetOf(at.Time, at.Boot),
	}
	token, err := holds.NewToken(at.Time, tag, j.opt.Rand)
	if err != nil {
		return Hold{}, err
	}
	if err := j.holds.Take(token, h); err != nil {
		return Hold{}, holdRefusal(err)
	}
	return Hold{token, h.Time, h.End}, nil
}

func holdRefusal(cause error) error {
	if disk.IsFull(cause) {
		return errFull(cause)
	}
	return cell.Errorf(cell.Unavailable, "the hold cannot be saved: %v", cause)
}

// holdsNow reads the clocks for the table of holds.
func (j *Journal) holdsNow(now clock.Now) holds.Now {
	at := j.ReadClocks(now)
	return holds.Now{Time: at.Time, Boot: now.Boot, Blind: at.Blind}
}

// HoldSynced reports whether a hold may be given to its caller: it is durable, or has already lapsed.
func (j *Journal) HoldSynced(token string) (bool, error) {
	if cause := j.holds.TakeRefusal(token); cause != nil {
		if j.failed != nil {
			return false, j.failed
		}
		return false, holdRefusal(cause)
	}
	if h := j.holds.Get(token); h != nil && !h.Synced() {
		return false, j.failed
	}
	err := j.Refusal()
	if err != nil {
		j.Release(token)
	}
	return err == nil, err
}

// Release ends a hold.
func (j *Journal) Release(token string) { j.holds.Release(token) }

// HoldsUnsynced reports whether NextHoldSync has work.
func (j *Journal) HoldsUnsynced() bool { return j.holds.Unsynced() }

// NextHoldSync returns the job that syncs the holds which have been taken or have ended, or nil if
// there are none or one is under way.
func (j *Journal) NextHoldSync() *Job {
	sync := j.holds.BeginSync()
	if sync == nil {
		return nil
	}
	return &Job{run: sync.Run, finish: sync.Finish}
}

// Holds is the number of live holds.
func (j *Journal) Holds(now clock.Now) int {
	j.holds.Lapse(j.holdsNow(now))
	return j.holds.Len()
}

// ListHolds returns the live holds, the oldest first.
func (j *Journal) ListHolds(now clock.Now) []Hold {
	j.holds.Lapse(j.holdsNow(now))
	list := make([]Hold, 0, j.holds.Len())
	for token, h := range j.holds.All() {
		if h.Synced() {
			list = append(list, Hold{token, h.Time, h.End})
		}
	}
	slices.SortFunc(list, func(a, b Hold) int { return cmp.Or(cmp.Compare(a.Time, b.Time), cmp.Compare(a.Token, b.Token)) })
	return list
}

// HeldAt returns the time of the oldest live hold, or MaxTime, and whether it keeps the floor down.
func (j *Journal) HeldAt(now clock.Now) (event.Time, bool) {
	j.holds.Lapse(j.holdsNow(now))
	oldest := j.holds.OldestLive()
	return oldest, oldest < j.Time(now).Add(-j.opt.Grace)
}
