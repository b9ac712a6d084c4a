package intake

import (
	"cmp"
	"fmt"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/store/ledger"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// A list of holders has the lowest leastHolders bounds, and goes on up to the first healthy one.
// In a recovered cell it also has all that keep the cell from serving, healthy or not.
const leastHolders, mostHolders = 10, 1000

const (
	// While an entry has waited this long to commit, no host's bound can land.
	slowCommit = 2 * time.Second
	// A bound that has stood this long is not healthy, whatever else is known. It is three of the
	// longest paces.
	stuckAfter = 3 * time.Second
)

var states = map[wire.State]cell.State{
	wire.State_STATE_LIVE: cell.StateLive, wire.State_STATE_FENCED: cell.StateFenced,
	wire.State_STATE_RETIRED: cell.StateRetired, wire.State_STATE_LOST: cell.StateLost,
}

var rooms = map[room]cell.Room{ample: cell.RoomAmple, tight: cell.RoomReserve, full: cell.RoomFull}

// Watermark returns the applied watermark and who holds it. Only the leader knows why.
func (c *Core) Watermark(now clock.Now) (cell.Watermark, error) {
	return c.watermarkHeldBy(func(*ledger.Producer) bool { return true }, now)
}

// watermarkHeldBy lists only the producers that count.
func (c *Core) watermarkHeldBy(counts func(*ledger.Producer) bool, now clock.Now) (cell.Watermark, error) {
	t := c.term
	if t == nil {
		return cell.Watermark{}, errNotLeader
	}
	w := cell.Watermark{
		Watermark: c.applied.Watermark(), Cursor: cell.Cursor{Cell: c.id.Cell, Life: c.id.Life, Index: c.index + 1},
		HeldBy: []cell.Holder{}, CellClock: t.cellClock, BacklogEvents: t.backlogEvents(now), Troubles: c.cellTroubles(now),
	}
	if t.backlogPerSec >= 1 {
		w.SecondsLeft = float64(w.BacklogEvents) / t.backlogPerSec
	}
	for p := range c.applied.ByBound() {
		if !counts(p) {
			continue
		}
		h := c.explain(p, now)
		if len(w.HeldBy) == mostHolders || len(w.HeldBy) >= leastHolders && h.Reason == cell.Healthy && p.Bound >= c.id.Published {
			break
		}
		if h.BacklogEvents > 0 { // oldest bounds go first, so backlogs tend to end together
			h.SecondsLeft = w.SecondsLeft
		}
		h.Remedy = c.remedy(h)
		w.HeldBy = append(w.HeldBy, h)
	}
	if t.rest > 0 {
		w.HeldBy = c.appendAbsent(w.HeldBy, counts, now)
	}
	return w, nil
}

// Load is what the leader has in hand. On other replicas it has only Readers.
type Load struct {
	Readers       []cell.ReaderStatus
	Room          cell.Room
	RoomBytes     int64 // until the reserve
	Sessions      int
	Pace          time.Duration // between each host's live messages
	QueuedBytes   int
	PushingBack   bool // the store is too full to take every host's events
	BacklogEvents uint64
	Reasons       map[cell.Reason]int // counts the producers in the minimum
	Furthest      cell.Holder         // the one with the lowest bound
	Troubles      []cell.Trouble
	Ahead         time.Duration // of the watermark, over the clocks
}

// Load looks at every producer in the minimum.
func (c *Core) Load(now clock.Now) Load {
	t := c.term
	if t == nil {
		return Load{Readers: c.Readers()}
	}
	load := Load{
		Readers: c.Readers(), Room: rooms[t.room], RoomBytes: max(t.free-t.reserve, 0),
		Sessions: len(t.sessions), Pace: t.pacer.pace, QueuedBytes: t.queuedBytes, PushingBack: t.room != ample,
		BacklogEvents: t.backlogEvents(now), Reasons: map[cell.Reason]int{}, Troubles: c.cellTroubles(now), Ahead: max(c.ahead(), 0),
	}
	for i, p := range c.applied.Minimum() {
		h := c.explain(p, now)
		load.Reasons[h.Reason]++
		if i == 0 {
			h.Remedy = c.remedy(h)
			load.Furthest = h
		}
	}
	return load
}

func (t *leaderTerm) backlogEvents(now clock.Now) (events uint64) {
	for _, s := range t.wanting {
		if t.connection(s.applied.Producer, now) == s {
			events += s.unlanded()
		}
	}
	return events
}

func (s *Session) unlanded() uint64 {
	return s.report.SavedSeq - min(s.report.SavedSeq, uint64(s.applied.Seq))
}

// stuck reports whether the landed bound is old and not rising. Reconnecting does not change that.
// One that is within its host's grace is not old, as after an enrolment.
func (t *leaderTerm) stuck(s *Session, now clock.Now) bool {
	at := s.presence
	patience := stuckAfter + max(s.excused, t.rest)
	return t.cellClock.Sub(s.applied.Bound) > patience+s.grace && (at.risenAt == 0 || now.Boot-at.risenAt > patience)
}

// explain says why the bound of a producer in the minimum is where it is.
func (c *Core) explain(p *ledger.Producer, now clock.Now) cell.Holder {
	s := c.term.connection(p.Producer, now)
	if s == nil {
		h := c.explainAbsence(p, now)
		if (h.Cause == cell.CauseAbsent || h.Cause == cell.CauseRefused) && c.keptWaiting(p, now) {
			blame(&h, cell.CauseStoreSlow)
		}
		return h
	}
	h := cell.Holder{Producer: p.Producer, Bound: p.Bound, Since: s.since, Detail: s.report.Detail}
	blame(&h, c.causeOf(s, now))
	if s.hasBacklog() || h.Reason == cell.Backlog {
		h.BacklogEvents = s.unlanded()
	}
	switch {
	case h.Reason == cell.Healthy:
		h.Since = event.Unset
	case h.Cause == cell.CauseNotArriving:
		h.Since = p.Bound
	}
	return h
}

// causeOf returns what holds back a connected producer, if anything does.
func (c *Core) causeOf(s *Session, now clock.Now) cell.Cause {
	reported, stuck := troubles[s.report.Trouble], c.term.stuck(s, now)
	slowStore := c.term.waiting(now) > slowCommit || (stuck || s.hasBacklog()) && c.term.lastCommitTook > slowCommit/2
	switch {
	case reported.stops:
		return reported.cause
	case c.lacksRoom(s) && (s.unlanded() > 0 || len(s.queue) > 0):
		return cell.CauseStoreFull
	case c.tooFarAhead(s):
		return cell.CauseAwaitsWatermark
	case slowStore && s.hasBacklog(): // which any host would then build up
		return cell.CauseStoreSlow
	case now.Boot < s.slowUntil && (stuck || s.hasBacklog()):
		return cell.CauseSlowLink
	case s.hasBacklog():
		return cell.CauseBacklog
	case s.applied.State == wire.State_STATE_FENCED && !s.applied.IfIdle: // which ships as ever until it is idle
		return cell.CauseFenced
	case reported.cause != "":
		return reported.cause
	case slowStore:
		return cell.CauseStoreSlow
	case stuck && (len(s.queue) > 0 || s.head.Bound > s.applied.Bound):
		return cell.CauseStoreBusy
	case stuck:
		return cell.CauseNotArriving
	case c.ahead() > AheadAfter:
		return cell.CauseWatermarkAhead
	case c.applied.Unconfirmed():
		return cell.CauseRecoveryUnconfirmed
	}
	return ""
}

// explainAbsence reads the reason from the host's later epochs, so that a new leader gives it too.
func (c *Core) explainAbsence(p *ledger.Producer, now clock.Now) cell.Holder {
	h := cell.Holder{Producer: p.Producer, Bound: p.Bound, Since: p.Bound}
	blame(&h, cell.CauseAbsent)
	if at := c.term.presence[p.Producer]; at != nil {
		heard := at.heard
		for _, s := range at.sessions {
			heard = max(heard, s.heard)
		}
		h.Since = cmp.Or(heard, h.Since)
	}
	if p.State == wire.State_STATE_FENCED {
		blame(&h, cell.CauseFenced)
		h.Detail = "not connected"
	}
	if why, ok := c.term.refusalOf(p.Host, now); ok && !c.superseded(p) {
		blame(&h, cell.CauseRefused)
		h.Detail = "it is turned away: " + why
	}
	if expired, ok := c.lapseOf(p.Host); ok && !c.superseded(p) {
		blame(&h, cell.CauseCertificateExpired)
		h.Detail = fmt.Sprintf("it is turned away, as its certificate expired at %v", event.TimeOf(expired))
	}
	if p.Closed {
		blame(&h, cell.CauseDamaged)
		h.Detail = c.describeDebt(p)
		return h
	}
	for _, later := range c.applied.Epochs(p.Host) {
		switch branch := later.Enrolled.Branch; {
		case later.Epoch <= p.Epoch || isDebt(later):
		case event.Epoch(branch.GetEpoch()) != p.Epoch:
			h.Detail = fmt.Sprintf("the host has since enrolled another journal, as epoch %d", later.Epoch)
		case event.Seq(branch.Seq) > p.Seq:
			blame(&h, cell.CauseDamaged)
			h.Detail = fmt.Sprintf("seq %d to %d have not landed; the events after them went to epoch %d", p.Seq+1, branch.Seq, later.Epoch)
			return h
		default:
			blame(&h, cell.CauseForked)
			h.Detail = fmt.Sprintf("a copy of the journal forked after seq %d and went on as epoch %d", branch.Seq, later.Epoch)
			return h
		}
	}
	return h
}

// describeDebt says which events a closed epoch waits for.
func (c *Core) describeDebt(p *ledger.Producer) string {
	owed := p.Owes.Without(c.applied.Landed(p.Host))
	if seqs := p.Runs.Find(owed); len(seqs) > 0 {
		return fmt.Sprintf("seq %d to %d have not landed, and the journal has gone on under a later epoch without %d of them",
			seqs[0].After+1, seqs[len(seqs)-1].Through, seqs.Count())
	}
	return fmt.Sprintf("it stands for saved events, at least %d, that a journal of this host has lost or could not land", owed.Count())
}

// waiting is the age of the oldest entry that has not committed, or zero.
func (t *leaderTerm) waiting(now clock.Now) time.Duration {
	if len(t.flights) == 0 {
		return 0
	}
	return now.Boot - t.flights[0].proposedAt
}
