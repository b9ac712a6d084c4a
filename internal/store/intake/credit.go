package intake

import (
	"cmp"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// Backlog moves on credit, which goes to the oldest bounds first until the budget is spent. A
// session's share, granted or queued, is in proportion to its backlog. So every share spans about
// the same event time, all bounds rise together, and the oldest window closes first.
const (
	creditBudget = 24 << 20
	topShare     = 4 << 20
	leastShare   = 256 << 10
	// Credit cannot be taken back, but what lies unused this long stops counting against the
	// budget, and its holder gets no more until it sends.
	creditLease = 250 * time.Millisecond
	// A round of grants sorts all who want credit, so with thousands of them the rounds are fewer.
	grantEvery, grantEach = 2 * time.Millisecond, 5 * time.Microsecond
)

// account is a session's backlog, by the Load of its batches.
type account struct {
	credit, received int64
	queuedBacklog    int64
	lastBlock        int64
	activeAt         time.Duration // the last grant or backlog batch
	wanting          bool          // is in leaderTerm.wanting
}

func (a *account) spend(bytes int, now clock.Now) {
	a.received += int64(bytes)
	a.lastBlock, a.activeAt = int64(bytes), now.Boot
}

func (a *account) sitting(now clock.Now) bool {
	return a.credit > a.received && now.Boot-a.activeAt > creditLease
}

// charge is what s takes from the budget. Any unused credit lets a host send a whole block.
func (s *Session) charge(now clock.Now) int64 {
	if s.credit <= s.received || s.sitting(now) {
		return s.queuedBacklog
	}
	return s.queuedBacklog + int64(min(uint64(max(s.credit-s.received, s.lastBlock)), s.report.BacklogBytes))
}

func (s *Session) hasBacklog() bool {
	return s.send != nil && (s.report.BacklogBytes > 0 || slices.ContainsFunc(s.queue, func(b *batch) bool { return b.Backlog }))
}

// compareBacklogs puts the oldest bound first, except that small backlogs go before the rest. A live
// host that has stalled for a few seconds would otherwise wait out a whole return.
func compareBacklogs(a, b *Session) int {
	switch {
	case a.smallBacklog() == b.smallBacklog():
		return cmp.Compare(a.head.Bound, b.head.Bound)
	case a.smallBacklog():
		return -1
	}
	return 1
}

func (s *Session) smallBacklog() bool {
	return s.report.BacklogBytes <= leastShare && s.queuedBacklog <= leastShare
}

func (t *leaderTerm) enlist(s *Session) {
	if !s.wanting && s.hasBacklog() {
		s.wanting, t.wanting = true, append(t.wanting, s)
	}
}

func (c *Core) grant(now clock.Now) {
	t := c.term
	if len(t.wanting) == 0 || now.Boot-t.grantedAt < max(grantEvery, time.Duration(len(t.wanting))*grantEach) {
		return
	}
	t.grantedAt = now.Boot
	whole, backlog := c.credit(), 0.0
	budget := whole
	t.wanting = slices.DeleteFunc(t.wanting, func(s *Session) bool {
		if s.wanting = s.hasBacklog(); s.wanting && !c.heldBack(s) {
			budget -= s.charge(now)
			if !s.sitting(now) {
				backlog += float64(s.report.BacklogBytes)
			}
		}
		return !s.wanting
	})
	slices.SortStableFunc(t.wanting, compareBacklogs)
	for _, s := range t.wanting {
		if budget <= 0 {
			return
		}
		if s.report.BacklogBytes == 0 || s.sitting(now) || c.heldBack(s) {
			continue
		}
		share := min(max(int64(float64(whole)*float64(s.report.BacklogBytes)/backlog), leastShare), topShare, whole)
		// Small top-ups would each cost a message.
		if credit := s.received - s.queuedBacklog + share; credit > s.received && credit-s.credit >= share/4 ||
			s.credit <= s.received && s.queuedBacklog == 0 {
			budget += s.charge(now)
			s.credit, s.activeAt = credit, now.Boot
			budget -= s.charge(now)
			c.tell(s, nil, now)
		}
	}
}

// measureRate keeps the rate at which backlog lands, over the last few seconds of its landing.
func (t *leaderTerm) measureRate(now clock.Now) {
	elapsed := now.Boot - t.ratedAt
	if elapsed < time.Second {
		return
	}
	rate := t.backlogLanded / elapsed.Seconds()
	if t.backlogPerSec >= 1 && len(t.wanting) > 0 {
		rate = (rate + t.backlogPerSec) / 2
	}
	t.backlogPerSec, t.backlogLanded, t.ratedAt = rate, 0, now.Boot
}
