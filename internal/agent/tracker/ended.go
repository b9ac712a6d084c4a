package tracker

// A daemon may keep a dead sandbox's take in every later history. An earlier tracker has then ended that run, so the journal has the
// take and does not list the sandbox. The take's heard note overrules that end, and a sign for a later break would charge the time up to it.
// So such signs wait for Start, which knows whether the history has news of the run, and whether the daemon names it.

// heldSigns is what Start must know of the sandboxes whose signs wait.
type heldSigns struct {
	from    map[*sandbox]int // how many breaks came before the first that needs a sign
	order   []*sandbox
	hasNews map[*sandbox]bool // the journal lacked a change of its history
}

// signHistory signs the breaks that followed a take or resize of the history, or holds those signs.
func (c *Core) signHistory(p *Pending) {
	s, n := p.sandbox, c.breaksSince(p.moment())
	if n == 0 || c.started || c.mayLackRuns || c.listed[s.name()] != nil || p.event.Time >= c.horizon() && !c.mayBeSaved(p) {
		c.signBreaks(s, n)
		return
	}
	from, held := c.heldSigns.from[s]
	if !held {
		from, c.heldSigns.order = c.breaksSeen, append(c.heldSigns.order, s)
	}
	c.heldSigns.from[s] = min(from, c.breaksSeen-n)
}

// noteNews takes a change of the history that the journal lacked.
func (c *Core) noteNews(s *sandbox) {
	if !c.started && len(c.breaks) > 0 {
		c.heldSigns.hasNews[s] = true
	}
}

// wasEndedBefore reports whether an earlier tracker has ended the history's last run of a sandbox, and nothing speaks against that.
func (c *Core) wasEndedBefore(s *sandbox) bool {
	_, held := c.heldSigns.from[s]
	return held && !c.heldSigns.hasNews[s] && c.isUnvouched(s)
}

// releaseSigns signs the breaks of all the other sandboxes.
func (c *Core) releaseSigns() {
	for _, s := range c.heldSigns.order {
		if !c.wasEndedBefore(s) {
			c.signBreaks(s, c.breaksSeen-c.heldSigns.from[s])
		}
	}
}
