package consensus

import (
	"slices"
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

// Neither of the second survivor's two recoveries is ever confirmed.
func TestP1AConfirmedLifeWinsOverASurvivorThatWasRecoveredTwice(t *testing.T) {
	c, first, second := recoverTwice(t)
	joiner := c.nodes[slices.IndexFunc(c.nodes, func(n *node) bool { return n != first && n != second })]
	joiner.wipe()
	joiner.unconfirmedLife, joiner.apart = true, true
	joiner.start()
	c.until("a second voter", func() bool { return len(second.roster.Voters) == 2 })
	c.runFor(time.Second)
	joiner.kill()
	c.runFor(5 * time.Second)
	c.must(second.Recover(second.state.Charter.Published))
	c.until("its next life", func() bool { return len(second.state.Charter.Earlier) == 2 && second.inCharge })
	second.kill()

	first.start()
	c.until("the first life's lead", func() bool { return first.inCharge })
	first.unconfirmedLife = false
	c.runFor(time.Second)
	second.start()
	c.runFor(10 * time.Second)
	c.must(first.View().Serving)
	if second.inCharge {
		t.Fatal("a life that was never confirmed leads beside the confirmed one")
	}
}

// confirmFirst brings back the first survivor, and confirms its life.
func confirmFirst(c *cluster, first *node) {
	first.unconfirmedLife = true
	first.start()
	c.until("the first life's lead", func() bool { return first.inCharge })
	first.unconfirmedLife = false
	c.runFor(time.Second)
}

// Of two confirmed lives the later stands.
func TestP1ALaterLifeStandsIfItStopsJustAfterItsConfirmation(t *testing.T) {
	for _, d := range []time.Duration{time.Second, 0} {
		c, first, second := recoverTwice(t)
		c.until("an entry", func() bool { return second.index > second.state.Joined+2 })
		if second.confirmedAt, second.unconfirmedLife = second.index, false; d > 0 {
			c.runFor(d)
		}
		second.kill()
		confirmFirst(c, first)
		second.unconfirmedLife = true // its App knows of the confirmation only once there is a leader
		second.start()
		c.runFor(10 * time.Second)
		if second.state.SupersededBy != "" {
			t.Fatalf("after %v, the later confirmed life has yielded for good to the earlier", d)
		}
		c.must(second.View().Serving)
		if first.inCharge {
			t.Fatal("the earlier life leads on")
		}
	}
}

func TestP1AReplicaThatMissedItsLifesConfirmationComesBackToIt(t *testing.T) {
	c, first, second := recoverTwice(t)
	joiner := c.nodes[slices.IndexFunc(c.nodes, func(n *node) bool { return n != first && n != second })]
	joiner.wipe()
	joiner.unconfirmedLife, joiner.apart = true, true
	joiner.start()
	c.until("a second voter", func() bool { return len(joiner.roster.Voters) == 2 })
	c.runFor(time.Second)
	joiner.kill()
	second.unconfirmedLife = false
	c.runFor(time.Second)
	second.kill()
	confirmFirst(c, first)
	joiner.start()
	c.until("it to yield", func() bool { return joiner.state.SupersededBy != "" })
	second.start()
	c.until("the later life to serve", func() bool { return second.View().Serving == nil && joiner.View().Serving == nil })
	if first.inCharge {
		t.Fatal("the earlier life leads on")
	}
}
