package intake

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/generation"
	"github.com/larchpoint/plimsoll/internal/format/runs"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/store/checked"
	"github.com/larchpoint/plimsoll/internal/store/draft"
	"github.com/larchpoint/plimsoll/internal/store/enrol"
	"github.com/larchpoint/plimsoll/internal/store/flow"
	"github.com/larchpoint/plimsoll/internal/store/ledger"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

const (
	// MaxSessions limits the ship connections to a leader.
	MaxSessions = 100_000
	// A new session of one run does not end its producer's others, or two landers would starve each other.
	// Whichever does not continue the producer is refused. Past this limit, one of them ends.
	maxProducerSessions = 4
)

// Session is one ship connection.
type Session struct {
	mayInherit bool // as in the hello

	// send is nil once the session is closed.
	send func(*wire.Down)
	// slot is the session's index in leaderTerm.sessions, or -1 if it was refused before it got one.
	slot int

	// agentVersion, grace and helloClock are from the hello.
	agentVersion string
	grace        time.Duration
	helloClock   hostClock
	// agentOf is the host that the hello names. It is empty for an adopter, which is not that host's agent.
	agentOf string
	// greeting is the host that the hello names, until the hello has been answered. It is the session's key in leaderTerm.greetings.
	greeting string

	// head, presence and seat are set once the session has been admitted. head is its producer's row in the head ledger.
	// The seat's Findings are dropped once the welcome has carried them.
	head     *ledger.Producer
	presence *presence
	seat     enrol.Seat
	// epochs is how many its host had then.
	epochs int
	// applied is the producer's row in the applied ledger. It is nil until the welcome.
	applied *ledger.Producer
	// generation is the producer's as of the welcome, and never changes afterwards.
	generation generation.State
	// challenges has the entry in which each other run first asked for the session's epoch.
	challenges map[runs.ID]uint64

	// report is the host's last report, and clock is the time that the report gave. report is never nil.
	report *wire.Report
	clock  hostClock
	// since is when the report last changed in kind, and heard is when the last message came. Both are by the cell clock.
	since, heard event.Time
	// seen is the last entry that the host is known to have heard of.
	seen   uint64
	pulse  flow.Pulse
	alarm  flow.Alarm
	census census
	grants grantChanges

	// welcomeTime is the boot time of the welcome. welcomedAt is how far each of the host's epochs had landed then,
	// and elsewhere counts the events of all those epochs but the session's own, less any that the journal will not read.
	welcomeTime time.Duration
	welcomedAt  []*wire.EpochLanded
	elsewhere   event.Seq
	// rivalled is true once another epoch of the host has landed events since the session was admitted,
	// or since the journal gave up reading. In that case, recalled is how far the hello said that the journal had read.
	rivalled bool
	recalled []*wire.EpochLanded

	// queue has the batches that wait for an entry, in order, and queuedBytes is their size.
	queue       []*checked.Batch
	queuedBytes int
	// listed is true while the session is in leaderTerm.ready or leaderTerm.deferred, and isDeferred says which.
	listed, isDeferred bool
	account            flow.Account[*Session]
	// toldOfJam is true if the welcome had a wire.Jam.
	toldOfJam bool
}

// Open starts a session. by names the peer, which the caller has found to be allowed this hello.
//
// send gets each message for the host. Only empty ones come before the welcome, and a refusal is
// the last. A message that is neither may be dropped in favour of a later one.
func (c *Core) Open(hello *wire.Hello, by string, send func(*wire.Down), now clock.Now) *Session {
	s := &Session{send: send, slot: -1, pulse: flow.NewPulse(now), report: new(wire.Report), agentVersion: clipVersion(hello.AgentVersion)}
	s.grace = time.Duration(hello.GraceMs) * time.Millisecond
	s.agentOf = agentOf(hello)
	s.recalled, s.mayInherit = hello.Recalled, hello.MayInherit
	if hello.Ask {
		if c.term != nil {
			c.term.heardAtWork(hello, now)
		}
		c.refuse(s, wire.RefusalKind_REFUSAL_NOT_LEADER, errors.New("it was only asked for its cell"))
		return s
	}
	t := c.term
	if t == nil {
		c.refuse(s, wire.RefusalKind_REFUSAL_NOT_LEADER, errNotLeader)
		return s
	}
	t.heardHello(hello, s, now)
	if err := enrol.CheckHello(hello, c.id); err != nil {
		c.refuse(s, wire.RefusalKind_REFUSAL_DENIED, err)
		return s
	}
	if len(t.sessions) >= MaxSessions {
		t.overloaded(now)
		c.refuse(s, wire.RefusalKind_REFUSAL_BUSY, errors.New("the leader has all the sessions it can take"))
		return s
	}
	s.slot, t.sessions = len(t.sessions), append(t.sessions, s)
	s.helloClock = newHostClock(hello.Clock, now)
	t.awaitsWelcome(s, hello.Host)
	t.visitBy(s, s.pulse.ReassureAt())
	// The welcome waits for an entry to commit, even an empty one. That shows that this replica
	// still leads, and lands whatever the producer's earlier sessions had in flight.
	// A refusal waits too, as a deposed leader does not know the newest journals.
	var verdict error
	c.submit(request{
		run: func(d *draft.Draft) error {
			if verdict = c.regainLevel(d, wire.LevelOf(hello.CellLevel)); verdict != nil {
				return nil
			}
			if verdict = c.admit(d, s, hello, by); verdict == nil {
				enrol.NoteGuesses(d, hello)
			}
			return nil
		},
		done: func(err error, now clock.Now) {
			if err = cmp.Or(err, verdict); err == nil {
				c.welcome(s, now)
				return
			}
			kind := wire.RefusalKind_REFUSAL_BUSY
			if r, ok := errors.AsType[enrol.Refusal](err); ok {
				kind, s.seat.Findings = r.Kind, r.Findings
			}
			c.refuse(s, kind, err)
		},
	}, now)
	return s
}

// clipVersion keeps a list of thousands of hosts small, whatever they send.
func clipVersion(version string) string {
	const longest = 64
	return draft.Clip(version[:min(len(version), longest)])
}

func (c *Core) welcome(s *Session, now clock.Now) {
	if s.send == nil {
		return
	}
	t, p := c.term, c.applied.Producer(s.head.Producer)
	t.answered(s)
	t.refusals.Welcomed(s.agentOf)
	s.applied, s.heard, s.since = p, t.cellClock, t.cellClock
	s.pulse.Heard(now)
	s.noteRunsKnown()
	c.noteAbsence(p, now)
	t.visitBy(s, now.Boot)
	w := &wire.Welcome{
		CellId: c.id.Cell, Life: c.id.Life, Epoch: uint32(p.Epoch), EnrolFloor: p.Enrolled.Floor, Replicas: c.cfg.Replicas(),
		WindowSeconds: uint32(c.id.Window / time.Second),
		Role:          s.seat.Role, Agrees: s.seat.Agrees, Reach: uint64(s.seat.Reach), Findings: s.seat.Findings, Stranded: s.seat.Stranded, Others: s.seat.Others,
		Heir: s.seat.Heir, Grants: p.Grants.Wire(), Published: int64(c.id.Published), Guesses: c.applied.Clocks(p.Host),
	}
	for _, e := range c.applied.Epochs(p.Host) {
		if e.Seq > 0 {
			w.Landed = append(w.Landed, &wire.EpochLanded{Epoch: uint32(e.Epoch), Seq: uint64(e.Seq), Sum: uint64(e.Sum), Own: uint64(s.seat.Own[e.Epoch])})
		}
	}
	s.seat.Findings, s.elsewhere = nil, c.landedElsewhere(p)
	s.welcomedAt, s.welcomeTime = w.Landed, now.Boot
	s.noteUnreadAtWelcome(p.Epoch)
	s.generation = c.applied.Generation(p)
	w.DefinedBytes, w.DefinedCrc = s.generation.Bytes, s.generation.CRC
	c.tellOfJam(s, w, now)
	c.tell(s, w, now)
	if len(w.Stranded)+len(w.Others) > 0 && c.mayNowInherit(s) {
		c.refuse(s, wire.RefusalKind_REFUSAL_RESYNC, errors.New("the host's other epochs have left since the hello"))
	}
}

// Receive takes a message that followed the welcome.
func (c *Core) Receive(s *Session, m Message, now clock.Now) {
	switch {
	case s.send == nil:
		return
	case s.applied == nil:
		c.refuse(s, wire.RefusalKind_REFUSAL_DENIED, errors.New("a message came before the welcome"))
		return
	case errors.Is(m.err, checked.ErrNeedsOrdinary):
		c.refuse(s, wire.RefusalKind_REFUSAL_RESYNC, m.err)
		return
	case m.err != nil:
		c.refuse(s, wire.RefusalKind_REFUSAL_BAD_BATCH, m.err)
		return
	}
	s.seen, s.heard = max(s.seen, m.seen), c.term.cellClock
	c.term.heardAfter(s.quietFrom(), now)
	c.heardFrom(s, s.pulse.Heard, now)
	s.census.take(m.running)
	if r := m.report; r != nil {
		if r.Trouble != s.report.Trouble || (r.BacklogBytes > 0) != (s.report.BacklogBytes > 0) {
			s.since = c.term.cellClock
		}
		c.term.hearClock(s, r, now)
		// A copy, so that a session keeps nothing else of a message, however large.
		s.report.SavedSeq, s.report.BacklogBytes, s.report.AwaitsRetries = r.SavedSeq, r.BacklogBytes, r.AwaitsRetries
		s.report.Trouble, s.report.Detail = r.Trouble, draft.Clip(r.Detail)
		s.account.Report(r.BacklogBytes)
		s.noteRunsKnown()
	}
	if m.grants != nil {
		if c.changeGrants(s, m.grants, now); s.send == nil {
			return
		}
	}
	if b := m.batch; b != nil {
		if b.Backlog {
			s.account.Receive(b.Load(), now)
		}
		parts := m.parts
		if parts == nil {
			parts = []*checked.Batch{b}
		}
		c.enqueue(s, parts, now)
	}
	if s.send != nil {
		c.term.backlog.Enlist(&s.account)
		c.notePassed(s)
		c.term.visitBy(s, s.nextVisit(now))
	}
}

// Close ends a session whose connection is gone, and drops its queued batches.
func (c *Core) Close(s *Session) {
	open := s.send != nil && s.slot >= 0
	s.send = nil
	s.account.Close()
	if !open {
		return
	}
	t := c.term
	t.answered(s)
	last := t.sessions[len(t.sessions)-1]
	t.sessions[s.slot], last.slot = last, s.slot
	t.sessions = slices.Delete(t.sessions, len(t.sessions)-1, len(t.sessions))
	t.queuedBytes -= s.queuedBytes
	s.queue, s.queuedBytes = nil, 0
	if s.presence != nil {
		s.presence.leave(s)
	}
	if s.applied != nil {
		c.noteAbsence(s.applied, clock.Now{Boot: t.schedule.TickedAt()})
	}
}

func (c *Core) refuse(s *Session, kind wire.RefusalKind, why error) {
	if s.send != nil {
		r := &wire.Refusal{Kind: kind, Message: why.Error(), Leader: c.leader, Replicas: c.cfg.Replicas(), CellId: c.id.Cell, Cell: c.id.Name}
		c.noteRefusal(s.agentOf, r, s.pulse.HeardAt())
		if kind == wire.RefusalKind_REFUSAL_RENUMBER {
			r.Findings = s.seat.Findings
		}
		if kind == wire.RefusalKind_REFUSAL_RESYNC && s.presence != nil && s.owns() && !s.cannotLand() {
			s.presence.expectedBy = s.pulse.SilentAt()
		}
		s.send(&wire.Down{Refusal: r, Hosts: uint32(len(c.applied.Minimum())), Unheard: errors.Is(why, errUnheard)})
		c.Close(s)
	}
}

// Remind sends a welcomed session its standing, since the last may have been lost on its way through a follower.
func (c *Core) Remind(s *Session, now clock.Now) {
	if s != nil && s.applied != nil {
		c.tell(s, nil, now)
	}
}

// tell sends a session all that it needs to know, so any later message can stand in for this one.
func (c *Core) tell(s *Session, w *wire.Welcome, now clock.Now) { c.tellToRest(s, w, 0, now) }

func (c *Core) tellToRest(s *Session, w *wire.Welcome, rest time.Duration, now clock.Now) {
	if s.send != nil {
		pace := c.term.schedule.Pace()
		s.pulse.Told(pace, rest, now)
		c.term.visitBy(s, s.nextVisit(now))
		s.send(&wire.Down{
			Welcome: w, Standing: s.applied.Standing(c.index), Credit: s.account.Credit(), AskRunning: int64(s.census.asked),
			CellClock: int64(c.term.cellClock), ClockDoubt: uint32(c.term.doubtFor(s, now)),
			PaceMs: uint32(pace.Milliseconds()), RestMs: uint32(rest.Milliseconds()), Grants: s.grants.answer,
			StrideMs: uint32(c.term.schedule.Stride().Milliseconds()), Hosts: uint32(len(c.applied.Minimum())), Term: c.term.number,
			CopyTo: c.copyTo(s, now), Owing: c.stillOwing(s), Level: wire.LevelField(c.applied.Level()),
			EndedLives: c.endedLives(), GenerationMs: uint32(c.generationLifeOf(s).Milliseconds()),
			Unheard: s.silent(now) && !c.term.drops.watch.Excused(now.Boot),
		})
	}
}
