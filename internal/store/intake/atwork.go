package intake

import (
	"time"

	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/store/flow"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// A host cannot use its session while it begins an epoch, reads the log or waits for its disk. Meanwhile it sends
// hellos that only ask, so that it does not pass for absent.

// work is the last such hello of a producer's host. The zero value is none.
type work struct {
	until time.Duration // when the hello stops counting
	own   bool          // it came from the producer's own journal
}

// heardAtWork takes a hello that only asks.
func (t *leaderTerm) heardAtWork(hello *wire.Hello, now clock.Now) {
	for _, p := range t.head.Members(agentOf(hello)) {
		at := t.presenceOf(p)
		if speaksFor(hello, p) {
			at.work, at.quietFrom, at.heard = work{now.Boot + flow.SilentAfter, true}, max(at.quietFrom, now.Boot), t.cellClock
		} else if !at.journalAtWork(now) {
			at.work = work{until: now.Boot + flow.SilentAfter}
		}
	}
}

// hostAtWork reports whether any journal of the producer's host has lately said so. at may be nil.
func (at *presence) hostAtWork(now clock.Now) bool { return at != nil && now.Boot < at.work.until }

// journalAtWork is hostAtWork for the producer's own journal.
func (at *presence) journalAtWork(now clock.Now) bool { return at.hostAtWork(now) && at.work.own }
