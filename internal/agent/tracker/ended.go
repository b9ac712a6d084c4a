package tracker

import (
	"slices"

	"github.com/larchpoint/plimsoll/event"
)

// A dead run's take may be in every later history, although an earlier tracker has ended that run. The take's heard note overrules
// that end, and a sign for a later break would then charge the time up to it. So the signs of a change that the journal may have
// wait for Start, which knows what follows the run in the history, and whether the daemon names its sandbox.

// heldSigns is what Start must know of those signs.
type heldSigns struct {
	changes []heldChange
	news    map[tag]bool // the changes of the history that the journal lacked
	ended   map[tag]bool // the last change of each run that has been ended
}

type heldChange struct {
	sandbox      *sandbox
	tag          tag
	breaksBefore int
}

// signHistory signs the breaks that followed a take or resize of the history, or holds those signs.
func (c *Core) signHistory(p *Pending) {
	n := c.breaksSince(p.moment())
	if n == 0 || c.started || c.mayLackRuns || p.event.Time >= c.horizon() && !c.mayBeSaved(p) {
		c.signBreaks(p.sandbox, n)
		return
	}
	c.heldSigns.changes = append(c.heldSigns.changes, heldChange{p.sandbox, tagOf(p.id), c.breaksSeen - n})
}

// noteNews takes a change that the journal lacked.
func (c *Core) noteNews(p *Pending) {
	if !c.started && len(c.breaks) > 0 {
		c.heldSigns.news[tagOf(p.id)] = true
	}
}

// releaseSigns signs the breaks of every run that has not been ended. An ended one gets no renews after its last change either.
func (c *Core) releaseSigns() {
	endedFrom := map[*sandbox]int{} // how many breaks came before the next ended run, in which a later sign would fall
	for _, held := range slices.Backward(c.heldSigns.changes) {
		s, n := held.sandbox, c.breaksSeen-held.breaksBefore
		run, next := runOf(inOrder(s.changes), held.tag)
		switch until, limited := endedFrom[s]; {
		case c.wasEnded(s, run, next):
			c.heldSigns.ended[run[len(run)-1].tag], endedFrom[s] = true, held.breaksBefore
		case limited:
			breaks := c.lastBreaks(n)
			for _, b := range breaks[:max(len(breaks)-(c.breaksSeen-until), 0)] {
				c.sign(s, b)
			}
		default:
			c.signBreaks(s, n)
		}
	}
}

// wasEnded reports whether an earlier tracker has ended a run with no stop, and the history has nothing against that.
func (c *Core) wasEnded(s *sandbox, run []*known, next *known) bool {
	if len(run) == 0 || slices.ContainsFunc(run, func(k *known) bool { return c.heldSigns.news[k.tag] }) {
		return false
	}
	if l := c.listed[s.name()]; l != nil && (next == nil || c.clockWasWrong || l.changed < next.at) { // it may be the listed run
		return false
	}
	if next == nil {
		return c.isUnvouched(s)
	}
	return next.kind == event.Claim || next.kind == event.Wake || s.clearedUp != nil && s.clearedUp.Time == next.at
}

// runOf returns the take and the resizes that a change of a life is among, and the take or stop that follows them, or nil.
func runOf(life []*known, change tag) (run []*known, next *known) {
	first := slices.IndexFunc(life, func(k *known) bool { return k.tag == change })
	if first < 0 {
		return nil, nil
	}
	end := first + 1
	for first > 0 && life[first].kind == event.Renew {
		first--
	}
	for ; end < len(life); end++ {
		if life[end].kind != event.Renew {
			return life[first:end], life[end]
		}
	}
	return life[first:], nil
}
