package tracker

import (
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal"
)

// maxBreaks is how many breaks a tracker keeps.
const maxBreaks = 255

// knownBreak is a reboot or suspension, with the hints that all of its signs share.
type knownBreak struct {
	journal.Break
	hints event.Hints
}

func (c *Core) addBreaks(breaks []journal.Break) {
	for _, b := range breaks {
		c.breaks = append(c.breaks[max(len(c.breaks)+1-maxBreaks, 0):], &knownBreak{b, event.Hints{Uptime: b.At}})
	}
}

// resume follows a jump of the wall clock. If the journal has seen a new break, such as a suspension,
// every running sandbox gets a sign for the break, and is due for a renew.
func (c *Core) resume() {
	list := c.cfg.List()
	first := 0
	if n := len(c.breaks); n > 0 {
		first = 1 + slices.IndexFunc(list.Breaks, func(b journal.Break) bool { return b.At == c.breaks[n-1].At })
	}
	fresh := list.Breaks[first:]
	if len(fresh) == 0 {
		return
	}
	c.addBreaks(fresh)
	for _, l := range c.listed {
		l.breaks += len(fresh)
	}
	for _, s := range c.sorted() {
		if s.signed, s.proven, s.waiting = 0, false, nil; s.runs {
			c.sign(s, len(fresh))
			c.afterChange(s, true)
		}
	}
}

// breaksSince counts the last breaks that came after a change. It leaves out those past the journal's horizon, since
// every start would sign them again.
func (c *Core) breaksSince(at Moment) int {
	after := func(t event.Time) int {
		return len(c.breaks) - 1 - lastIndex(c.breaks, func(b *knownBreak) bool { return b.Up <= t })
	}
	if len(c.breaks) == 0 || c.cfg.BreaksSince == nil {
		return after(max(at.Time, c.horizon()))
	}
	if at.Time >= c.horizon() {
		return c.cfg.BreaksSince(at)
	}
	return min(c.cfg.BreaksSince(at), after(c.horizon()))
}

func lastIndex[T any](items []T, is func(T) bool) int {
	i := len(items) - 1
	for i >= 0 && !is(items[i]) {
		i--
	}
	return i
}

// sign says that the host was up until each of the last n breaks, unless this tracker has said so for the sandbox.
func (c *Core) sign(s *sandbox, n int) {
	n = min(n, len(c.breaks), maxBreaks)
	for i := n; i > int(s.signed); i-- {
		b := c.breaks[len(c.breaks)-i]
		c.signs.push(&statement{sandbox: s, kind: signNote, at: b.Down, hints: &b.hints})
	}
	s.signed = max(s.signed, uint8(n))
}
