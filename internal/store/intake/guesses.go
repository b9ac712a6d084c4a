package intake

import (
	"slices"

	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/store/draft"
)

// The error of a clock whose boot never reached the cell is a guess, and every copy of a journal must go by
// the same one. So a journal gives its guess before it uses it, and the first that the cell hears stands.

const maxBootIDBytes = 128

// noteGuesses keeps those of a hello that are of clocks which have none yet.
func noteGuesses(d *draft.Draft, h *wire.Hello) {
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
		draft.Must(d.Control(&wire.Control{Change: &wire.Control_Clocks{Clocks: kept}}))
	}
}
