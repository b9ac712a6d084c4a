package intake

import (
	"maps"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/store/ledger"
	"github.com/larchpoint/plimsoll/internal/store/stall"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

var rooms = map[room]cell.Room{ample: cell.RoomAmple, tight: cell.RoomReserve, full: cell.RoomFull}

// Watermark returns the applied watermark and who holds it. Only the leader knows why.
func (c *Core) Watermark(now clock.Now) (cell.Watermark, error) {
	return c.watermarkHeldBy(func(*ledger.Producer) bool { return true }, now)
}

// watermarkHeldBy is Watermark with only the producers for which counts is true.
func (c *Core) watermarkHeldBy(counts func(*ledger.Producer) bool, now clock.Now) (cell.Watermark, error) {
	t := c.term
	if t == nil {
		return cell.Watermark{}, errNotLeader
	}
	v := c.view(now)
	w := cell.Watermark{
		Watermark: c.applied.Watermark(), Cursor: cell.Cursor{Cell: c.id.Cell, Life: c.id.Life, Index: c.index + 1},
		CellClock: t.cellClock, BacklogEvents: t.backlogEvents(now), Troubles: v.Troubles(t.doubtingCopy, c.awaitsProof(now)),
	}
	if cutoff := c.applied.Cutoff(); cutoff > w.Watermark {
		w.Cutoff, w.Passed = cutoff, c.applied.CountPassed()
	}
	w.SecondsLeft = t.backlog.SecondsToLand(w.BacklogEvents)
	w.HeldBy = v.Holders(counts, w.SecondsLeft)
	if t.schedule.Rest() > 0 {
		w.HeldBy = v.AppendAbsent(w.HeldBy, maps.Values(t.absent), counts)
	}
	return w, nil
}

// ListHosts describes the chosen producers. Only the leader knows which are connected.
func (c *Core) ListHosts(q stall.HostQuery, now clock.Now) (*stall.HostList, error) {
	if c.term == nil {
		return nil, errNotLeader
	}
	v := c.view(now)
	return v.ListHosts(q), nil
}

// Hosts describes every epoch of a host, or of all if host is empty.
func (c *Core) Hosts(host string, now clock.Now) ([]cell.Host, error) {
	list, err := c.ListHosts(stall.HostQuery{Host: host}, now)
	if err != nil {
		return nil, err
	}
	return list.Page().Hosts, nil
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
	Passed        int         // producers, by the cutoff
	stall.Count               // of the producers in the minimum, by reason
	Furthest      cell.Holder // the producer with the lowest bound
	Troubles      []cell.Trouble
	Ahead         time.Duration // of the watermark, over the clocks
}

// Load describes the leader. In a large cell its Count is not yet Done, and needs calls of CountMore.
func (c *Core) Load(now clock.Now) Load {
	t := c.term
	if t == nil {
		return Load{Readers: c.Readers()}
	}
	v := c.view(now)
	load := Load{
		Readers: c.Readers(), Room: rooms[t.room], RoomBytes: max(t.free-t.reserve, 0),
		Sessions: len(t.sessions), Pace: t.schedule.Pace(), QueuedBytes: t.queuedBytes, PushingBack: t.room != ample,
		BacklogEvents: t.backlogEvents(now), Troubles: v.Troubles(t.doubtingCopy, c.awaitsProof(now)), Ahead: max(v.Ahead(), 0),
		Passed: c.applied.CountPassed(),
	}
	load.Count, load.Furthest = v.BeginCount(), v.Furthest()
	v.CountMore(&load.Count)
	return load
}

// CountMore takes one short step of a Load's count. If the term has ended, it empties the count.
func (c *Core) CountMore(count *stall.Count, now clock.Now) {
	if c.term == nil {
		*count = stall.Count{}
		return
	}
	v := c.view(now)
	v.CountMore(count)
}

func (t *leaderTerm) backlogEvents(now clock.Now) (events uint64) {
	for s := range t.backlog.Sessions {
		if t.connection(s.applied.Producer, now) == s {
			events += s.unlanded()
		}
	}
	return events
}

func (s *Session) unlanded() uint64 {
	return s.report.SavedSeq - min(s.report.SavedSeq, uint64(s.applied.Seq))
}

// waiting is the age of the oldest entry that has not committed, or zero.
func (t *leaderTerm) waiting(now clock.Now) time.Duration {
	if len(t.flights) == 0 {
		return 0
	}
	return now.Boot - t.flights[0].proposedAt
}

// view gives package stall the leader's present state.
func (c *Core) view(now clock.Now) stall.View {
	t := c.term
	return stall.View{
		Leader: leaderMemory{c}, Applied: c.applied, Published: c.id.Published, Now: now, CellClock: t.cellClock, Clocks: t.clocks.Verdict(),
		Uncommitted: t.waiting(now), LastCommit: t.lastCommitTook, Rest: t.schedule.Rest(),
		Refusals: t.refusals, Replicas: c.cfg.Replicas, Lapsed: c.cfg.Lapsed,
	}
}

// leaderMemory implements stall.Leader.
type leaderMemory struct{ *Core }

func (m leaderMemory) Connection(id event.Producer, now clock.Now) (stall.Connection, bool) {
	s := m.term.connection(id, now)
	if s == nil && m.term.presence[id].journalAtWork(now) {
		const detail = "the host is beginning its epoch, reading the cell's log or waiting for its disk"
		return stall.Connection{Applied: m.applied.Producer(id), Backlog: true, Detail: detail}, true
	} else if s == nil {
		return stall.Connection{}, false
	}
	return stall.Connection{
		Applied: s.applied, AgentVersion: s.agentVersion, Trouble: s.report.Trouble, Detail: s.report.Detail, Since: s.since,
		Unlanded: s.unlanded(), Backlog: s.account.HasBacklog(), Queued: len(s.queue) > 0, BoundInFlight: s.head.Bound > s.applied.Bound,
		LacksRoom: m.lacksRoom(s), PastHorizon: m.tooFarAhead(s), AwaitsRetries: s.report.AwaitsRetries, SlowLink: s.pulse.SlowLink(now),
		AwaitsBiller: len(s.queue) > 0 && m.awaitsBiller(s, now),
		ClockBehind:  s.clockBehind(m.term.cellClock, now), MaxSkew: s.maxSkew(), Grace: s.grace, Excused: s.pulse.Excused(), RisenAt: s.presence.risenAt,
	}, true
}

func (m leaderMemory) LastHeard(id event.Producer) event.Time {
	at := m.term.presence[id]
	if at == nil {
		return event.Unset
	}
	heard := at.heard
	for _, s := range at.sessions {
		heard = max(heard, s.heard)
	}
	return heard
}

func (m leaderMemory) AwaitsWelcome(host string) bool { return len(m.term.greetings[host]) > 0 }

func (m leaderMemory) HearsAgent(host string, now clock.Now) bool {
	for _, p := range m.applied.Epochs(host) {
		at := m.term.presence[p.Producer]
		if at.hostAtWork(now) || at != nil && slices.ContainsFunc(at.sessions, func(s *Session) bool { return s.agentOf != "" && !s.silent(now) }) {
			return true
		}
	}
	return slices.ContainsFunc(m.term.greetings[host], func(s *Session) bool { return s.agentOf != "" })
}
