package consensus

import (
	"testing"
	"time"
)

// recoverTwice recovers a cell from one disk and, while that is down, from another.
func recoverTwice(t *testing.T) (c *cluster, first, second *node) {
	c, first, old := outlive(t)
	published := first.state.Charter.Published
	first.kill()
	second = old[0]
	second.start()
	c.runFor(3 * time.Second)
	second.unconfirmedLife, second.apart = true, true
	c.must(second.Recover(published))
	c.until("the second recovery", func() bool { return second.inCharge })
	return c, first, second
}

func TestP1TheSurvivorOfARecoveryThatWasDoneAgainLeadsNoMore(t *testing.T) {
	for name, s := range map[string]struct {
		first, second bool // is confirmed
		advice        string
	}{
		"the second is confirmed": {false, true, "to rejoin, empty"},
		"both are":                {true, true, "to rejoin, empty"},
		"neither is":              {false, false, "keep this disk"},
	} {
		t.Run(name, func(t *testing.T) {
			c, first, second := recoverTwice(t)
			first.unconfirmedLife, second.unconfirmedLife = !s.first, !s.second
			first.start()
			c.electsNoneOf([]*node{first})
			first.says(s.advice)
			c.must(second.View().Serving)
		})
	}
}

func TestP1ALoneSurvivorThatWasCutOffStepsDownForALaterRecovery(t *testing.T) {
	c, first, second := recoverTwice(t)
	second.unconfirmedLife = false
	c.isolate(first)
	first.start()
	c.until("its lead", func() bool { return first.inCharge })
	clear(c.cut)
	c.runFor(time.Second)
	c.electsNoneOf([]*node{first})

	// If the later life is destroyed in its turn, this disk can still be a survivor.
	second.kill()
	first.kill()
	first.start()
	c.runFor(3 * time.Second)
	c.must(first.Recover(first.state.Charter.Published))
	c.until("a third life", func() bool { return first.inCharge })
}

func TestP1AConfirmedLifeWinsOverALaterRecoveryThatIsNot(t *testing.T) {
	for name, forgets := range map[string]bool{"it runs on": false, "it restarts": true} {
		t.Run(name, func(t *testing.T) {
			c, first, second := recoverTwice(t)
			second.kill()
			first.unconfirmedLife = true
			first.start()
			c.until("the first life's lead", func() bool { return first.inCharge })
			first.unconfirmedLife = false
			c.runFor(time.Second)
			if forgets { // as an App does whose checkpoint is from before the confirmation
				first.kill()
				first.unconfirmedLife = true
				first.start()
			}
			second.start()
			c.electsNoneOf([]*node{second})
			second.says("to rejoin, empty")
			c.must(first.View().Serving)
		})
	}
}

func TestP1ALifeThatHasYieldedDoesNotStopALaterOneThatRestarts(t *testing.T) {
	c, first, second := recoverTwice(t)
	first.unconfirmedLife, second.unconfirmedLife = false, false
	first.start()
	c.electsNoneOf([]*node{first})
	second.kill()
	second.unconfirmedLife = true
	second.start()
	c.runFor(3 * time.Second)
	c.must(second.View().Serving)
}
