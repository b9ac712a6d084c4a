package stamp

import (
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/retime"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// A copy that has yet to land any of a lost boot's events leaves no precedent. So no journal shifts them by its own
// guess before the cell has heard it. The cell keeps the first for each clock, and gives that to every copy.

// Guess is the shift that some journal of the host has chosen for a clock. It is exact if that journal was still in the clock's boot.
type Guess struct {
	BootID        string
	Offset, Shift clock.Offset
}

// Unheard is the error of a Settle that has changed nothing, since the cell must first hear these guesses.
type Unheard []Guess

func (Unheard) Error() string {
	return "the cell must hear how wrong a clock was before its events are shifted"
}

// undecided reports whether a spell has no shift, nor one to follow.
func (s *Spell) undecided() bool { return s.Shift == nil && s.followed == nil && s.Exact }

// awaitsGuess reports whether only a guess can give it one.
func (s *Spell) awaitsGuess(bootID string) bool { return s.undecided() && s.BootID != bootID }

// IsEstimate reports whether a spell's shift is a guess, because its boot has ended or its record was lost.
func (s *Clocks) IsEstimate(p *Spell) bool { return p.Stray() || p.BootID != s.bootID }

// MarkGuessed follows the shift of an event by the spell's estimate. A shift that is too small to move any event
// is chosen only for a clock that began below the floor, so that clock's own readings are a guess too.
func (s *Spell) MarkGuessed(e *event.Event) {
	if !e.Tracked && (retime.Billed(e) != e.FirstTime() || s.Shift.Within(SameClock, 0)) {
		e.Guessed = true
	}
}

// followGuesses takes the cell's, for the spells that have no precedent.
func (s *Clocks) followGuesses(guesses []Guess) {
	for i := range s.List {
		p := &s.List[i]
		same := func(g Guess) bool { return g.BootID == p.BootID && g.Offset == p.Offset }
		if k := slices.IndexFunc(guesses, same); k >= 0 && p.awaitsGuess(s.bootID) {
			p.followed = new(guesses[k].Shift)
		}
	}
}

// unheard returns the guesses that choose would make, for each boot in which one of them moves anything.
// That includes the present boot, which a copy may have lost.
func (c *shiftChooser) unheard(spells []Spell, lastUse func(from event.Time) event.Time) (guesses Unheard) {
	chosen, moves := slices.Clone(spells), map[string]bool{}
	c.choose(chosen, lastUse)
	for i, p := range chosen {
		if spells[i].undecided() {
			guesses = append(guesses, Guess{p.BootID, p.Offset, *p.Shift})
			moves[p.BootID] = moves[p.BootID] || *p.Shift != 0 && lastUse(p.From) != event.Unset
		}
	}
	return slices.DeleteFunc(guesses, func(g Guess) bool { return !moves[g.BootID] })
}
