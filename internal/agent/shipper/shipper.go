package shipper

import (
	"errors"
	"fmt"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/compare"
	"github.com/larchpoint/plimsoll/internal/agent/journal"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

const (
	// Heartbeat is the longest gap between messages to the store, unless it sets a slower pace.
	Heartbeat = 190 * time.Millisecond
	// LiveEvery is the cell's beat. Every host sends on it, so the leader gets them in one burst
	// and makes one entry, where scattered arrivals would each wake it.
	LiveEvery = 25 * time.Millisecond
	// BacklogAge is how long ago the oldest waiting event was saved when it becomes backlog.
	BacklogAge = 3 * time.Second
	// BaseSilence is how long the store of a small cell may say nothing before it counts as gone.
	BaseSilence = 550 * time.Millisecond

	maxLiveBytes = 4 << 20 // unacknowledged
	maxInFlight  = 1024    // batches
	stallRetry   = 2 * time.Second
	maxPace      = time.Second // well below BacklogAge
	maxRest      = 3 * time.Second
)

// ErrReconnect ends a connection on purpose, to begin again from a fresh welcome.
var ErrReconnect = errors.New("a new handshake is needed")

// Options describe a shipper.
type Options struct {
	Cell     string // the name of the cell in which a new journal enrols
	Replicas []string
	Adopt    bool // fence and seal the journal
	// FenceReason goes into the notice of an adopter's fence.
	FenceReason string
	Rejoin      bool // enrol again once a journal that is already sealed has left
	// FenceAfter is the silence after which the cell may drop an epoch that confirms only landed events.
	FenceAfter time.Duration
	// Jitter returns a random duration below its argument.
	Jitter func(time.Duration) time.Duration
	// IdleTo, if set, reports whether the driver has an idle connection to a replica.
	IdleTo func(addr string) bool
	// OnFault, if set, is told of a fault in this program that the shipper has caught and got past.
	OnFault func(error)
}

// state is where a shipper is. The package's comment describes each.
type state int

const (
	connecting state = iota
	shipping
	stalled
	comparing
	left
)

// Shipper ships one journal.
type Shipper struct {
	own *journal.Journal
	opt Options
	route
	session
	patience   patience
	numbering  Numbering
	compared   compare.Memory
	comparison *compare.Comparison // the next attempt makes it
	recalling  recalling
	rereading  rereading
	ackChange  ackChange
	unheard    journal.Unheard // for each hello until one is welcomed

	bound    event.Time // the landed one
	kin      kin
	life     uint64               // of the cell, at the last welcome
	givenUp  map[event.Epoch]bool // the earlier epochs of which that life can have no more
	problem  string
	lastPace time.Duration // as of the last welcome; it tells how crowded the cell is
	helloAt  time.Duration // when the present attempt began
	// copyReach is what the journal had saved when it was first welcomed as a copy of the present epoch.
	copyReach copyReach
}

// session is what is forgotten with the connection.
type session struct {
	state    state
	stall    stall            // why, if stalled
	j        *journal.Journal // the welcomed epoch: own, or a view of an earlier one
	owner    bool             // of that epoch
	findings findings
	limit    limit
	cramped  limit // set if the disk is too full for the later events to be shifted
	awaiting awaiting
	reads    bool   // the host's ids are read beside this connection
	seen     uint64 // the index of the last standing

	sent     journal.Position
	inFlight []flight
	live     int // bytes of inFlight
	credit   uint64
	spent    uint64
	more     bool // the last batch left saved events behind
	sealSent bool
	busy     error // why a journal that is fenced has not sealed
	promised event.Time
	report   report

	reportAt time.Duration

	pacing
	census  census
	closing closing
}

type flight struct {
	end         journal.Position
	bytes, live int
	sentAt      time.Duration
}

type report struct {
	backlog uint64
	trouble wire.Trouble
	detail  string
}

// stall keeps a connection open only to tell the store why nothing comes.
type stall struct {
	trouble wire.Trouble
	detail  string
	until   time.Duration
}

// New returns a shipper that is not connected.
func New(j *journal.Journal, opt Options) *Shipper {
	opt.Rejoin = opt.Rejoin && j.State().Seal != nil
	s := &Shipper{own: j, opt: opt, session: session{j: j}, givenUp: map[event.Epoch]bool{}}
	s.route = newRoute(opt, j.State().CellID)
	return s
}

// Status is a shipper's view of its journal in the store.
type Status struct {
	Connected bool
	Bound     event.Time // the landed one
	Promised  event.Time // the highest that was sent
	Left      bool       // sealed and landed, so there is nothing more to do
	// Stranded is the epochs in the minimum that this journal has left behind, or that owe its events.
	Stranded []event.Epoch
	Others   []event.Epoch // the rest of the host's that were there at the last welcome
	Problem  string        // why shipping is held up
}

// Status reports on the shipper.
func (s *Shipper) Status() Status {
	return Status{Connected: s.welcomed(), Bound: s.bound, Promised: s.promised, Left: s.state == left, Stranded: s.kin.stranded, Others: s.kin.others, Problem: s.problem}
}

func (s *Shipper) welcomed() bool { return s.state == shipping || s.state == stalled }

// Silence is how long the store may say nothing before it counts as gone: the gap between its heartbeats, and an allowance
// that depends only on the cell's size and this host's link.
func (s *Shipper) Silence() time.Duration {
	return BaseSilence + s.pace + s.resting + s.crowd() + s.patience.allowance()
}

// Receive takes a message from the store. An error ends the connection. A welcome or a refusal
// can write to the journal, so no commit job may be under way for those.
func (s *Shipper) Receive(down *wire.Down, now clock.Now) error {
	s.hearPaths(down, now.Boot)
	if s.inReach && now.Boot >= s.deafness.carriedUntil {
		return errLeaderInReach
	}
	if err := s.checkHeard(down, now.Boot); err != nil {
		return err
	}
	s.numbering.Hear(down)
	switch {
	case down.Refusal != nil:
		return s.refused(down.Refusal)
	case !s.welcomed() && down.Welcome == nil && down.Standing == nil:
		return nil // the leader is there, and the welcome waits for a commit
	case s.welcomed() == (down.Welcome != nil), down.Welcome != nil && down.Standing == nil:
		return errors.New("the store did not begin with exactly one welcome and its standing")
	}
	if s.welcomed() && len(down.Replicas) > 0 {
		s.roster.Joined(s.roster.Cell(), down.Replicas)
	}
	if down.Welcome == nil {
		s.observeTime(down, now)
		if err := s.own.RaiseLevel(wire.LevelOf(down.Level)); err != nil { // the cell can be upgraded during a connection
			return err
		}
		if err := s.own.NoteEndedLives(down.EndedLives); err != nil {
			return err
		}
	}
	s.hearPace(down, now)
	s.seen = max(s.seen, down.Standing.GetIndex())
	s.credit = max(s.credit, down.Credit)
	s.census.asked = down.AskRunning
	if down.Welcome != nil {
		s.census.answered = 0
	}
	s.kin.hear(down)
	switch {
	case down.Welcome != nil:
		s.patience.welcomed()
		return s.welcome(down, now)
	case down.Standing == nil || s.state == stalled:
		return nil
	}
	s.own.GrantTable().Answer(down.Grants)
	if err := s.reread(now); err != nil {
		return err
	}
	return s.acknowledge(down.Standing, now)
}

// acknowledge checks that what has landed is what this connection sent.
func (s *Shipper) acknowledge(st *wire.Standing, now clock.Now) error {
	at, batchEnd := position(st), s.j.Verified().Seq
	for len(s.inFlight) > 0 && s.inFlight[0].end.Seq <= at.Seq {
		f := s.inFlight[0]
		batchEnd = f.end.Seq
		s.patience.acknowledged(f.bytes, now.Boot-f.sentAt)
		s.inFlight = s.inFlight[1:]
		s.live -= f.live
		if s.carriedTo == "" {
			s.deafness.before = false
		}
		if f.end == at {
			s.j.Landed(journal.Verified{Position: at, Life: s.life})
		}
	}
	if at.Seq > batchEnd && len(s.inFlight) > 0 && !hasLeft(st) && !s.mustSeal(st, now) {
		// A small store lands a batch in parts, and the checksum at the batch's end will cover them.
		// If another journal sent these events, the store refuses the batch.
		return nil
	}
	if at != s.j.Verified().Position {
		return fmt.Errorf("the store has an event %d that was not sent from here: %w", at.Seq, ErrReconnect)
	}
	if err := s.checkHolds(st, now); err != nil {
		return fmt.Errorf("%w: %w", err, ErrReconnect)
	}
	s.landed(st)
	switch {
	case hasLeft(st), s.mustSeal(st, now):
		return fmt.Errorf("%v is %s: %w", s.j.Producer(), stateName(st), ErrReconnect)
	case at.Seq == s.limit.seq && !s.mayIdle(at.Seq):
		return fmt.Errorf("after event %d: %w: %w", at.Seq, s.limit.why, ErrReconnect)
	}
	if err := s.reconnectToChangeAck(now); err != nil {
		return err
	}
	return s.lookAgain(now)
}

func (s *Shipper) landed(st *wire.Standing) {
	if s.j == s.own {
		s.bound = event.Time(st.Bound)
	}
	if s.owner {
		s.j.RaiseFloor(s.bound)
	}
	s.j.Landed(journal.Verified{Position: position(st), Life: s.life, Index: st.Index})
}

// Waiting reports whether saved events have not been sent or a rest has been cut short, so that a message from the store may
// give Next something to do.
func (s *Shipper) Waiting() bool { return s.sent.Seq < s.j.Saved().Seq || s.resting < s.plannedRest }

// NextCompaction returns a job that packs events which will not be sent soon, because the host is
// cut off or the store gives no credit, or nil.
func (s *Shipper) NextCompaction() *journal.Job {
	if s.welcomed() && (s.report.backlog == 0 || s.spent < s.credit || len(s.inFlight) > 0) {
		return nil
	}
	return s.own.NextCompaction(s.own.Verified().Seq)
}

func position(st *wire.Standing) journal.Position {
	return journal.Position{Seq: event.Seq(st.GetSeq()), Sum: event.Sum(st.GetSum())}
}

func hasLeft(st *wire.Standing) bool { return st.GetState().Left() }

func stateName(st *wire.Standing) string {
	switch st.GetState() {
	case wire.State_STATE_FENCED:
		return "fenced"
	case wire.State_STATE_RETIRED:
		return "retired"
	case wire.State_STATE_LOST:
		return "declared lost"
	case wire.State_STATE_DROPPED:
		return "dropped"
	}
	return "live"
}
