package journal

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

const (
	spellsFile = "spells"
	// maxSpells bounds the file under a clock that steps all the time. The events of a spell that
	// is forgotten are corrected only if they lie in the future.
	maxSpells = 256
	// sameClock is how far a clock's offset may move within one spell.
	sameClock = 100 * time.Millisecond
)

// spell is a stretch of one boot in which the journal stamped by one unchecked clock. A stamp less
// the offset is the boot-time clock's reading, so its true time follows once any of that boot is known.
type spell struct {
	// From names the spell: its records have it as blindFrom. It is at or just above the floor.
	From   event.Time   `json:"from"`
	BootID string       `json:"boot_id"`
	Offset clock.Offset `json:"offset,string"`
	// The first and last readings of its clock. End is known only once Shift is.
	Start int64 `json:"start,string"`
	End   int64 `json:"end,string"`
	// Shift is the true time less that clock's. It is stored before any event is shifted, so that
	// a restart shifts the rest alike.
	Shift *clock.Offset `json:"shift,omitzero"`
	Done  bool          `json:"done,omitzero"` // it is kept only for its holds
}

// spells keeps the spells, and their file, which has the exported fields.
type spells struct {
	List []spell    `json:"spells"` // oldest first
	Last event.Time `json:"last"`   // the highest From there has been

	fs      disk.FS
	path    string
	bootID  string
	maxSkew time.Duration
	unsaved bool
}

func newSpells(opt Options) spells {
	return spells{fs: opt.FS, path: filepath.Join(opt.Dir, spellsFile), bootID: opt.BootID, maxSkew: opt.MaxSkew}
}

func (s *spells) pending() bool { return len(s.List) > 0 && !s.List[len(s.List)-1].Done }

// named returns the spell that has that From, or nil.
func (s *spells) named(from event.Time) *spell {
	if i := slices.IndexFunc(s.List, func(p spell) bool { return p.From == from }); i >= 0 {
		return &s.List[i]
	}
	return nil
}

// lastOf returns the newest spell of a boot, or nil.
func (s *spells) lastOf(bootID string) *spell {
	for i := len(s.List) - 1; i >= 0 && bootID != ""; i-- {
		if s.List[i].BootID == bootID {
			return &s.List[i]
		}
	}
	return nil
}

// resolve shifts a moment if its spell's shift has been chosen. A spell that is gone had none, or is lost.
func (s *spells) resolve(m moment) moment {
	switch p := s.named(m.Spell); {
	case p == nil:
		return moment{Time: m.Time}
	case p.Shift != nil:
		return moment{Time: max(m.Time+event.Time(*p.Shift), 1)}
	}
	return m
}

// newName returns a From that no record has.
func (s *spells) newName(floor event.Time) event.Time {
	s.Last = max(floor, s.Last) + 1
	return s.Last
}

// load goes on without a file that is damaged, as the events are worth more than their times.
func (s *spells) load() error {
	data, _, err := salvageFile(s.fs, s.path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := decodeMeta(data, s); errors.Is(err, errVersion) {
		return fmt.Errorf("%s: %w", s.path, err)
	} else if err != nil {
		s.List, s.Last = nil, event.Unset
	}
	return nil
}

// pendingThisBoot reports whether the newest spell of the present boot has yet to be shifted.
func (s *spells) pendingThisBoot() bool {
	last := s.lastOf(s.bootID)
	return last != nil && !last.Done
}

// reserveNames keeps a new spell from taking the name of a lost one.
func (s *spells) reserveNames(log *eventLog, landed event.Seq) error {
	seen, err := log.blindRecords(landed)
	for from := range seen {
		s.Last = max(s.Last, from)
	}
	return err
}

func (s *spells) save() error {
	text, err := json.Marshal(s)
	if err == nil {
		err = disk.Replace(s.fs, s.path, frame(text))
	}
	s.unsaved = err != nil
	return err
}

// of returns the name of the spell that a reading belongs to, or Unset if the reading is checked.
// A spell that cannot be written is still known to this process, and the next call tries again.
func (s *spells) of(at reading, now clock.Now, floor event.Time) event.Time {
	if !at.unchecked {
		return event.Unset
	}
	offset := clock.OffsetOf(at.time, now.Boot)
	if !s.pending() || !s.List[len(s.List)-1].continues(s.bootID, offset) {
		s.unsaved = true
		s.List = append(s.List, spell{From: s.newName(floor), BootID: s.bootID, Offset: offset, Start: int64(at.time)})
		s.List = slices.Delete(s.List, 0, max(len(s.List)-maxSpells, 0))
	}
	if s.unsaved {
		_ = s.save()
	}
	return s.List[len(s.List)-1].From
}

func (s *spell) continues(bootID string, offset clock.Offset) bool {
	return s.Shift == nil && s.BootID == bootID && s.Offset.Within(sameClock, offset)
}

// gave reports whether a time was read from the spell's clock. A caller may have read it a while
// before the journal first did.
func (s *spell) gave(t event.Time, skew time.Duration) bool {
	lead := min(MaxHoldTTL, event.Time(*s.Shift).Sub(0).Abs()/2)
	return event.Time(s.Start).Add(-lead) <= t && t <= event.Time(s.End).Add(skew)
}

// trueTime returns what the true time was when a spell's clock, since found wrong, read t.
func (s *spells) trueTime(t event.Time, at reading) (event.Time, bool) {
	if clock.Offset(t).Within(s.maxSkew, clock.Offset(at.time)) {
		return t, false
	}
	for _, p := range slices.Backward(s.List) {
		if p.Done && p.gave(t, s.maxSkew) {
			return min(t+event.Time(*p.Shift), at.time), true
		}
	}
	return t, false
}

// adoptStrays makes a spell for unchecked records that lie in the future and have none. Release 0.1
// kept no spells, the file can be lost, and a spell can have been shifted to a time that proves wrong.
func (s *spells) adoptStrays(seen map[event.Time]extent, horizon event.Time) {
	for from, e := range seen {
		known := slices.ContainsFunc(s.List, func(p spell) bool { return p.From == from && !p.Done })
		if !known && e.savedAt > horizon {
			s.List = append(s.List, spell{From: from, Start: int64(e.first)})
		}
	}
	slices.SortStableFunc(s.List, func(a, b spell) int { return cmp.Or(compareDone(a, b), cmp.Compare(a.From, b.From)) })
}

func compareDone(a, b spell) int {
	switch {
	case a.Done == b.Done:
		return 0
	case a.Done:
		return -1
	}
	return 1
}

// shifting returns the pending spell of a record, if its events have to be shifted.
func (s *spells) shifting(r *record) *spell {
	for i := range s.List {
		p := &s.List[i]
		if p.From != r.blindFrom || p.Done || *p.Shift == 0 {
			continue
		}
		// An earlier shift may have left only some of a stray spell's records in the future.
		if !p.stray() || p.gave(r.savedAt, s.maxSkew) {
			return p
		}
	}
	return nil
}

// byShiftedClock reports whether a time was read from the clock of a spell that is being shifted.
func (s *spells) byShiftedClock(t event.Time) bool {
	return slices.ContainsFunc(s.List, func(p spell) bool { return !p.Done && *p.Shift != 0 && p.gave(t, s.maxSkew) })
}
