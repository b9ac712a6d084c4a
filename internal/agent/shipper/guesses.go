package shipper

import (
	"github.com/larchpoint/plimsoll/internal/agent/journal"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

func guessesOf(w *wire.Welcome) (all []journal.Guess) {
	for _, g := range w.Guesses {
		all = append(all, journal.Guess{BootID: g.BootId, Offset: clock.Offset(g.Offset), Shift: clock.Offset(g.Shift)})
	}
	return all
}

// describeGuesses leaves out those that the cell has no room for.
func describeGuesses(guesses journal.Unheard) (all []*wire.WrongClock) {
	for _, g := range guesses[max(len(guesses)-wire.MaxClocks, 0):] {
		all = append(all, &wire.WrongClock{BootId: g.BootID, Offset: int64(g.Offset), Shift: int64(g.Shift)})
	}
	return all
}
