package journal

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
)

const (
	spellsFile = "spells"
	// spellsVersion 1 had no walls, no aliases and no exact spell.
	spellsVersion = 2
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
	// Exact says that its clock gave every time in its records, and that its holds name it. Release 0.2 did not see to that.
	Exact bool `json:"exact,omitzero"`
	// Down is the last sign of life before its boot, unless some time of that boot had been checked.
	Down moment `json:"down,omitzero"`

	followed *clock.Offset // the shift that a copy has given it
}

// callerClock is how a time that a spell's clock did not give stands to that clock.
type callerClock struct {
	Via   event.Time   `json:"via"`                   // the spell
	Delta clock.Offset `json:"delta,omitzero,string"` // the spell's clock less the one that gave the time
	Doubt origination  `json:"doubt,omitzero"`
	Least event.Time   `json:"least,omitzero"` // a true time that no shift takes it below
	// Undated says that they are stops which gave no time.
	Undated bool `json:"undated,omitzero"`
}

// origination is how sure it is that a clock of the host gave a caller's time.
type origination int

const (
	readThere     origination = iota
	readNear                  // none had shown it, and the wall clock was near it, so it is true only if it proves to be recent
	readElsewhere             // none had shown it, so it is true unless it proves to be in the future
)

// alias is the name that the records of a callerClock have as blindFrom.
type alias struct {
	Name event.Time `json:"name"`
	callerClock
}

// spells keeps the spells, and their file, which has the exported fields.
type spells struct {
	List []spell    `json:"spells"` // oldest first
	Last event.Time `json:"last"`   // the highest From there has been
	// Those of the pending spells.
	Aliases []alias `json:"aliases,omitzero"`
	Walls   walls   `json:"walls,omitzero"`
	// Undated has the walls of the boots that ended before they had a spell or a checked time. Their errors are unknown for good.
	Undated walls  `json:"undated,omitzero"`
	Aside   aside  `json:"aside,omitzero"`
	Number  uint64 `json:"number,omitzero"` // of the write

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
	progress    *shifting
	down        moment // for a new spell whose clock is blind
}

func newSpells(opt Options) spells {
	return spells{files: newSpellFiles(opt), bootID: opt.BootID, maxSkew: opt.MaxSkew}
}

func (s *spells) pending() bool { return len(s.List) > 0 && !s.List[len(s.List)-1].Done }

// named returns the spell that has that From, or nil.
func (s *spells) named(from event.Time) *spell {
	if i := slices.IndexFunc(s.List, func(p spell) bool { return p.From == from }); i >= 0 {
		return &s.List[i]
	}
	return nil
}

// clockOf returns the spell that a record's name stands for, or nil, and how the record's times stand to it.
func (s *spells) clockOf(name event.Time) (*spell, callerClock) {
	by := callerClock{Via: name, Undated: name == undatedName}
	if i := slices.IndexFunc(s.Aliases, func(a alias) bool { return a.Name == name }); i >= 0 {
		by = s.Aliases[i].callerClock
	}
	if i := slices.IndexFunc(s.List, func(p spell) bool { return p.From == by.Via && !p.Done }); i >= 0 {
		return &s.List[i], by
	}
	return nil, by
}

// NameOf returns the name for the records of a clock. Like a spell, one that cannot be written is tried again.
func (s *spells) nameOf(by callerClock, floor event.Time) event.Time {
	if by == (callerClock{Via: by.Via}) {
		return by.Via
	}
	for _, a := range s.Aliases {
		if a.Via == by.Via && a.Doubt == by.Doubt && a.Undated == by.Undated && a.Delta.Within(sameClock, by.Delta) && a.Least.Sub(by.Least).Abs() <= sameClock {
			return a.Name
		}
	}
	s.Aliases = append(s.Aliases, alias{s.newName(floor), by})
	_ = s.save()
	return s.Last
}

// soundName stands in for a spell in the records whose times are true, though the present one is not known.
// They are never shifted.
const soundName = event.MaxTime

// undatedName is soundName for stops that gave no time.
const undatedName = soundName - 1

// nearest returns the spell of an unchecked wall's boot whose clock is most like the journal's was then, or nil.
// A pending one comes first.
func (s *spells) nearest(w *wall) (best *spell) {
	for i, p := range slices.Backward(s.List) {
		if p.BootID == w.BootID && (best == nil || p.Done == best.Done && apart(p.Offset, w.Kept) < apart(best.Offset, w.Kept)) {
			best = &s.List[i]
		}
	}
	return best
}

// checkWalls is for when every spell has its shift, and the journal's time has that offset. A wall goes
// by its spell, so that a caller's time and a stamp keep their distance. One with none stands if it was nearly right.
func (s *spells) checkWalls(present clock.Offset) bool {
	return s.Walls.check(s.maxSkew, func(w *wall) clock.Offset {
		p, thisBoot := s.nearest(w), w.BootID == s.bootID
		right := w.Kept
		switch {
		case p != nil && (!p.Done || !thisBoot) && p.Offset.Within(sameClock, w.Kept):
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
func (s *spells) resumeWalls(a basis, v vitals) {
	s.Walls.resume(a, v)
	dated := map[string]bool{s.bootID: true}
	for _, w := range s.Walls {
		dated[w.BootID] = dated[w.BootID] || !w.Unchecked || w.Kept != w.Offset || s.lastOf(w.BootID) != nil
	}
	var kept walls
	for _, w := range s.Walls {
		if dated[w.BootID] {
			kept = append(kept, w)
		} else {
			s.Undated, s.newWalls = append(s.Undated[max(len(s.Undated)+1-maxWalls, 0):], w), true
		}
	}
	s.Walls = kept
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
	s.Last, s.newNames = max(floor, s.Last)+1, true
	return s.Last
}

// read goes on without them if every copy is damaged, as the events are worth more than their times.
func (s *spells) read() error {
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

// load is read for a start. It writes them again if only the spare file has them.
func (s *spells) load() error {
	err := s.read()
	if err == nil && s.files.spareUsed {
		_ = s.save() // secure tries again
	}
	return err
}

// pendingThisBoot reports whether the newest spell of the present boot has yet to be shifted.
func (s *spells) pendingThisBoot() bool {
	last := s.lastOf(s.bootID)
	return last != nil && !last.Done
}

// reserveNames keeps a new spell from taking the name of a lost one.
func (s *spells) reserveNames(log *wal.Log, landed event.Seq) error {
	seen, err := blindRecords(log, landed)
	for from := range seen {
		s.Last = max(s.Last, from)
	}
	return err
}

func (s *spells) save() error {
	s.Number++
	err := s.files.write(s)
	s.unsaved, s.newNames, s.newUnlisted = err != nil, s.newNames && err != nil, s.newUnlisted && err != nil
	return err
}

// secure must succeed before a record or a hold's token can name a spell. The next process could not correct its time otherwise.
func (s *spells) secure() error {
	if !s.newNames || !s.pending() {
		return nil
	}
	return s.save()
}

// saveWallsAlone is for a journal that has stopped writing. Its next start may find records that this process cannot
// see, and so needs the spells as they were last saved. They only gain the errors that this boot has measured.
func (s *spells) saveWallsAlone(at reading, now clock.Now, floor event.Time) error {
	filed := spells{files: s.files, bootID: s.bootID, down: s.down}
	if err := filed.read(); err != nil {
		return err
	}
	for i := range filed.List {
		p, known := &filed.List[i], s.named(filed.List[i].From)
		if known == nil && !at.unchecked { // it proved right, and was dropped
			known = &spell{Shift: new(clock.Offset)}
		}
		if p.Shift == nil && p.BootID == s.bootID && known != nil && known.Shift != nil {
			p.Shift, p.End = known.Shift, max(known.End, int64(p.Offset.At(now.Boot))) // no unseen record is later
		}
	}
	if filed.Walls, filed.Undated, filed.Boots = s.Walls, s.Undated, s.Boots; at.blind && filed.lastOf(s.bootID) == nil {
		filed.of(at, now, floor) // a boot with no spell would never be dated
	}
	return filed.save()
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
		next := spell{From: s.newName(floor), BootID: s.bootID, Offset: offset, Start: int64(at.time), Exact: true}
		if at.blind {
			next.Down = s.down
		}
		s.List = append(s.List, next)
		s.List = slices.Delete(s.List, 0, max(len(s.List)-maxSpells, 0))
	}
	if s.unsaved {
		_ = s.save()
	}
	return s.List[len(s.List)-1].From
}

func (s *spell) continues(bootID string, offset clock.Offset) bool {
	return s.Shift == nil && s.Exact && s.BootID == bootID && s.Offset.Within(sameClock, offset)
}

// gave reports whether a time was read from the spell's clock. A caller may have read it a while
// before the journal first did.
func (s *spell) gave(t event.Time, skew time.Duration) bool {
	lead := min(MaxHoldTTL, event.Time(*s.Shift).Sub(0).Abs()/2)
	return event.Time(s.Start).Add(-lead) <= t && t <= event.Time(s.End).Add(skew)
}

// ofHold returns the spell whose clock gave a token its time, or nil if the time is true or its spell is gone.
// A token of release 0.2 names none, and goes by the times that a recent spell showed.
func (s *spells) ofHold(token string, present event.Time) *spell {
	t, _ := holds.TimeOf(token)
	tag := holds.TagOf(token)
	for i, p := range slices.Backward(s.List) {
		showed := t >= event.Time(p.Start) && (p.Shift == nil || t <= event.Time(p.End) && p.endedWithin(lateWithin, present))
		if p.Exact && tagOf(&p) == tag || !p.Exact && tag != soundTag && showed {
			return &s.List[i]
		}
	}
	return nil
}

// endedWithin is for a spell whose shift is known.
func (s *spell) endedWithin(d time.Duration, present event.Time) bool {
	return present.Sub(event.Time(s.End)+event.Time(*s.Shift)) <= d
}

// adoptStrays makes a spell for unchecked records that lie in the future and have none. Release 0.1
// kept no spells, the file can be lost, and a spell can have been shifted to a time that proves wrong.
func (s *spells) adoptStrays(seen map[event.Time]extent, horizon event.Time) (adopted bool) {
	for from, e := range seen {
		if p, _ := s.clockOf(from); p == nil && e.savedAt > horizon {
			s.List, adopted = append(s.List, spell{From: from, Start: int64(e.first)}), true
		}
	}
	slices.SortStableFunc(s.List, func(a, b spell) int { return cmp.Or(compareDone(a, b), cmp.Compare(a.From, b.From)) })
	return adopted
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
func (s *spells) shifting(r *wal.Record) (*spell, callerClock) {
	p, by := s.clockOf(r.BlindFrom)
	// An earlier shift may have left only some of a stray spell's records in the future.
	if p == nil || *p.Shift == 0 || p.stray() && !p.gave(r.SavedAt, s.maxSkew) {
		return nil, by
	}
	return p, by
}

// byShiftedClock reports whether a time was read from the clock of a spell that is being shifted.
func (s *spells) byShiftedClock(t event.Time) bool {
	return slices.ContainsFunc(s.List, func(p spell) bool { return !p.Done && *p.Shift != 0 && p.gave(t, s.maxSkew) })
}
