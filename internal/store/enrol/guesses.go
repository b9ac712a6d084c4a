package enrol

import (
	"slices"

	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/store/draft"
)

// If a host never reached the cell during some boot, the host can only guess the error of that boot's clock. Every copy of the journal
// must apply the same correction. So a journal tells the cell its guess before using it, and the cell keeps the first guess that it hears.

const maxBootIDBytes = 128

// NoteGuesses stores a hello's guesses for the clocks that have no guess yet.
func NoteGuesses(d *draft.Draft, h *wire.Hello) {
	known := d.Head.Clocks(h.Host)
	all := slices.Clip(known)
	for _, g := range h.Guesses[max(len(h.Guesses)-wire.MaxClocks, 0):] {
		same := func(k *wire.WrongClock) bool { return k.BootId == g.BootId && k.Offset == g.Offset }
		if len(g.BootId) <= maxBootIDBytes && !slices.ContainsFunc(all, same) {
			all = append(all, &wire.WrongClock{BootId: g.BootId, Offset: g.Offset, Shift: g.Shift}) // with no unknown field
		}
	}
	if len(all) > len(known) {
		kept := &wire.HostClocks{Host: h.Host, SaidAt: int64(d.Head.Clock()), Clocks: all[max(len(all)-wire.MaxClocks, 0):]}
		kept.Shown = d.Head.HostClocks(h.Host).GetShown()
		draft.Must(d.Control(&wire.Control{Change: &wire.Control_Clocks{Clocks: kept}}))
	}
}
