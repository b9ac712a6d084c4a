package journal

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"hash/crc32"
	"io"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

// holdTag follows the time in a token, and names the clock that gave it.
type holdTag [3]byte

// soundTag names a checked clock.
var soundTag holdTag

// tagOf takes nil for a checked clock. The name alone would not do: a spell that a full disk kept
// from being saved leaves its name to another.
func tagOf(s *spell) holdTag {
	if s == nil {
		return soundTag
	}
	sum := crc32.ChecksumIEEE(le.AppendUint64(le.AppendUint64(nil, uint64(s.From)), uint64(s.Offset)))
	return holdTag(le.AppendUint32(nil, sum%(1<<24-1)+1))
}

// tokenTag takes a token that tokenTime accepts.
func tokenTag(token string) holdTag {
	raw, _ := hex.DecodeString(token)
	return holdTag(raw[8:])
}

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
	if len(j.holds.live) >= MaxHolds && j.Holds(now) >= MaxHolds {
		return Hold{}, cell.Errorf(cell.Unavailable, "there are already %d holds: use or release some", MaxHolds)
	}
	if tenant != "" {
		if _, err := j.Grant(call, tenant, now); err != nil {
			return Hold{}, err
		}
	}
	ttl = cmp.Or(ttl, DefaultHoldTTL)
	j.NoteAlive(now)
	at := j.read(now)
	tag := tagOf(j.spells.named(j.spells.of(at, now, j.floor)))
	if err := j.spells.secure(); disk.IsFull(err) {
		return Hold{}, errFull(err)
	} else if err != nil {
		return Hold{}, cell.Errorf(cell.Unavailable, "the unchecked clock cannot be recorded: %v", err)
	}
	h := &hold{time: max(at.time, j.granting.floorOf(tenant, j.floor)), tenant: tenant, offset: clock.OffsetOf(at.time, at.boot), end: at.time.Add(ttl), expiry: now.Boot + ttl}
	token, err := j.holds.take(h, at.time, io.MultiReader(bytes.NewReader(tag[:]), j.opt.Rand))
	if err != nil {
		return Hold{}, err
	}
	return Hold{token, h.time, h.end}, nil
}

// shiftHolds makes the floor wait for the holds that were taken by a clock that was ahead. None is
// raised, as a restart lets the floor begin at the time in its slot.
func (j *Journal) shiftHolds(present event.Time) {
	for token, h := range j.holds.live {
		if p := j.spells.ofHold(token, present); p != nil && !h.shifted {
			read, _ := tokenTime(token) // the journal made it
			h.end, h.shifted = h.end+event.Time(*p.Shift), true
			h.time = min(h.time, max(read+event.Time(*p.Shift), j.floor))
		}
	}
}

// HoldSynced reports whether a hold may be given to its caller: it is durable, or has already lapsed.
func (j *Journal) HoldSynced(token string) (bool, error) {
	if cause := j.holds.refused[token]; cause != nil {
		delete(j.holds.refused, token)
		if j.failed != nil {
			return false, j.failed
		}
		return false, holdRefusal(cause)
	}
	if h := j.holds.live[token]; h != nil && !h.synced {
		return false, j.failed
	}
	err := j.Refusal()
	if err != nil {
		j.Release(token)
	}
	return err == nil, err
}

// Release ends a hold.
func (j *Journal) Release(token string) { j.holds.release(token) }

// HoldsUnsynced reports whether NextHoldSync has work.
func (j *Journal) HoldsUnsynced() bool { return j.holds.unsynced() }

// NextHoldSync returns the job that syncs the holds which have been taken or have ended, or nil if
// there are none or one is under way.
func (j *Journal) NextHoldSync() *Job { return j.holds.nextSync() }

// Holds is the number of live holds.
func (j *Journal) Holds(now clock.Now) int {
	j.holds.lapse(j.read(now), now)
	return len(j.holds.live)
}

// ListHolds returns the live holds, the oldest first.
func (j *Journal) ListHolds(now clock.Now) []Hold {
	j.holds.lapse(j.read(now), now)
	return j.holds.list()
}

// HeldAt returns the time of the oldest live hold, or MaxTime, and whether it keeps the floor down.
func (j *Journal) HeldAt(now clock.Now) (event.Time, bool) {
	j.holds.lapse(j.read(now), now)
	oldest := j.holds.oldestLive()
	return oldest, oldest < j.Time(now).Add(-j.opt.Grace)
}
