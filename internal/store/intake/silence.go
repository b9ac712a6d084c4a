package intake

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/store/draft"
	"github.com/larchpoint/plimsoll/internal/store/flow"
	"github.com/larchpoint/plimsoll/internal/store/ledger"
	"github.com/larchpoint/plimsoll/internal/store/silence"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// The leader drops a producer that confirms only landed events, once that has been silent for its time. The ledger says who
// may be dropped, and nothing in this file bears on safety. It only keeps healthy hosts from being dropped.
const (
	// entryDrops limits the drops in one entry, which must fit in a frame.
	entryDrops = 1024
	// A leader whose commits take longer than slowCommit is falling behind.
	slowCommit = time.Second
	// catchUpTime is how long a leader goes on doubting silences after it has fallen behind or turned a host away.
	catchUpTime = 3 * time.Second
	// longestDoubt limits how long one host is spared because others are heard late. A few bad links could otherwise spare it for good.
	longestDoubt = 30 * time.Second
	// searchTime is what a host may spend on a replica that does not answer. A new or woken leader adds it to the time of each host that it has yet to hear.
	searchTime = 2500 * time.Millisecond
	// A host that a new leader has yet to hear is spared until arrivalGap after another such host has found the leader.
	arrivalGap = time.Second
)

// dropper is what a leader keeps for dropping silent hosts. Its times are boot times.
type dropper struct {
	watch *silence.Watch
	// offers has the sessions whose epochs may be dropped once they have landed more, or once the cell's level has risen.
	offers []*Session
	// lastArrival is when this leader last heard, for the first time, a producer that it could already drop.
	lastArrival time.Duration
	// lastReturn is when it last had a hello from any producer that had been silent.
	lastReturn time.Duration
	// late counts the hosts that have broken a long silence since lateSince.
	late      int
	lateSince time.Duration
}

// newDropper watches every producer that the ledger allows a new leader to drop.
func newDropper(applied *ledger.Ledger, now clock.Now) dropper {
	watch := silence.NewWatch()
	for _, p := range applied.Minimum() {
		if limit := applied.FenceAfter(p); limit > 0 {
			watch.LookAt(p.Producer, now.Boot+limit)
		}
	}
	return dropper{watch: watch}
}

// watchSession follows a session that has just been admitted, if its journal offers that its epoch be dropped.
func (t *leaderTerm) watchSession(s *Session, now clock.Now) {
	if t.head.FenceAfter(s.head) > 0 {
		t.drops.watch.LookAt(s.head.Producer, now.Boot)
	} else if s.seat.Offer.Made() {
		t.drops.offers = append(t.drops.offers, s)
	}
}

// acceptOffers makes an epoch droppable in the entry that lands the last event which its journal had confirmed.
func (c *Core) acceptOffers(d *draft.Draft) {
	t := c.term
	const sweepEvery = 1024 // entries; at the first level, only closed sessions leave the list
	if d.Head.Level() == cell.FirstLevel && d.Index%sweepEvery != 0 {
		return
	}
	t.drops.offers = slices.DeleteFunc(t.drops.offers, func(s *Session) bool {
		p := s.head
		if s.send == nil || p.Left() || p.Closed {
			return true
		}
		terms := s.seat.Offer.Terms(d, p.Seq)
		if terms == nil || s.applied == nil { // an epoch cannot be named in the entry that enrols it
			return false
		}
		d.Name(p, &wire.Naming{Runs: p.Runs.From(p.Seq).Wire(), Droppable: terms})
		t.drops.watch.LookAt(p.Producer, d.Now.Boot)
		return true
	})
}

// heardHello counts a hello as word from its journal's epoch, even if the hello will be refused. s is nil if it has no session.
func (t *leaderTerm) heardHello(hello *wire.Hello, s *Session, now clock.Now) {
	for _, p := range t.head.Members(hello.GetHost()) {
		if from := t.presence[p.Producer].silentFrom(); from == 0 || now.Boot-from >= flow.SilentAfter {
			t.drops.lastReturn = now.Boot
		}
		if t.head.FenceAfter(p) == 0 || !speaksFor(hello, p) {
			continue
		}
		at := t.presenceOf(p)
		if at.quietFrom == 0 && len(at.sessions) == 0 {
			t.drops.lastArrival = now.Boot
		} else if len(at.sessions) == 0 {
			t.heardAfter(at.quietFrom, now)
		}
		at.quietFrom, at.greeter = max(at.quietFrom, now.Boot), s
	}
}

// speaksFor reports whether a hello is from p's own journal. A copy of that journal, or the host's new one, does not show that the original is alive.
func speaksFor(hello *wire.Hello, p *ledger.Producer) bool {
	if len(hello.Epochs) == 0 {
		return false
	}
	present := hello.Epochs[len(hello.Epochs)-1]
	return !present.Copy && bytes.Equal(present.JournalId, p.Enrolled.JournalId)
}

// heardAfter takes word from a host whose silence had counted from a time. If many hosts are heard after long silences, the
// network or the hosts' machines are overloaded, which no queue of the leader shows. Other silences then prove no death either.
func (t *leaderTerm) heardAfter(quietFrom time.Duration, now clock.Now) {
	const least, oneIn = 4, 200 // of the cell's hosts
	if now.Boot-quietFrom < flow.SilentAfter {
		return
	}
	d := &t.drops
	if now.Boot-d.lateSince > catchUpTime {
		d.late, d.lateSince = 0, now.Boot
	}
	if d.late++; d.late >= max(least, len(t.head.Minimum())/oneIn) {
		d.watch.Doubt(now.Boot + catchUpTime)
	}
}

// overloaded notes that the leader is behind, or has no room for some host. Any host's silence may then be the leader's fault.
func (t *leaderTerm) overloaded(now clock.Now) { t.drops.watch.Excuse(now.Boot + catchUpTime) }

// searchEnds is when every healthy host that began to look for the leader at a time has found it. A large cell needs longer
// than one host's search only if its hosts are a crowd, and then they are still arriving.
func (t *leaderTerm) searchEnds(from time.Duration) time.Duration {
	return min(from+flow.ReconnectTime(len(t.head.Minimum())), max(from+searchTime+passAfter, t.drops.lastReturn+arrivalGap))
}

// doubtSilences excuses a leader that is new, has just woken, or is falling behind.
func (c *Core) doubtSilences(now clock.Now) {
	t := c.term
	t.drops.watch.Excuse(t.searchEnds(max(t.began, t.woke)))
	if c.fallingBehind(now) {
		t.overloaded(now)
	}
}

// fallingBehind reports whether hosts' messages may be waiting for the leader, unread.
func (c *Core) fallingBehind(now clock.Now) bool {
	return c.term.waiting(now) > slowCommit || c.cfg.Crowded != nil && c.cfg.Crowded()
}

// nextSilent returns a producer that should be dropped now, or nil. On the way, it puts off those that have been heard.
func (c *Core) nextSilent(now clock.Now) *ledger.Producer {
	t := c.term
	for {
		id, due := t.drops.watch.Due(now.Boot)
		if !due {
			return nil
		}
		p := t.head.Producer(id)
		if t.head.FenceAfter(p) == 0 {
			t.drops.watch.Forget(id)
			continue
		}
		next := c.lookAtSilence(p, now)
		if next <= now.Boot {
			return p
		}
		t.drops.watch.LookAt(id, next)
	}
}

var errUnheard = errors.New("the leader has not heard this connection for a while")

// lookAtSilence returns when to look at p again, which is no later than now if p should be dropped.
//
// Half way to the drop, it ends p's connections. On a lossy link, TCP can back off for seconds in one direction while the
// host still hears the leader, and so sees nothing wrong. A new connection starts afresh.
func (c *Core) lookAtSilence(p *ledger.Producer, now clock.Now) time.Duration {
	t := c.term
	limit, at := t.head.FenceAfter(p), t.presenceOf(p)
	if at.greeter != nil && at.greeter.greeting == "" {
		at.greeter = nil
	}
	if at.greeter != nil || c.hasLapsed(p.Host) {
		return now.Boot + limit/10
	}
	quietFrom, listening := at.silentFrom(), max(t.began, t.woke)
	if spared := min(t.drops.watch.DoubtedUntil(), max(quietFrom, listening)+limit+longestDoubt); now.Boot < spared {
		return spared
	}
	if quietFrom <= listening {
		return max(listening+searchTime+limit, t.drops.lastArrival+arrivalGap)
	}
	limit = max(limit, 3*t.schedule.Pace()) // a host that keeps to the pace is never half way
	if halfWay := quietFrom + limit/2; now.Boot < halfWay {
		return halfWay
	}
	if len(at.sessions) == 0 {
		return quietFrom + limit
	}
	for _, s := range slices.Clone(at.sessions) {
		c.refuse(s, wire.RefusalKind_REFUSAL_RESYNC, errUnheard)
	}
	return max(quietFrom+limit, now.Boot+limit/5) // if the leader was excused until now, the host still needs time to connect
}

// quietFrom is when the host's silence begins to count: after its last message, and any rest that it may be keeping to.
func (s *Session) quietFrom() time.Duration { return s.pulse.HeardAt() + s.pulse.Excused() }

// dropSilent is the last step of an entry.
func (c *Core) dropSilent(d *draft.Draft) {
	c.acceptOffers(d)
	for range entryDrops {
		p := c.nextSilent(d.Now)
		if p == nil {
			return
		}
		d.Drop(p)
	}
}

func (c *Core) hasLapsed(host string) bool {
	if c.cfg.Lapsed == nil {
		return false
	}
	_, lapsed := c.cfg.Lapsed(host)
	return lapsed
}
