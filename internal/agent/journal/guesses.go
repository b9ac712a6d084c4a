package journal

import (
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/level"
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
func (s *spell) undecided() bool { return s.Shift == nil && s.followed == nil && s.Exact }

// awaitsGuess reports whether only a guess can give it one.
func (s *spell) awaitsGuess(bootID string) bool { return s.undecided() && s.BootID != bootID }

// Two copies do not always share one guess, as when the cell has dropped it. So at level 2 each untracked event
// that a guess has moved says so, and billing lists its sandbox.

// marksGuesses reports whether the events that a spell moves are marked.
func (j *Journal) marksGuesses(s *spell) bool {
	return j.Level() >= level.Tracked && (s.stray() || s.BootID != j.opt.BootID)
}

// useLevelForMarks must succeed before a shift marks an event, since releases without level 2 cannot read the mark.
func (j *Journal) useLevelForMarks() error {
	if !slices.ContainsFunc(j.spells.List, func(s spell) bool { return *s.Shift != 0 && j.marksGuesses(&s) }) {
		return nil
	}
	return j.setLevel(j.state.Level.Use(level.Tracked))
}

// markGuessed follows the shift of an event by the spell's estimate. A shift that is too small to move any event
// is chosen only for a clock that began below the floor, so that clock's own readings are a guess too.
func (s *spell) markGuessed(e *event.Event) {
	if !e.Tracked && (retime.Billed(e) != e.FirstTime() || s.Shift.Within(sameClock, 0)) {
		e.Guessed = true
	}
}

// followGuesses takes the cell's, for the spells that have no precedent.
func (s *spells) followGuesses(guesses []Guess) {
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
func (c *shiftChooser) unheard(spells []spell, lastUse func(from event.Time) event.Time) (guesses Unheard) {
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
