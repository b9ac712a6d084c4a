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
	"github.com/larchpoint/plimsoll/internal/agent/journal/badsector"
	"github.com/larchpoint/plimsoll/internal/agent/journal/frames"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

// The holds file is an array of slots. One that is in use has a frame of a token (16), the
// hold's end in the journal's time (8) and, if the floor lifted the hold above the time in its token,
// the time that it holds (8). At byte 44 is a frame of its clock's offset (8), which release 0.2 left out.
// Ending a hold overwrites its slot with zeros, which needs no room on the disk.
//
// A hold is synced before its caller gets it, and the floor waits until its end is synced too. So no
// bound has passed a hold that a start finds, and the floor can begin there. A slot that cannot be
// read is a hold that has ended: its event may be moved, and no promise is broken.
const (
	holdsFile     = "holds"
	holdSlotBytes = 64
	holdClockAt   = 44
	tokenBytes    = 16 // what the clock read, a holdTag, and five random bytes
)

type hold struct {
	time     event.Time
	end      event.Time
	expiry   time.Duration // on the boot-time clock
	tenant   string        // whose grant it keeps, if it named one; not in the file
	offset   clock.Offset  // of the clock that gave its time, or zero if that is not known
	slot     int
	restored bool // so expiry rests on a reading of the clock that may have been wrong
	shifted  bool // its times are true, though its token's is not
	synced   bool
}

// holdTable is the holds, and their file.
type holdTable struct {
	fs     disk.FS
	dir    string
	health health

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

func newHoldTable(files disk.FS, dir string, h health) holdTable {
	return holdTable{fs: files, dir: dir, health: h, live: map[string]*hold{}, refused: map[string]error{}}
}

// take gives a hold its token and its slot, unsynced. read is what the clock said.
func (t *holdTable) take(h *hold, read event.Time, random io.Reader) (token string, err error) {
	var raw [tokenBytes]byte
	le.PutUint64(raw[:], uint64(read))
	if _, err := io.ReadFull(random, raw[8:]); err != nil {
		return "", err
	}
	if err := t.write(h, raw[:]); err != nil {
		return "", holdRefusal(err)
	}
	token = hex.EncodeToString(raw[:])
	t.live[token] = h
	t.taken = append(t.taken, token)
	return token, nil
}

func holdRefusal(cause error) error {
	if disk.IsFull(cause) {
		return errFull(cause)
	}
	return cell.Errorf(cell.Unavailable, "the hold cannot be saved: %v", cause)
}

// write gives a hold its slot, unsynced.
func (t *holdTable) write(h *hold, token []byte) error {
	if t.file == nil {
		path := filepath.Join(t.dir, holdsFile)
		f, err := t.fs.Create(path)
		if err != nil {
			return err
		}
		t.file = disk.Pin(t.fs, path, f)
	}
	if len(t.free) == 0 {
		if _, err := t.file.WriteAt(make([]byte, badsector.PageBytes), int64(t.slots)*holdSlotBytes); err != nil {
			return err
		}
		for i := range badsector.PageBytes / holdSlotBytes {
			t.free = append(t.free, t.slots+i)
		}
		t.slots += len(t.free)
	}
	h.slot, t.free = t.free[0], t.free[1:]
	content := le.AppendUint64(slices.Clone(token), uint64(h.end))
	if h.time != event.Time(le.Uint64(token)) {
		content = le.AppendUint64(content, uint64(h.time))
	}
	slot := make([]byte, holdClockAt, holdSlotBytes)
	copy(slot, frames.Wrap(content))
	err := writeSlot(t.file, h.slot, append(slot, frames.Wrap(le.AppendUint64(nil, uint64(h.offset)))...))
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

// release ends a hold.
func (t *holdTable) release(token string) {
	h := t.live[token]
	if h == nil {
		return
	}
	delete(t.live, token)
	t.ending = append(t.ending, h)
	if t.health.Failed() == nil {
		_ = writeSlot(t.file, h.slot, nil) // so that a kill does not bring it back; nextSync writes it again
	}
}

// endBefore ends the holds whose time is before limit.
func (t *holdTable) endBefore(limit event.Time) {
	t.releaseIf(func(h *hold) bool { return h.time < limit })
}

func (t *holdTable) releaseIf(ends func(*hold) bool) {
	var tokens []string
	for token, h := range t.live {
		if ends(h) {
			tokens = append(tokens, token)
		}
	}
	slices.Sort(tokens) // so that a simulation repeats
	for _, token := range tokens {
		t.release(token)
	}
}

// unsynced reports whether nextSync has work.
func (t *holdTable) unsynced() bool {
	return t.health.Failed() == nil && len(t.taken)+len(t.ending) > 0
}

// nextSync returns the job that syncs the holds which have been taken or have ended, or nil if
// there are none or one is under way.
func (t *holdTable) nextSync() *Job {
	if t.syncing || !t.unsynced() {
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
			return t.fs.SyncDir(t.dir)
		},
		finish: func(err error) error {
			t.syncing = false
			if err != nil {
				t.fail(taken, err)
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

func (t *holdTable) fail(taken []string, cause error) {
	if !disk.IsFull(cause) && !disk.NoDescriptor(cause) {
		t.health.stop(cause)
	}
	for _, token := range taken {
		t.release(token)
		t.refused[token] = cause
	}
}

// load takes up the holds that a restart has interrupted, and ends those whose time is before least.
func (t *holdTable) load(at reading, now clock.Now, least event.Time) error {
	path := filepath.Join(t.dir, holdsFile)
	data, err := disk.ReadFile(t.fs, path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	f, err := t.fs.Open(path)
	if err != nil {
		return err
	}
	t.file = disk.Pin(t.fs, path, f)
	for ; (t.slots+1)*holdSlotBytes <= len(data); t.slots++ {
		slot := data[t.slots*holdSlotBytes:][:holdSlotBytes]
		content, err := frames.Unwrap(slot)
		if errors.Is(err, frames.ErrVersion) {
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
		if offset, _ := frames.Unwrap(slot[holdClockAt:]); len(offset) == 8 {
			h.offset = clock.Offset(le.Uint64(offset))
		}
		h.expiry = now.Boot + min(h.end.Sub(at.time), MaxHoldTTL)
		t.live[hex.EncodeToString(content[:tokenBytes])] = h
	}
	t.endBefore(least)
	// A crash of the process leaves ends that can be read and are not yet durable.
	t.named = true
	return disk.RewriteSynced(t.file, int64(len(data)))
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
func (t *holdTable) lapse(at reading, now clock.Now) {
	t.releaseIf(func(h *hold) bool { return now.Boot >= h.expiry || h.restored && !at.blind && at.time >= h.end })
}

func (t *holdTable) oldestLive() event.Time {
	oldest := event.MaxTime
	for _, h := range t.live {
		oldest = min(oldest, h.time)
	}
	return oldest
}

// oldest is the lowest time of the holds that a restart might find.
func (t *holdTable) oldest(at reading, now clock.Now) event.Time {
	t.lapse(at, now)
	oldest := t.oldestLive()
	for _, h := range t.ending {
		oldest = min(oldest, h.time)
	}
	return oldest
}

// list returns the live holds that are synced, the oldest first.
func (t *holdTable) list() []Hold {
	list := make([]Hold, 0, len(t.live))
	for token, h := range t.live {
		if h.synced {
			list = append(list, Hold{token, h.time, h.end})
		}
	}
	slices.SortFunc(list, func(a, b Hold) int { return cmp.Or(cmp.Compare(a.Time, b.Time), cmp.Compare(a.Token, b.Token)) })
	return list
}

// bytes is the size of the file.
func (t *holdTable) bytes() int64 { return int64(t.slots) * holdSlotBytes }
