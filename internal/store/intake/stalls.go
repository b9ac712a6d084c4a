package intake

import (
	"fmt"
	"strings"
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

// While an entry has waited this long to commit, no host's bound can land.
const (
	slowCommit = 2 * time.Second
	storeSlow  = "the followers are slow to take the leader's entries"
	// A bound that has stood this long is not healthy, whatever else is known. It is three of the
	// longest paces.
	stuckAfter  = 3 * time.Second
	storeBusy   = "its events wait in the leader's queue"
	notArriving = "it is connected, but its bounds do not arrive: its link or the leader's may be overloaded"
)

var states = map[wire.State]cell.State{
	wire.State_STATE_LIVE: cell.StateLive, wire.State_STATE_FENCED: cell.StateFenced,
	wire.State_STATE_RETIRED: cell.StateRetired, wire.State_STATE_LOST: cell.StateLost,
}

// Watermark returns the applied watermark and who holds it. Only the leader knows why.
func (c *Core) Watermark(now clock.Now) (cell.Watermark, error) {
	t := c.tenure
	if t == nil {
		return cell.Watermark{}, errNotLeader
	}
	w := cell.Watermark{
		Watermark: c.applied.Watermark(), Cursor: cell.Cursor{Cell: c.id.Cell, Life: c.id.Life, Index: c.index + 1},
		HeldBy: []cell.Holder{}, CellClock: t.cellClock, BacklogEvents: t.backlogEvents(now),
	}
	if t.backlogPerSec >= 1 {
		w.SecondsLeft = float64(w.BacklogEvents) / t.backlogPerSec
	}
	for p := range c.applied.ByBound() {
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
	return w, nil
}

// Hosts describes every epoch of a host, or of all if host is empty. Only the leader knows which
// are connected.
func (c *Core) Hosts(host string, now clock.Now) ([]cell.Host, error) {
	if c.tenure == nil {
		return nil, errNotLeader
	}
	hosts := []cell.Host{}
	producers := c.applied.Epochs(host)
	if host == "" {
		producers = c.applied.Producers()
	}
	for _, p := range producers {
		h := cell.Host{Producer: p.Producer, State: states[p.State], LandedSeq: p.Seq, Bound: p.Bound}
		if !p.Left() {
			why := c.explain(p, now)
			h.Connected, h.Reason = c.tenure.connection(p.Producer, now) != nil, why.Reason
			if host != "" { // for thousands of hosts, the words would be most of the reply
				h.Detail, h.Remedy = why.Detail, c.remedy(why)
			}
		}
		hosts = append(hosts, h)
	}
	return hosts, nil
}

// Load is what the leader has in hand. It is zero on other replicas.
type Load struct {
	Sessions      int
	Pace          time.Duration // between each host's live messages
	QueuedBytes   int
	PushingBack   bool // the store is too full to take every host's events
	BacklogEvents uint64
	Reasons       map[cell.Reason]int // counts the producers in the minimum
	Furthest      cell.Holder         // the one with the lowest bound
}

// Load looks at every producer in the minimum.
func (c *Core) Load(now clock.Now) Load {
	t := c.tenure
	if t == nil {
		return Load{}
	}
	load := Load{
		Sessions: len(t.sessions), Pace: t.pacer.pace, QueuedBytes: t.queuedBytes, PushingBack: t.room != ample,
		BacklogEvents: t.backlogEvents(now), Reasons: map[cell.Reason]int{},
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

func (t *tenure) backlogEvents(now clock.Now) (events uint64) {
	for _, s := range t.wanting {
		if t.connection(s.applied.Producer, now) == s {
			events += s.unlanded()
		}
	}
	return events
}

// connection returns the producer's newest session that is not silent, or nil.
func (t *tenure) connection(id event.Producer, now clock.Now) (newest *Session) {
	if at := t.presence[id]; at != nil {
		for _, s := range at.sessions {
			if now.Boot-s.heardAt < silentAfter {
				newest = s
			}
		}
	}
	return newest
}

func (s *Session) unlanded() uint64 {
	return s.report.SavedSeq - min(s.report.SavedSeq, uint64(s.applied.Seq))
}

func (s *Session) watchBound(now clock.Now) {
	if at := s.presence; at != nil && s.applied.Bound > at.bound {
		at.bound, at.risenAt = s.applied.Bound, now.Boot
	}
}

// stuck reports whether the landed bound is old and not rising. Reconnecting does not change that.
func (t *tenure) stuck(s *Session, now clock.Now) bool {
	at := s.presence
	return s.applied.Bound == at.bound && t.cellClock.Sub(at.bound) > stuckAfter && (at.risenAt == 0 || now.Boot-at.risenAt > stuckAfter)
}

const (
	storeFull     = "the store is too full to take its events"
	awaitsConfirm = "it has events for sealed windows that it never saw land, and keeps them until the recovery is confirmed"
)

// explain says why the bound of a producer in the minimum is where it is.
func (c *Core) explain(p *ledger.Producer, now clock.Now) cell.Holder {
	s := c.tenure.connection(p.Producer, now)
	if s == nil {
		return c.explainAbsence(p)
	}
	s = s.presence.slowest(s, now)
	h := cell.Holder{Producer: p.Producer, Bound: p.Bound, Since: s.since, Detail: s.report.Detail}
	if s.hasBacklog() {
		h.BacklogEvents = s.unlanded()
	}
	stuck := c.tenure.stuck(s, now)
	switch trouble := s.report.Trouble; {
	case trouble == wire.Trouble_TROUBLE_DAMAGED:
		h.Reason = cell.Damaged
	case trouble == wire.Trouble_TROUBLE_FORKED:
		h.Reason = cell.Forked
	case trouble == wire.Trouble_TROUBLE_UNCONFIRMED:
		h.Reason, h.Detail, h.BacklogEvents = cell.Backlog, awaitsConfirm, s.unlanded()
	case c.heldBack(s) && (s.unlanded() > 0 || len(s.queue) > 0):
		h.Reason, h.Detail, h.BacklogEvents = cell.Backlog, storeFull, s.unlanded()
	case s.hasBacklog():
		h.Reason = cell.Backlog
	case p.State == wire.State_STATE_FENCED:
		h.Reason = cell.Fenced
	case trouble == wire.Trouble_TROUBLE_CLOCK:
		h.Reason = cell.Clock
	case trouble == wire.Trouble_TROUBLE_HOLD:
		h.Reason = cell.Hold
	case c.tenure.waiting(now) > slowCommit:
		h.Reason, h.Detail, h.BacklogEvents = cell.Backlog, storeSlow, s.unlanded()
	case stuck && (len(s.queue) > 0 || s.head.Bound > p.Bound):
		h.Reason, h.Detail, h.BacklogEvents = cell.Backlog, storeBusy, s.unlanded()
	case stuck:
		h.Reason, h.Detail, h.Since = cell.Unreachable, notArriving, p.Bound
	default:
		h.Reason, h.Since = cell.Healthy, event.Unset
	}
	return h
}

// explainAbsence reads the reason from the host's later epochs, so that a new leader gives it too.
func (c *Core) explainAbsence(p *ledger.Producer) cell.Holder {
	h := cell.Holder{Producer: p.Producer, Bound: p.Bound, Reason: cell.Unreachable, Since: p.Bound}
	if at := c.tenure.presence[p.Producer]; at != nil {
		h.Since = at.heard
		for _, s := range at.sessions {
			h.Since = max(h.Since, s.heard)
		}
	}
	if p.State == wire.State_STATE_FENCED {
		h.Reason, h.Detail = cell.Fenced, "not connected"
	}
	for _, later := range c.applied.Epochs(p.Host) {
		switch branch := later.Enrolled.Branch; {
		case later.Epoch <= p.Epoch:
		case event.Epoch(branch.GetEpoch()) != p.Epoch:
			h.Detail = fmt.Sprintf("the host has since enrolled another journal, as epoch %d", later.Epoch)
		case event.Seq(branch.Seq) > p.Seq:
			h.Reason = cell.Damaged
			h.Detail = fmt.Sprintf("seq %d to %d have not landed; the events after them went to epoch %d", p.Seq+1, branch.Seq, later.Epoch)
			return h
		default:
			h.Reason = cell.Forked
			h.Detail = fmt.Sprintf("a copy of the journal forked after seq %d and went on as epoch %d", branch.Seq, later.Epoch)
			return h
		}
	}
	return h
}

func (c *Core) remedy(h cell.Holder) string {
	if h.Reason == cell.Healthy && !c.applied.Unconfirmed() {
		return ""
	}
	store := "--store " + strings.Join(c.cfg.Replicas(), ",")
	adopt := fmt.Sprintf("`plimsoll host adopt --from DIR %s`", store)
	lose := fmt.Sprintf("`plimsoll host declare-lost %s --epoch %d --reason TEXT --yes %s`", h.Host, h.Epoch, store)
	if h.Detail == notArriving {
		return "check the host's cores and link, and the leader's"
	}
	if strings.Contains(h.Detail, wire.AnswerCommand) {
		return fmt.Sprintf("if another copy of the journal exists, land it with %s; if the host still asks, answer it with `%s`", adopt, wire.AnswerCommand)
	}
	switch h.Reason {
	case cell.Healthy:
		return fmt.Sprintf("the cell was recovered; once every host has reconnected or been adopted, run `plimsoll cell recover --confirm %s`", store)
	case cell.Backlog:
		if h.Detail == awaitsConfirm {
			return "if it had been declared lost before the recovery, or a copy of its journal had shipped in its place, declare it lost; " + ConfirmAdvice
		}
		if h.Detail == storeSlow || h.Detail == storeBusy {
			return "check the replicas' cores, disks and links"
		}
		if h.Detail == storeFull {
			return "give the replicas more disk or a higher --max-bytes, lower --retain, or delete a registered reader that has stopped"
		}
		return "wait for the backlog to land"
	case cell.Hold:
		return "wait for the hold to end or expire, or restart the host's agent"
	case cell.Clock:
		return "correct the host's clock"
	case cell.Forked:
		return fmt.Sprintf("if another copy of the journal exists, land it with %s; if none does, run %s", adopt, lose)
	case cell.Damaged:
		return fmt.Sprintf("if an intact copy of the journal exists, land it with %s; if none does, run %s", adopt, lose)
	default:
		return fmt.Sprintf("bring the host's agent back, or land its journal with %s; only if its disk is destroyed, run %s", adopt, lose)
	}
}

// waiting is the age of the oldest entry that has not committed, or zero.
func (t *tenure) waiting(now clock.Now) time.Duration {
	if len(t.flights) == 0 {
		return 0
	}
	return now.Boot - t.flights[0].proposedAt
}
