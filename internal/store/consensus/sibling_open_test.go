package consensus

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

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
	var wrong error
	if second.inCharge {
		wrong = errors.New("a life that was never confirmed leads beside the confirmed one")
	}
	testkit.KnownBug(t, 252, wrong)
}

// Of two confirmed lives the later stands.
func TestP1ALaterLifeStandsIfItStopsJustAfterItsConfirmation(t *testing.T) {
	stopAfter := func(d time.Duration) error {
		c, first, second := recoverTwice(t)
		if second.unconfirmedLife = false; d > 0 {
			c.runFor(d)
		}
		second.kill()
		first.start()
		c.until("the first life's lead", func() bool { return first.inCharge })
		first.unconfirmedLife = false
		c.runFor(time.Second)
		second.unconfirmedLife = true // its App knows of the confirmation only once there is a leader
		second.start()
		c.runFor(10 * time.Second)
		if second.state.SupersededBy != "" {
			return errors.New("the later confirmed life has yielded for good to the earlier")
		}
		c.must(second.View().Serving)
		return nil
	}
	if err := stopAfter(time.Second); err != nil {
		t.Fatalf("with a second to save the confirmation: %v", err)
	}
	testkit.KnownBug(t, 252, stopAfter(0))
}
