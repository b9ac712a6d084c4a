package journal

import (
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

// spells is the content of the file.
type spells struct {
	List []spell    `json:"spells"` // oldest first
	Last event.Time `json:"last"`   // the highest From there has been

	unsaved bool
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
func (j *Journal) newName() event.Time {
	j.spells.Last = max(j.floor, j.spells.Last) + 1
	return j.spells.Last
}

// loadSpells goes on without a file that is damaged, as the events are worth more than their times.
func (j *Journal) loadSpells() error {
	path := filepath.Join(j.opt.Dir, spellsFile)
	data, _, err := salvageFile(j.opt.FS, path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := decodeMeta(data, &j.spells); errors.Is(err, errVersion) {
		return fmt.Errorf("%s: %w", path, err)
	} else if err != nil {
		j.spells = spells{}
	}
	// The host's two clocks agree with each other after a pause, so only the spell recalls that the cell did not.
	last := j.spells.lastOf(j.opt.BootID)
	j.contradicted = j.anchor.Time != event.Unset && last != nil && !last.Done
	return nil
}

// reserveSpellNames keeps a new spell from taking the name of a lost one.
func (j *Journal) reserveSpellNames() error {
	seen, err := j.blindRecords(j.verified.Seq)
	for from := range seen {
		j.spells.Last = max(j.spells.Last, from)
	}
	return err
}

func (j *Journal) saveSpells() error {
	text, err := json.Marshal(&j.spells)
	if err == nil {
		err = disk.Replace(j.opt.FS, filepath.Join(j.opt.Dir, spellsFile), frame(text))
	}
	j.spells.unsaved = err != nil
	return err
}

// spellOf returns the name of the spell that a reading belongs to, or Unset if the reading is checked.
// A spell that cannot be written is still known to this process, and the next call tries again.
func (j *Journal) spellOf(at reading, now clock.Now) event.Time {
	if !at.unchecked {
		return event.Unset
	}
	s, offset := &j.spells, clock.OffsetOf(at.time, now.Boot)
	if !s.pending() || !s.List[len(s.List)-1].continues(j.opt.BootID, offset) {
		s.unsaved = true
		s.List = append(s.List, spell{From: j.newName(), BootID: j.opt.BootID, Offset: offset, Start: int64(at.time)})
		s.List = slices.Delete(s.List, 0, max(len(s.List)-maxSpells, 0))
	}
	if s.unsaved {
		_ = j.saveSpells()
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
func (j *Journal) trueTime(t event.Time, at reading) (event.Time, bool) {
	if clock.Offset(t).Within(j.opt.MaxSkew, clock.Offset(at.time)) {
		return t, false
	}
	for _, s := range slices.Backward(j.spells.List) {
		if s.Done && s.gave(t, j.opt.MaxSkew) {
			return min(t+event.Time(*s.Shift), at.time), true
		}
	}
	return t, false
}
