package journal

import (
	"cmp"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

// The holds file is an array of slots. One that is in use has a frame of a token (16), the
// hold's end in the journal's time (8) and, if the floor lifted the hold above the time in its token,
// the time that it holds (8). Ending a hold overwrites its slot with zeros, which needs no room on the disk.
//
// A hold is synced before its caller gets it, and the floor waits until its end is synced too. So no
// bound has passed a hold that a start finds, and the floor can begin there. A slot that cannot be
// read is a hold that has ended: its event may be moved, and no promise is broken.
const (
	holdsFile     = "holds"
	holdSlotBytes = 64
	tokenBytes    = 16 // what the clock read, and eight random bytes
)

type hold struct {
	time     event.Time
	end      event.Time
	expiry   time.Duration // on the boot-time clock
	tenant   string        // whose grant it keeps, if it named one; not in the file
	slot     int
	restored bool // so expiry rests on a reading of the clock that may have been wrong
	synced   bool
}

// holdTable is the holds, and their file.
type holdTable struct {
	live    map[string]*hold
	ending  []*hold // whose end has not been synced
	file    *disk.Pinned
	named   bool             // the file's name is durable
	slots   int              // in the file
	free    []int            // of those
	taken   []string         // the tokens that wait for a sync
	refused map[string]error // those whose sync failed, until their callers have asked
	syncing bool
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
	if tenant != "" && j.opt.Grants {
		if _, err := j.Grant(call, tenant, now); err != nil {
			return Hold{}, err
		}
	}
	ttl = cmp.Or(ttl, DefaultHoldTTL)
	at := j.read(now)
	j.spellOf(at, now)
	h := &hold{time: max(at.time, j.floorOf(tenant)), tenant: tenant, end: at.time.Add(ttl), expiry: now.Boot + ttl}
	var raw [tokenBytes]byte
	le.PutUint64(raw[:], uint64(at.time))
	if _, err := io.ReadFull(j.opt.Rand, raw[8:]); err != nil {
		return Hold{}, err
	}
	if err := j.writeHold(h, raw[:]); err != nil {
		return Hold{}, holdRefusal(err)
	}
	token := hex.EncodeToString(raw[:])
	j.holds.live[token] = h
	j.holds.taken = append(j.holds.taken, token)
	return Hold{token, h.time, h.end}, nil
}

func holdRefusal(cause error) error {
	if disk.IsFull(cause) {
		return errFull(cause)
	}
	return cell.Errorf(cell.Unavailable, "the hold cannot be saved: %v", cause)
}

// writeHold gives a hold its slot, unsynced.
func (j *Journal) writeHold(h *hold, token []byte) error {
	t := &j.holds
	if t.file == nil {
		path := filepath.Join(j.dir, holdsFile)
		f, err := j.fs.Create(path)
		if err != nil {
			return err
		}
		t.file = disk.Pin(j.fs, path, f)
	}
	if len(t.free) == 0 {
		if _, err := t.file.WriteAt(make([]byte, pageBytes), int64(t.slots)*holdSlotBytes); err != nil {
			return err
		}
		for i := range pageBytes / holdSlotBytes {
			t.free = append(t.free, t.slots+i)
		}
		t.slots += len(t.free)
	}
	h.slot, t.free = t.free[0], t.free[1:]
	content := le.AppendUint64(slices.Clone(token), uint64(h.end))
	if h.time != event.Time(le.Uint64(token)) {
		content = le.AppendUint64(content, uint64(h.time))
	}
	err := writeSlot(t.file, h.slot, frame(content))
	if err != nil {
		t.ending = append(t.ending, h) // the slot may hold it all the same
	}
	return err
}

func writeSlot(f disk.File, slot int, content []byte) error {
	var data [holdSlotBytes]byte
	copy(data[:], content)
	_, err := f.WriteAt(data[:], int64(slot)*holdSlotBytes)
	return err
}

// HoldSynced reports whether a hold may be given to its caller: it is durable, or has already lapsed.
func (j *Journal) HoldSynced(token string) (bool, error) {
	if cause := j.holds.refused[token]; cause != nil {
		delete(j.holds.refused, token)
		return false, cmp.Or(j.failed, holdRefusal(cause))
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
func (j *Journal) Release(token string) {
	t := &j.holds
	h := t.live[token]
	if h == nil {
		return
	}
	delete(t.live, token)
	t.ending = append(t.ending, h)
	if j.failed == nil {
		_ = writeSlot(t.file, h.slot, nil) // so that a kill does not bring it back; NextHoldSync writes it again
	}
}

// endHolds ends the holds whose time is before t.
func (j *Journal) endHolds(t event.Time) {
	j.releaseIf(func(h *hold) bool { return h.time < t })
}

func (j *Journal) releaseIf(ends func(*hold) bool) {
	var tokens []string
	for token, h := range j.holds.live {
		if ends(h) {
			tokens = append(tokens, token)
		}
	}
	slices.Sort(tokens) // so that a simulation repeats
	for _, token := range tokens {
		j.Release(token)
	}
}

// HoldsUnsynced reports whether NextHoldSync has work.
func (j *Journal) HoldsUnsynced() bool {
	return j.failed == nil && len(j.holds.taken)+len(j.holds.ending) > 0
}

// NextHoldSync returns the job that syncs the holds which have been taken or have ended, or nil if
// there are none or one is under way.
func (j *Journal) NextHoldSync() *Job {
	t := &j.holds
	if t.syncing || !j.HoldsUnsynced() {
		return nil
	}
	taken, ending, file, named := t.taken, slices.Clone(t.ending), t.file, t.named
	t.taken, t.syncing = nil, true
	return &Job{
		run: func() error {
			for _, h := range ending {
				if err := writeSlot(file, h.slot, nil); err != nil {
					return err
				}
			}
			if err := file.Sync(); err != nil || named {
				return err
			}
			return j.fs.SyncDir(j.dir)
		},
		finish: func(err error) error {
			t.syncing = false
			if err != nil {
				j.failHolds(taken, err)
				return err
			}
			t.named = true
			for _, token := range taken {
				if h := t.live[token]; h != nil {
					h.synced = true
				}
			}
			for _, h := range ending {
				t.free = append(t.free, h.slot)
			}
			t.ending = slices.Delete(t.ending, 0, len(ending))
			return nil
		},
	}
}

func (j *Journal) failHolds(taken []string, cause error) {
	if !disk.IsFull(cause) && !disk.NoDescriptor(cause) {
		j.stop(cause)
	}
	for _, token := range taken {
		j.Release(token)
		j.holds.refused[token] = cause
	}
}

// loadHolds takes up the holds that a restart has interrupted.
func (j *Journal) loadHolds(now clock.Now) error {
	t, path := &j.holds, filepath.Join(j.dir, holdsFile)
	data, _, err := salvageFile(j.fs, path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	f, err := j.fs.Open(path)
	if err != nil {
		return err
	}
	t.file = disk.Pin(j.fs, path, f)
	for ; (t.slots+1)*holdSlotBytes <= len(data); t.slots++ {
		content, err := unframe(data[t.slots*holdSlotBytes:][:holdSlotBytes])
		if errors.Is(err, errVersion) {
			return fmt.Errorf("%s: %w", path, err)
		}
		if err != nil || len(content) < tokenBytes+8 {
			t.free = append(t.free, t.slots)
			continue
		}
		h := &hold{time: event.Time(le.Uint64(content)), end: event.Time(le.Uint64(content[tokenBytes:])), slot: t.slots, restored: true, synced: true}
		if lifted := content[tokenBytes+8:]; len(lifted) == 8 {
			h.time = event.Time(le.Uint64(lifted))
		}
		h.expiry = now.Boot + min(h.end.Sub(j.Time(now)), MaxHoldTTL)
		t.live[hex.EncodeToString(content[:tokenBytes])] = h
	}
	if j.state.Seal != nil {
		j.endHolds(event.MaxTime)
	}
	j.endHolds(j.state.EnrolFloor)
	// A crash of the process leaves ends that can be read and are not yet durable.
	t.named = true
	return errors.Join(disk.Rewrite(&salvager{File: t.file}, 0, int64(len(data))), t.file.Sync())
}

// tokenTime is what the clock read when a hold was taken. The token has it, so it outlives the hold.
func tokenTime(token string) (event.Time, bool) {
	raw, err := hex.DecodeString(token)
	if err != nil || len(raw) != tokenBytes {
		return event.Unset, false
	}
	t := event.Time(le.Uint64(raw))
	return t, t.Valid()
}

// lapse ends the holds whose ttl has passed.
func (j *Journal) lapse(now clock.Now) {
	at := j.read(now)
	j.releaseIf(func(h *hold) bool { return now.Boot >= h.expiry || h.restored && !at.blind && at.time >= h.end })
}

// Holds is the number of live holds.
func (j *Journal) Holds(now clock.Now) int {
	j.lapse(now)
	return len(j.holds.live)
}

// ListHolds returns the live holds, the oldest first.
func (j *Journal) ListHolds(now clock.Now) []Hold {
	list := make([]Hold, 0, j.Holds(now))
	for token, h := range j.holds.live {
		if h.synced {
			list = append(list, Hold{token, h.time, h.end})
		}
	}
	slices.SortFunc(list, func(a, b Hold) int { return cmp.Or(cmp.Compare(a.Time, b.Time), cmp.Compare(a.Token, b.Token)) })
	return list
}

// HeldAt returns the time of the oldest live hold, or MaxTime, and whether it keeps the floor down.
func (j *Journal) HeldAt(now clock.Now) (event.Time, bool) {
	j.lapse(now)
	oldest := j.holds.oldestLive()
	return oldest, oldest < j.Time(now).Add(-j.opt.Grace)
}

func (t *holdTable) oldestLive() event.Time {
	oldest := event.MaxTime
	for _, h := range t.live {
		oldest = min(oldest, h.time)
	}
	return oldest
}

// oldestHold is the lowest time of the holds that a restart might find.
func (j *Journal) oldestHold(now clock.Now) event.Time {
	j.lapse(now)
	oldest := j.holds.oldestLive()
	for _, h := range j.holds.ending {
		oldest = min(oldest, h.time)
	}
	return oldest
}
