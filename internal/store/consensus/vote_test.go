package consensus

import (
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/internal/store/chore"
)

// A candidate that wins on the other two votes, and is killed before its term is on disk, could win
// the same term again with a shorter log. A follower's entry from the first time would then
// outrank what was committed the second time.
func TestACandidateKilledBeforeItsTermIsSavedLosesNothingCommitted(t *testing.T) {
	for seed := range uint64(10) {
		c := newCluster(t, seed, 3)
		ahead, candidate, behind := c.roles()
		c.idle = true
		c.runFor(time.Second)

		// Some entries reach one disk, and the candidate's memory.
		c.isolate(behind)
		c.idle, candidate.diskDelay = false, time.Hour
		c.runFor(200 * time.Millisecond)
		term := ahead.state.Term
		ahead.kill()
		ahead.start()
		clear(c.cut)

		// It campaigns, and only the follower that is ahead hears the outcome.
		c.reaches(3*time.Second, func() bool {
			ahead.campaignAt, behind.campaignAt = c.now+time.Hour, c.now+time.Hour
			behind.diskDelay = 20 * time.Millisecond // so the cut comes before its vote leaves
			c.cut[[2]*node{candidate, behind}] = behind.state.Term > term
			return ahead.last.Term > term
		})
		c.runFor(20 * time.Millisecond)
		candidate.kill()
		clear(c.cut)

		c.isolate(ahead)
		candidate.diskDelay, behind.diskDelay = 0, 0
		candidate.start()
		// The two learn each other's runs, but every hello that would tell the candidate the term is lost.
		for _, way := range [][2]*node{{candidate, behind}, {behind, candidate}} {
			c.cut[way] = true
			c.runFor(helloEvery + 2*TickEvery)
			c.cut[way] = false
		}
		behind.helloTimer = chore.Timer(c.now + time.Second)
		before := c.committed()
		c.until("new entries", func() bool { return c.committed() >= before+2 })
		candidate.kill()
		if behind.last.Before(ahead.last) {
			c.broken("a log that ends at %v and lacks committed entries outranks one that ends at %v", ahead.last, behind.last)
		}
		clear(c.cut)
		ahead.resetElection()
		c.converge()
	}
}

func TestACandidateAsksForVotesWhileItSavesItsTermAndLeadsOnlyAfter(t *testing.T) {
	for seed := range uint64(10) {
		c := newCluster(t, seed, 3)
		old, candidate, other := c.roles()
		c.idle = true
		c.runFor(time.Second)
		term := old.state.Term
		candidate.diskDelay = 5 * time.Second
		old.kill()
		old.start()
		c.until("both votes", func() bool {
			old.campaignAt, other.campaignAt = c.now+time.Hour, c.now+time.Hour
			return old.savedTerm > term && other.savedTerm > term
		})
		if c.runFor(100 * time.Millisecond); candidate.savedTerm > term {
			c.broken("the votes were asked for only once the term was saved")
		}
		if candidate.isLeader {
			c.broken("it leads a term that it has not saved")
		}
		candidate.diskDelay = 0
		c.converge()
	}
}
