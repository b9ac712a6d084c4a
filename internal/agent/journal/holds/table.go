// Package holds keeps a journal's live holds, and their file. A hold keeps the floor at or below a time until the
// event that it was taken for is saved, or until it lapses.
//
// A Table holds no goroutine, clock or lock. Its methods must not overlap, except for Sync.Run.
//
// # Invariants
//
//  1. A hold is synced before its caller is given the token.
//  2. Oldest counts a hold that has ended until its end is synced too. So no bound has passed any hold that a start
//     finds, and the floor can begin at the oldest of them.
//  3. Ending a hold needs no room on the disk, since it only overwrites the hold's slot with zeros.
//  4. A slot that cannot be read is a hold that has ended. Its event may be moved, and no promise is broken.
//
// # The file
//
// The file is an array of 64-byte slots. A slot in use begins with a frame of the token (16), the hold's end in the
// journal's time (8) and, if the floor lifted the hold above the time in its token, the time that it holds (8). At byte
// 44 is a frame of the offset of the hold's clock (8), which release 0.2 left out.
package holds

import (
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"maps"
	"path/filepath"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/badsector"
	"github.com/larchpoint/plimsoll/internal/agent/journal/frames"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

const (
	// FileName is the name of the file in the journal's directory.
	FileName = "holds"
	// MaxTTL is the longest that a hold may last.
	MaxTTL = 5 * time.Minute

	slotBytes = 64
	clockAt   = 44
)

var le = binary.LittleEndian

// Hold is one hold. The journal corrects Time and End in place once it learns that their clock was wrong.
type Hold struct {
	// Time is what the floor may not pass.
	Time event.Time
	// End is when the hold lapses, in the journal's time.
	End event.Time
	// Expiry is the same moment on the boot-time clock.
	Expiry time.Duration
	// Tenant is the tenant whose grant the hold keeps, or empty. It is not stored.
	Tenant string
	// Offset names the clock that gave the hold its time. It is zero if that clock is not known.
	Offset clock.Offset
	// Restored says that a start found the hold, so that Expiry rests on a reading of the clock that may have been wrong.
	Restored bool
	// Shifted says that Time and End have been corrected, though the time in the token cannot be.
	Shifted bool

	slot   int
	synced bool
}

// Synced reports whether the hold is durable.
func (h *Hold) Synced() bool { return h.synced }

// Now is a reading of the journal's clocks.
type Now struct {
	Time  event.Time
	Boot  time.Duration
	Blind bool // no checked clock vouches for Time
}

// Health is how a table learns that the journal has stopped writing, or makes it stop.
type Health struct {
	// Failed returns nil while the disk can be trusted.
	Failed func() error
	// Stop is called after a sync that may have lost data.
	Stop func(cause error)
}

// Table is the holds of one journal. The zero Table has none, and can take none.
type Table struct {
	fs     disk.FS
	dir    string
	health Health

	// live has the holds that have neither ended nor lapsed, by token.
	live map[string]*Hold
	// ending lists the holds that have ended, and whose slots may still be on the disk.
	ending []*Hold
	// file is nil until a start finds the file, or the first hold creates it.
	file *disk.Pinned
	// named is true once the file's name is durable.
	named bool
	// slots is how many slots the file has.
	slots int
	// free lists the slots that belong to no hold in live or in ending.
	free []int
	// taken lists the tokens of the new holds that wait for a sync to begin.
	taken []string
	// refused has the error for each hold whose sync failed, until the hold's caller has asked.
	refused map[string]error
	// syncing is true while a Sync is under way. There is at most one.
	syncing bool
}

// New returns an empty table for a journal's directory. It touches no file.
func New(files disk.FS, dir string, health Health) Table {
	return Table{fs: files, dir: dir, health: health, live: map[string]*Hold{}, refused: map[string]error{}}
}

// Len is the number of live holds. Like Get and All, it counts a hold whose ttl has passed until the next Lapse.
func (t *Table) Len() int { return len(t.live) }

// Get returns a live hold, or nil.
func (t *Table) Get(token string) *Hold { return t.live[token] }

// All yields the live holds and their tokens, in no fixed order.
func (t *Table) All() iter.Seq2[string, *Hold] { return maps.All(t.live) }

// Take adds a hold under a token from NewToken, and writes its slot. The hold is durable after the next Sync.
func (t *Table) Take(token string, h *Hold) error {
	raw, _ := hex.DecodeString(token) // NewToken made it
	if err := t.write(h, raw); err != nil {
		return err
	}
	t.live[token] = h
	t.taken = append(t.taken, token)
	return nil
}

// write gives a hold its slot, unsynced.
func (t *Table) write(h *Hold, token []byte) error {
	if t.file == nil {
		path := filepath.Join(t.dir, FileName)
		f, err := t.fs.Create(path)
		if err != nil {
			return err
		}
		t.file = disk.Pin(t.fs, path, f)
	}
	if len(t.free) == 0 {
		if _, err := t.file.WriteAt(make([]byte, badsector.PageBytes), int64(t.slots)*slotBytes); err != nil {
			return err
		}
		for i := range badsector.PageBytes / slotBytes {
			t.free = append(t.free, t.slots+i)
		}
		t.slots += len(t.free)
	}
	h.slot, t.free = t.free[0], t.free[1:]
	content := le.AppendUint64(slices.Clone(token), uint64(h.End))
	if h.Time != event.Time(le.Uint64(token)) {
		content = le.AppendUint64(content, uint64(h.Time))
	}
	slot := make([]byte, clockAt, slotBytes)
	copy(slot, frames.Wrap(content))
	err := writeSlot(t.file, h.slot, append(slot, frames.Wrap(le.AppendUint64(nil, uint64(h.Offset)))...))
	if err != nil {
		t.ending = append(t.ending, h) // the slot may have the hold all the same
	}
	return err
}

func writeSlot(f disk.File, slot int, content []byte) error {
	var data [slotBytes]byte
	copy(data[:], content)
	_, err := f.WriteAt(data[:], int64(slot)*slotBytes)
	return err
}

// Release ends a hold, if it is live.
func (t *Table) Release(token string) {
	h := t.live[token]
	if h == nil {
		return
	}
	delete(t.live, token)
	t.ending = append(t.ending, h)
	if t.health.Failed() == nil {
		_ = writeSlot(t.file, h.slot, nil) // so that a kill does not bring the hold back; the next Sync writes the slot again
	}
}

// EndBefore ends the holds whose time is before limit.
func (t *Table) EndBefore(limit event.Time) {
	t.releaseIf(func(h *Hold) bool { return h.Time < limit })
}

func (t *Table) releaseIf(ends func(*Hold) bool) {
	var tokens []string
	for token, h := range t.live {
		if ends(h) {
			tokens = append(tokens, token)
		}
	}
	slices.Sort(tokens) // so that a simulation repeats
	for _, token := range tokens {
		t.Release(token)
	}
}

// Load takes up the holds that a restart has interrupted, and ends each whose time is before least.
func (t *Table) Load(now Now, least event.Time) error {
	path := filepath.Join(t.dir, FileName)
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
	for ; (t.slots+1)*slotBytes <= len(data); t.slots++ {
		slot := data[t.slots*slotBytes:][:slotBytes]
		content, err := frames.Unwrap(slot)
		if errors.Is(err, frames.ErrVersion) {
			return fmt.Errorf("%s: %w", path, err)
		}
		if err != nil || len(content) < tokenBytes+8 {
			t.free = append(t.free, t.slots)
			continue
		}
		h := &Hold{Time: event.Time(le.Uint64(content)), End: event.Time(le.Uint64(content[tokenBytes:])), slot: t.slots, Restored: true, synced: true}
		if lifted := content[tokenBytes+8:]; len(lifted) == 8 {
			h.Time = event.Time(le.Uint64(lifted))
		}
		if offset, _ := frames.Unwrap(slot[clockAt:]); len(offset) == 8 {
			h.Offset = clock.Offset(le.Uint64(offset))
		}
		h.Expiry = now.Boot + min(h.End.Sub(now.Time), MaxTTL)
		t.live[hex.EncodeToString(content[:tokenBytes])] = h
	}
	t.EndBefore(least)
	// A crash of the process leaves ends that can be read and are not yet durable.
	t.named = true
	return disk.RewriteSynced(t.file, int64(len(data)))
}

// Lapse ends the holds whose ttl has passed.
func (t *Table) Lapse(now Now) {
	t.releaseIf(func(h *Hold) bool { return now.Boot >= h.Expiry || h.Restored && !now.Blind && now.Time >= h.End })
}

// OldestLive is the lowest time of any live hold, or MaxTime.
func (t *Table) OldestLive() event.Time {
	oldest := event.MaxTime
	for _, h := range t.live {
		oldest = min(oldest, h.Time)
	}
	return oldest
}

// Oldest calls Lapse, and returns the lowest time of any hold that a restart might find, or MaxTime.
func (t *Table) Oldest(now Now) event.Time {
	t.Lapse(now)
	oldest := t.OldestLive()
	for _, h := range t.ending {
		oldest = min(oldest, h.Time)
	}
	return oldest
}

// Bytes is the size of the file.
func (t *Table) Bytes() int64 { return int64(t.slots) * slotBytes }

// Restore saves the file again if somebody has deleted or replaced it, and reports whether they had.
func (t *Table) Restore() (lost bool, err error) {
	if t.file == nil {
		return false, nil
	}
	return t.file.Restore()
}

// Close closes the file, and syncs nothing.
func (t *Table) Close() error {
	file := t.file
	t.file = nil
	return file.Close()
}
