// Package intake is the state machine of a replica. On every replica it applies entries to the ledger. On the leader
// it also keeps the hosts' sessions, queues their batches, and folds batches and operators' requests into entries.
//
// A batch passes through four calls:
//
//	Checker.Check   decodes it, off the loop
//	Core.Receive    queues it on its session
//	Core.Propose    checks it against the head ledger and puts it in an entry
//	Core.Apply      checks it again, against the applied ledger, and acknowledges it
//
// The leader hands these jobs to packages beside this one:
//
//	enrol      answers a hello
//	checked    checks the events of a batch
//	flow       says who may send, how much and when
//	draft      builds one entry
//	recovery   proposes what a recovered cell needs
//	silence    times the hosts that may be dropped
//	stall      explains the watermark
//
// The invariants are:
//
//  1. The applied ledger depends only on the committed entries, so every replica reaches the same state.
//  2. The leader's head ledger is the applied ledger plus the entries in flight. If a proposal is lost, the term ends.
//  3. A host is told only what the applied ledger says. Even its welcome waits for an entry to commit.
//  4. A batch lands only if it continues its producer's seq and checksum, and has no event below the producer's bound.
//     Only a session that owns an epoch raises that epoch's bound.
//  5. Each request is answered exactly once, at the latest when the term ends.
//
// A Core holds no goroutine, clock, socket or file. Everything but Checker runs on the replica's loop,
// and so do the callbacks, which must not block or call back in.
package intake

import (
	"fmt"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/entry"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/store/celltime"
	"github.com/larchpoint/plimsoll/internal/store/consensus"
	"github.com/larchpoint/plimsoll/internal/store/draft"
	"github.com/larchpoint/plimsoll/internal/store/enrol"
	"github.com/larchpoint/plimsoll/internal/store/fanout"
	"github.com/larchpoint/plimsoll/internal/store/flow"
	"github.com/larchpoint/plimsoll/internal/store/ledger"
	"github.com/larchpoint/plimsoll/internal/store/recovery"
	"github.com/larchpoint/plimsoll/internal/store/stall"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// Config sets up a Core.
type Config struct {
	Retain time.Duration
	// RetainMin, unless it is zero, takes the place of Retain when space is short.
	RetainMin time.Duration
	// Reserve is the free space below which only the producers that hold the watermark may land.
	Reserve int64
	// Credit, if set, replaces the bytes of backlog that may be on their way or queued. AlwaysFanOut
	// asks for copies of any backlog. With these, a few events take the paths of a mass return.
	Credit int64
	// AlwaysFanOut gains only coverage, and its speed was not measured. It is off because copies multiply a host's
	// upload. Only the simulation should turn it on. See journal/163-fan-out.md.
	AlwaysFanOut bool
	// MoreHosts paces the hosts as if there were so many more. It gains only coverage, and only the simulation should set it.
	MoreHosts int
	// Replicas returns the addresses that hosts are told of.
	Replicas func() []string
	// Lapsed, if set, returns when a host's certificate expired, if it is being turned away for that.
	Lapsed func(host string) (time.Time, bool)
	// Announce, if set, is called with what to tell hosts when this replica begins to lead, and with nil when it stops.
	Announce func(*wire.Announcement)
	// Crowded, if set, reports whether hosts are waiting for the replica before they reach the Core, as for a handshake.
	Crowded func() bool
	// Applied, if set, follows each entry that is not void, and each Restore with a nil entry.
	// The entry is valid only during the call.
	Applied func(index uint64, e *entry.Entry)
}

// Core implements consensus.App.
type Core struct {
	cfg Config
	// capacity is what SetCapacity gave, or zero.
	capacity int64
	// id is the identity that Restore gave, with Published raised by any applied correction.
	id consensus.Identity
	// applied is the state after the entry at index.
	applied *ledger.Ledger
	index   uint64
	// appliedAt is the boot time of the last applied entry. It is zero until this process has applied an entry, or has found its disk full.
	appliedAt time.Duration
	// surelyPast is never ahead of the true time, whatever the wall clocks say. It carries on the highest time that the log has made final.
	surelyPast clock.Offset
	// parsed is reused for each entry that is applied.
	parsed entry.Entry
	// leader is the address that Follow last gave, which may be empty.
	leader string
	// term is nil unless this replica leads.
	term *leaderTerm
}

// leaderTerm is what a leader keeps in memory. All of it is dropped when the term ends. Its times are boot times.
type leaderTerm struct {
	// number is Raft's term.
	number uint64
	// began is when the term began, and woke is when the leader last went on after a pause.
	began, woke time.Duration
	heardOwners map[string]bool // of billing databases
	// beganLife is true if this term proposed the first entry of the cell's life, so that no earlier leader has heard a host in that life.
	beganLife bool

	// head is the applied ledger plus every entry in flights.
	head *ledger.Ledger
	// flights has the entries that have been proposed and not yet applied, in order.
	flights []flight
	// proposedAt is when the last entry was proposed, and lastCommitTook is how long the last applied entry was in flight.
	proposedAt, lastCommitTook time.Duration
	series                     draft.Series
	// requests wait for the next entry, in order of arrival.
	requests []request
	turns    turns

	// sessions has every open session. The order has no meaning, but is repeatable.
	sessions []*Session
	// presence has an entry for at least each producer that has had a session in this term.
	presence map[event.Producer]*presence
	// greetings has the sessions whose hellos have not been answered, by host.
	greetings map[string][]*Session
	absent    absentees
	alarms    *flow.Alarms[*Session]
	registrar *enrol.Registrar
	refusals  stall.Refusals
	rivalry   rivalry
	drops     dropper
	cutter    cutter
	// nextFrontierAt is the earliest time at which the leader looks again for producers that the frontier may pass.
	nextFrontierAt time.Duration

	// Each session with queued batches is in ready, in order of arrival, or in deferred if its next batch was
	// backlog or held back at the last look. queuedBytes is the size of all queued batches.
	ready, deferred []*Session
	queuedBytes     int
	// urgent is true if something other than a bound is queued.
	urgent bool
	// overflowed is true if the last entry that took batches had no room for some live ones.
	overflowed bool
	burst      flow.Burst
	schedule   flow.Schedule
	backlog    flow.Backlog[*Session]
	space

	salvager *recovery.Salvager

	// cellClock, clocks, copies and levels are from the last consensus.Pipeline.
	cellClock event.Time
	clocks    *celltime.Keeper
	copies    *fanout.Board
	levels    consensus.Levels
	// clocksPolledAt is when clocks was last offered the hosts' clocks.
	clocksPolledAt time.Duration
	// doubtingCopy is a host of whose journal a copy did not know the time at the last tick, or is empty.
	doubtingCopy string
}

// flight is what the leader must do once a proposed entry has been applied.
type flight struct {
	index      uint64
	proposedAt time.Duration
	// acks has the sessions whose events or seals the entry lands.
	acks []*Session
	// risen has the producers whose bounds the entry raises.
	risen []*presence
	// done has the answers to the entry's requests.
	done []func(error, clock.Now)
	// backlogBytes and backlogEvents measure the entry's backlog.
	backlogBytes, backlogEvents int
}

var _ consensus.App = (*Core)(nil)

// New returns a Core that waits for Restore.
func New(cfg Config) *Core { return &Core{cfg: cfg, applied: ledger.New()} }

// SetReserve replaces Config.Reserve, for a caller that learns the size of its disk after New.
func (c *Core) SetReserve(bytes int64) { c.cfg.Reserve = bytes }

// Ledger is the applied state, which the caller must not change, and the index it has reached.
func (c *Core) Ledger() (*ledger.Ledger, uint64) { return c.applied, c.index }

// Identity is the cell's, as Restore gave it, with any correction to a recovery.
func (c *Core) Identity() consensus.Identity { return c.id }

// Leader reports whether this replica leads and, if not, which one does. That may be unknown.
func (c *Core) Leader() (addr string, self bool) { return c.leader, c.term != nil }

// Restore implements consensus.App.
func (c *Core) Restore(id consensus.Identity, index uint64, data []byte) (err error) {
	state := ledger.New()
	if len(data) > 0 {
		if state, err = ledger.Restore(data); err != nil {
			return err
		}
	}
	c.Follow("", clock.Now{})
	c.id, c.applied, c.index = id, state, index
	c.takeCorrections()
	if c.cfg.Applied != nil {
		c.cfg.Applied(index, nil)
	}
	return nil
}

// Snapshot implements consensus.App.
func (c *Core) Snapshot() func() []byte { return c.applied.Snapshot().Checkpoint }

// Checkpoint encodes the applied state at once.
func (c *Core) Checkpoint() []byte { return c.applied.Checkpoint() }

// Proves implements consensus.App.
func (c *Core) Proves(index uint64, data []byte) uint64 {
	var e entry.Entry
	if e.Parse(data) != nil || e.CommitLag == 0 {
		return 0
	}
	return index - min(index, uint64(e.CommitLag))
}

// Apply implements consensus.App. It panics rather than go on from an entry that the ledger refuses.
func (c *Core) Apply(index, term uint64, data []byte, now clock.Now) {
	c.index, c.appliedAt = index, now.Boot
	if len(data) > 0 {
		if err := c.apply(term, data); err != nil {
			panic(fmt.Sprintf("intake: committed entry %d cannot be applied: %v", index, err))
		}
	}
	c.noteSurelyPast(now)
	t := c.term
	if t == nil || len(t.flights) == 0 || t.flights[0].index != index {
		return
	}
	if term != t.number || len(data) == 0 { // the proposal was lost, so the head is wrong
		c.Follow("", now)
		return
	}
	f := t.flights[0]
	t.flights[0], t.flights = flight{}, t.flights[1:]
	t.lastCommitTook = now.Boot - f.proposedAt
	t.backlog.Committed(f.backlogBytes, f.backlogEvents, t.lastCommitTook, now)
	for _, at := range f.risen {
		at.risenAt = now.Boot
	}
	for _, s := range f.acks {
		c.tell(s, nil, now)
	}
	for _, done := range f.done {
		done(nil, now)
	}
}

func (c *Core) apply(term uint64, data []byte) error {
	e := &c.parsed
	if err := e.Parse(data); err != nil {
		return err
	}
	if e.Term != term {
		return nil
	}
	if err := c.applied.Apply(c.index, e, c.id.Window); err != nil {
		return err
	}
	c.takeCorrections()
	c.followMinimum(e.Notices)
	c.tellOfDepartures(e.Notices)
	if c.cfg.Applied != nil {
		c.cfg.Applied(c.index, e)
	}
	return nil
}

// Lead implements consensus.App.
func (c *Core) Lead(term uint64, now clock.Now) {
	c.Follow("", now)
	c.term = &leaderTerm{
		number: term, began: now.Boot, head: c.applied.Clone(), presence: map[event.Producer]*presence{}, greetings: map[string][]*Session{},
		refusals: stall.Refusals{}, rivalry: newRivalry(), registrar: enrol.NewRegistrar(c.applied, leaderSessions{c}),
		cellClock: now.Wall, clocks: new(celltime.Keeper), proposedAt: now.Boot, heardOwners: map[string]bool{},
		salvager: recovery.NewSalvager(leaderSessions{c}), drops: newDropper(c.applied, now), cutter: cutter{tether: flow.NewTether(now)},
		schedule: flow.NewSchedule(c.crowd(), now), alarms: flow.NewAlarms[*Session](now.Boot), absent: allAbsent(c.applied),
		backlog: flow.NewBacklog[*Session](flow.Options{Credit: c.cfg.Credit, AlwaysFanOut: c.cfg.AlwaysFanOut}, now),
	}
	c.announce(&wire.Announcement{CellId: c.id.Cell, Term: term})
}

func (c *Core) announce(a *wire.Announcement) {
	if c.cfg.Announce != nil {
		c.cfg.Announce(a)
	}
}

var errNotLeader = cell.Errorf(cell.Unavailable, "this replica does not lead the cell")

// Follow implements consensus.App.
func (c *Core) Follow(leader string, now clock.Now) {
	c.leader = leader
	t := c.term
	if t == nil {
		return
	}
	c.announce(nil)
	c.refuseAll(wire.RefusalKind_REFUSAL_NOT_LEADER, errNotLeader)
	c.term = nil
	for _, f := range t.flights {
		for _, done := range f.done {
			done(errNotLeader, now)
		}
	}
	for _, r := range t.requests {
		r.done(errNotLeader, now)
	}
}

func (c *Core) refuseAll(kind wire.RefusalKind, why error) {
	for t := c.term; len(t.sessions) > 0; {
		c.refuse(t.sessions[len(t.sessions)-1], kind, why)
	}
}

// Serving returns nil if the applied state may be shown to readers, or else why not.
func (c *Core) Serving() error {
	l, published := c.applied, c.id.Published
	switch {
	case l.Life() == nil || l.Life().Id != c.id.Life:
		return errStarting
	case l.Watermark() >= published:
		return nil
	case l.Unconfirmed():
		return cell.Errorf(cell.Unavailable, "the cell was recovered, and serves no reads until its watermark is back at %v; %s", published, stall.ConfirmAdvice(c.cfg.Replicas()))
	}
	return cell.Errorf(cell.Unavailable, "the cell was recovered, and serves no reads until its watermark, now %v, is back at %v, except to those who follow its log", l.Watermark(), published)
}

var errStarting = cell.Errorf(cell.Unavailable, "the cell is starting")
