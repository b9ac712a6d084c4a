package stamp

import (
	"cmp"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/boots"
	"github.com/larchpoint/plimsoll/internal/agent/journal/frames"
	"github.com/larchpoint/plimsoll/internal/agent/journal/holds"
	"github.com/larchpoint/plimsoll/internal/agent/journal/wal"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

const (
	// SpellsFile has the record of clocks.
	SpellsFile = "spells"
	// spellsVersion 1 had no walls, no aliases and no exact spell.
	spellsVersion = 2
	// maxSpells bounds the file under a clock that steps all the time. The events of a spell that
	// is forgotten are corrected only if they lie in the future.
	maxSpells = 256
	// SameClock is how far a clock's offset may move within one spell.
	SameClock = 100 * time.Millisecond
)

// Spell is a stretch of one boot in which the journal stamped by one unchecked clock. A stamp less
// the offset is the boot-time clock's reading, so its true time follows once any of that boot is known.
type Spell struct {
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
	// Exact says that its clock gave every time in its records, and that its holds name it. Release 0.2 did not see to that.
	Exact bool `json:"exact,omitzero"`
	// Down is the last sign of life before its boot, unless some time of that boot had been checked.
	Down moment `json:"down,omitzero"`

	followed *clock.Offset // the shift that a copy has given it
}

// CallerClock is how a time that a spell's clock did not give stands to that clock.
type CallerClock struct {
	Via   event.Time   `json:"via"`                   // the spell
	Delta clock.Offset `json:"delta,omitzero,string"` // the spell's clock less the one that gave the time
	Doubt origination  `json:"doubt,omitzero"`
	Least event.Time   `json:"least,omitzero"` // a true time that no shift takes it below
	// Undated says that they are stops which gave no time.
	Undated bool `json:"undated,omitzero"`
}

// origination is how sure it is that a clock of the host gave a caller's time.
type origination int

// These are stored, so their values never change.
const (
	ReadThere     origination = iota
	ReadNear                  // none had shown it, and the wall clock was near it, so it is true only if it proves to be recent
	ReadElsewhere             // none had shown it, so it is true unless it proves to be in the future
)

// alias is the name that the records of a CallerClock have as blindFrom.
type alias struct {
	Name event.Time `json:"name"`
	CallerClock
}

// Clocks keeps the spells, and their file, which has the exported fields.
type Clocks struct {
	List []Spell    `json:"spells"` // oldest first
	Last event.Time `json:"last"`   // the highest From there has been
	// Those of the pending spells.
	Aliases []alias `json:"aliases,omitzero"`
	Walls   walls   `json:"walls,omitzero"`
	// Undated has the walls of the boots that ended before they had a spell or a checked time. Their errors are unknown for good.
	Undated walls  `json:"undated,omitzero"`
	Aside   aside  `json:"aside,omitzero"`
	Number  uint64 `json:"number,omitzero"` // of the write

	Absences []absence `json:"absences,omitzero"` // oldest first

	Boots    boots.Table `json:"boots,omitzero"`
	Unlisted unlisted    `json:"unlisted,omitzero"`
	// LostUntil is when damage was found to have taken the earlier walls, or Unset. It is MaxTime until the time is known.
	LostUntil event.Time `json:"lost_until,omitzero"`

	files       spellFiles
	bootID      string
	maxSkew     time.Duration
	unsaved     bool
	newNames    bool // since the last save
	newUnlisted bool // the same, of what events must wait for in Unlisted
	newWalls    bool // since the last try to save them
	newBoots    bool // the same
	maxLate     time.Duration
	uptimeLead  time.Duration
	keeper      *Timekeeper
	holds       *holds.Table
	foreign     *Foreign
	down        moment // for a new spell whose clock is blind
}

// Options is what a record of clocks needs of its journal.
type Options struct {
	FS         disk.FS
	Dir        string
	MaxLate    time.Duration // how old a caller's time may be
	UptimeLead time.Duration // of the journal's boot-time clock over the kernel's
	Keeper     *Timekeeper
	Holds      *holds.Table
	Foreign    *Foreign
}

// New returns an empty record. It reads no file.
func New(opt Options) Clocks {
	return Clocks{
		files: newSpellFiles(opt.FS, opt.Dir), bootID: opt.Keeper.bootID, maxSkew: opt.Keeper.maxSkew, maxLate: opt.MaxLate,
		uptimeLead: opt.UptimeLead, keeper: opt.Keeper, holds: opt.Holds, foreign: opt.Foreign,
	}
}

// Pending reports whether some spell's events have yet to be shifted.
func (s *Clocks) Pending() bool { return len(s.List) > 0 && !s.List[len(s.List)-1].Done }

// Named returns the spell that has that From, or nil.
func (s *Clocks) Named(from event.Time) *Spell {
	if i := slices.IndexFunc(s.List, func(p Spell) bool { return p.From == from }); i >= 0 {
		return &s.List[i]
	}
	return nil
}

// ClockOf returns the spell that a record's name stands for, or nil, and how the record's times stand to it.
func (s *Clocks) ClockOf(name event.Time) (*Spell, CallerClock) {
	by := CallerClock{Via: name, Undated: name == undatedName}
	if i := slices.IndexFunc(s.Aliases, func(a alias) bool { return a.Name == name }); i >= 0 {
		by = s.Aliases[i].CallerClock
	}
	if i := slices.IndexFunc(s.List, func(p Spell) bool { return p.From == by.Via && !p.Done }); i >= 0 {
		return &s.List[i], by
	}
	return nil, by
}

// NameOf returns the name for the records of a clock. Like a spell, one that cannot be written is tried again.
func (s *Clocks) NameOf(by CallerClock, floor event.Time) event.Time {
	if by == (CallerClock{Via: by.Via}) {
		return by.Via
	}
	for _, a := range s.Aliases {
		if a.Via == by.Via && a.Doubt == by.Doubt && a.Undated == by.Undated && a.Delta.Within(SameClock, by.Delta) && a.Least.Sub(by.Least).Abs() <= SameClock {
			return a.Name
		}
	}
	s.Aliases = append(s.Aliases, alias{s.newName(floor), by})
	_ = s.Save()
	return s.Last
}

// SoundName stands in for a spell in the records whose times are true, though the present one is not known.
// They are never shifted.
const SoundName = event.MaxTime

// undatedName is SoundName for stops that gave no time.
const undatedName = SoundName - 1

// nearest returns the spell of an unchecked wall's boot whose clock is most like the journal's was then, or nil.
// A pending one comes first.
func (s *Clocks) nearest(w *wall) (best *Spell) {
	for i, p := range slices.Backward(s.List) {
		if p.BootID == w.BootID && (best == nil || p.Done == best.Done && apart(p.Offset, w.Kept) < apart(best.Offset, w.Kept)) {
			best = &s.List[i]
		}
	}
	return best
}

// checkWalls is for when every spell has its shift, and the journal's time has that offset. A wall goes
// by its spell, so that a caller's time and a stamp keep their distance. One with none stands if it was nearly right.
func (s *Clocks) checkWalls(present clock.Offset) bool {
	return s.Walls.check(s.maxSkew, func(w *wall) clock.Offset {
		p, thisBoot := s.nearest(w), w.BootID == s.bootID
		right := w.Kept
		switch {
		case p != nil && (!p.Done || !thisBoot) && p.Offset.Within(SameClock, w.Kept):
			return p.Offset + *p.Shift
		case thisBoot:
			right = present
		case p != nil:
			right = p.Offset + *p.Shift
		}
		if w.Kept.Within(s.maxSkew, right) {
			return w.Kept
		}
		return right
	})
}

// resumeWalls adds what the mark says of the previous process. It then moves to Undated the walls of each earlier boot
// that has no spell and never knew the time. Such a wall must not place a caller's time, since it would count as right.
func (s *Clocks) resumeWalls(a Basis, v Vitals) {
	s.Walls.resume(a, v)
	dated := map[string]bool{s.bootID: true}
	for _, w := range s.Walls {
		dated[w.BootID] = dated[w.BootID] || !w.Unchecked || w.Kept != w.Offset || s.LastOf(w.BootID) != nil
	}
	var kept walls
	for _, w := range s.Walls {
		if dated[w.BootID] {
			kept = append(kept, w)
		} else {
			s.Undated, s.newWalls = append(s.Undated[max(len(s.Undated)+1-MaxWalls, 0):], w), true
		}
	}
	s.Walls = kept
}

// LastOf returns the newest spell of a boot, or nil.
func (s *Clocks) LastOf(bootID string) *Spell {
	for i := len(s.List) - 1; i >= 0 && bootID != ""; i-- {
		if s.List[i].BootID == bootID {
			return &s.List[i]
		}
	}
	return nil
}

// Resolve shifts a moment if its spell's shift has been chosen. A spell that is gone had none, or is lost.
func (s *Clocks) Resolve(m moment) moment {
	switch p := s.Named(m.Spell); {
	case p == nil:
		return moment{Time: m.Time}
	case p.Shift != nil:
		return moment{Time: max(m.Time+event.Time(*p.Shift), 1)}
	}
	return m
}

// newName returns a From that no record has.
func (s *Clocks) newName(floor event.Time) event.Time {
	s.Last, s.newNames = max(floor, s.Last)+1, true
	return s.Last
}

// read goes on without them if every copy is damaged, as the events are worth more than their times.
func (s *Clocks) read() error {
	data, err := s.files.read()
	if err != nil {
		return err
	}
	if frames.DecodeUpTo(spellsVersion, data, s) != nil {
		s.Undated = nil
		s.List, s.Last, s.Aliases, s.Walls, s.Aside, s.Unlisted, s.Boots = nil, event.Unset, nil, nil, aside{}, unlisted{}, nil
	}
	if s.files.damaged {
		s.LostUntil = event.MaxTime
	}
	if s.newNames = s.files.spareUsed; !s.files.spareUsed && !s.files.copied { // what only the spare has may not have been synced
		s.files.reserve(data)
	}
	return nil
}

// Load is read for a start. It writes them again if only the spare file has them.
func (s *Clocks) Load() error {
	err := s.read()
	if err == nil && s.files.spareUsed {
		_ = s.Save() // secure tries again
	}
	return err
}

// pendingThisBoot reports whether the newest spell of the present boot has yet to be shifted.
func (s *Clocks) pendingThisBoot() bool {
	last := s.LastOf(s.bootID)
	return last != nil && !last.Done
}

// ReserveNames keeps a new spell from taking the name of a lost one.
func (s *Clocks) ReserveNames(log *wal.Log, landed event.Seq) error {
	seen, err := BlindRecords(log, landed)
	for from := range seen {
		s.Last = max(s.Last, from)
	}
	return err
}

// Save makes the record durable.
func (s *Clocks) Save() error {
	s.Number++
	err := s.files.write(s)
	s.unsaved, s.newNames, s.newUnlisted = err != nil, s.newNames && err != nil, s.newUnlisted && err != nil
	return err
}

// Secure must succeed before a record or a hold's token can name a spell. The next process could not correct its time otherwise.
func (s *Clocks) Secure() error {
	if !s.newNames || !s.Pending() {
		return nil
	}
	return s.Save()
}

// saveWallsAlone is for a journal that has stopped writing. Its next start may find records that this process cannot
// see, and so needs the spells as they were last saved. They only gain the errors that this boot has measured.
func (s *Clocks) saveWallsAlone(at Reading, now clock.Now, floor event.Time) error {
	filed := Clocks{files: s.files, bootID: s.bootID, down: s.down}
	if err := filed.read(); err != nil {
		return err
	}
	for i := range filed.List {
		p, known := &filed.List[i], s.Named(filed.List[i].From)
		if known == nil && !at.Unchecked { // it proved right, and was dropped
			known = &Spell{Shift: new(clock.Offset)}
		}
		if p.Shift == nil && p.BootID == s.bootID && known != nil && known.Shift != nil {
			p.Shift, p.End = known.Shift, max(known.End, int64(p.Offset.At(now.Boot))) // no unseen record is later
		}
	}
	if filed.Walls, filed.Undated, filed.Boots = s.Walls, s.Undated, s.Boots; at.Blind && filed.LastOf(s.bootID) == nil {
		filed.SpellOf(at, now, floor) // a boot with no spell would never be dated
	}
	return filed.Save()
}

// SpellOf returns the name of the spell that a reading belongs to, or Unset if the reading is checked.
// A spell that cannot be written is still known to this process, and the next call tries again.
func (s *Clocks) SpellOf(at Reading, now clock.Now, floor event.Time) event.Time {
	if !at.Unchecked {
		return event.Unset
	}
	offset := clock.OffsetOf(at.Time, now.Boot)
	if !s.Pending() || !s.List[len(s.List)-1].continues(s.bootID, offset) {
		s.unsaved = true
		next := Spell{From: s.newName(floor), BootID: s.bootID, Offset: offset, Start: int64(at.Time), Exact: true}
		if at.Blind {
			next.Down = s.down
		}
		s.List = append(s.List, next)
		s.List = slices.Delete(s.List, 0, max(len(s.List)-maxSpells, 0))
	}
	if s.unsaved {
		_ = s.Save()
	}
	return s.List[len(s.List)-1].From
}

func (s *Spell) continues(bootID string, offset clock.Offset) bool {
	return s.Shift == nil && s.Exact && s.BootID == bootID && s.Offset.Within(SameClock, offset)
}

// gave reports whether a time was read from the spell's clock. A caller may have read it a while
// before the journal first did.
func (s *Spell) gave(t event.Time, skew time.Duration) bool {
	lead := min(holds.MaxTTL, event.Time(*s.Shift).Sub(0).Abs()/2)
	return event.Time(s.Start).Add(-lead) <= t && t <= event.Time(s.End).Add(skew)
}

// ofHold returns the spell whose clock gave a token its time, or nil if the time is true or its spell is gone.
// A token of release 0.2 names none, and goes by the times that a recent spell showed.
func (s *Clocks) ofHold(token string, present event.Time) *Spell {
	t, _ := holds.TimeOf(token)
	tag := holds.TagOf(token)
	for i, p := range slices.Backward(s.List) {
		showed := t >= event.Time(p.Start) && (p.Shift == nil || t <= event.Time(p.End) && p.endedWithin(LateWithin, present))
		if p.Exact && tagOf(&p) == tag || !p.Exact && tag != soundTag && showed {
			return &s.List[i]
		}
	}
	return nil
}

// endedWithin is for a spell whose shift is known.
func (s *Spell) endedWithin(d time.Duration, present event.Time) bool {
	return present.Sub(event.Time(s.End)+event.Time(*s.Shift)) <= d
}

// AdoptStrays makes a spell for unchecked records that lie in the future and have none. Release 0.1
// kept no spells, the file can be lost, and a spell can have been shifted to a time that proves wrong.
func (s *Clocks) AdoptStrays(seen map[event.Time]extent, horizon event.Time) (adopted bool) {
	for from, e := range seen {
		if p, _ := s.ClockOf(from); p == nil && e.savedAt > horizon {
			s.List, adopted = append(s.List, Spell{From: from, Start: int64(e.first)}), true
		}
	}
	slices.SortStableFunc(s.List, func(a, b Spell) int { return cmp.Or(compareDone(a, b), cmp.Compare(a.From, b.From)) })
	return adopted
}

func compareDone(a, b Spell) int {
	switch {
	case a.Done == b.Done:
		return 0
	case a.Done:
		return -1
	}
	return 1
}

// Shifting returns the pending spell of a record, if its events have to be shifted.
func (s *Clocks) Shifting(r *wal.Record) (*Spell, CallerClock) {
	p, by := s.ClockOf(r.BlindFrom)
	// An earlier shift may have left only some of a stray spell's records in the future.
	if p == nil || *p.Shift == 0 || p.Stray() && !p.gave(r.SavedAt, s.maxSkew) {
		return nil, by
	}
	return p, by
}

// ByShiftedClock reports whether a time was read from the clock of a spell that is being shifted.
func (s *Clocks) ByShiftedClock(t event.Time) bool {
	return slices.ContainsFunc(s.List, func(p Spell) bool { return !p.Done && *p.Shift != 0 && p.gave(t, s.maxSkew) })
}

// AnyShifted reports whether the clock of some spell that is still kept has proved wrong.
func (s *Clocks) AnyShifted() bool {
	return slices.ContainsFunc(s.List, func(p Spell) bool { return p.Shift != nil && *p.Shift != 0 })
}
