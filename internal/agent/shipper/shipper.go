package shipper

import (
	"errors"
	"fmt"
	"time"

	"github.com/larchpoint/plimsoll/event"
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

	maxLiveBytes = 4 << 20 // unacknowledged
	maxInFlight  = 1024    // batches
	stallRetry   = 2 * time.Second
	silence      = 550 * time.Millisecond
	maxPace      = time.Second // well below BacklogAge
)

// ErrReconnect ends a connection on purpose, to begin again from a fresh welcome.
var ErrReconnect = errors.New("a new handshake is needed")

// Options describe a shipper.
type Options struct {
	Replicas []string
	Adopt    bool // fence and seal the journal
	Rejoin   bool // enrol again once a journal that is already sealed has left
	// Jitter returns a random duration below its argument.
	Jitter func(time.Duration) time.Duration
}

// Shipper ships one journal.
type Shipper struct {
	own *journal.Journal
	j   *journal.Journal // own, or during a replay a view of an earlier epoch
	opt Options
	route
	session
	patience patience

	bound    event.Time // the landed one
	left     bool
	stranded []event.Epoch
	cleared  clearance
	waiting  waiting
	thorough bool // the next search starts at the oldest entry
	replay   *journal.Past
	replayed replayed
	problem  string
	helloAt  time.Duration // when the present attempt began
}

// session is what is forgotten with the connection.
type session struct {
	welcomed bool
	life     life
	sent     journal.Position
	limit    event.Seq  // nothing after this may be sent without a new handshake
	oldAfter *event.Seq // if set, later events have yet to be checked against a recovery's sealed windows
	inFlight []flight
	live     int // bytes of inFlight
	credit   uint64
	spent    uint64
	more     bool // the last batch left saved events behind
	sealSent bool
	promised event.Time
	report   report

	heartbeatAt, reportAt time.Duration
	pacedUntil            time.Duration // live events wait at least until then
	liveAt                time.Duration // when the waiting live events go; zero if none wait
	cellAhead             time.Duration // the cell clock less the boot-time clock
	census                census
	closing               closing

	search *Search
	stall  *stall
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
	heldAt  event.Time // of the oldest hold, if the bound cannot speak for it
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
	s := &Shipper{own: j, j: j, opt: opt}
	s.route = newRoute(opt, j.State().CellID)
	return s
}

// Status is a shipper's view of its journal in the store.
type Status struct {
	Connected bool
	Bound     event.Time // the landed one
	Left      bool       // sealed and landed, so there is nothing more to do
	// Stranded is the epochs that this journal has branched from and that are still in the minimum.
	Stranded []event.Epoch
	OwesLoss bool   // all has landed that can, and the epoch waits to be declared lost
	Problem  string // why shipping is held up
}

// Status reports on the shipper.
func (s *Shipper) Status() Status {
	owes := s.welcomed && s.stall == nil && s.own.State().Enrolment.OwesLoss && s.own.Verified().Position == s.own.Saved()
	return Status{Connected: s.welcomed, Bound: s.bound, Left: s.left, Stranded: s.stranded, OwesLoss: owes, Problem: s.problem}
}

// Silence is how long the store may say nothing before it counts as gone.
func (s *Shipper) Silence() time.Duration { return silence + 2*s.pace + s.patience.allowance() }

// Receive takes a message from the store. An error ends the connection. A welcome or a refusal
// can write to the journal, so no commit job may be under way for those.
func (s *Shipper) Receive(down *wire.Down, now clock.Now) error {
	switch {
	case down.Refusal != nil:
		s.pace = max(s.pace, paceIn(down)) // a host that has just started learns how crowded the cell is
		return s.refused(down.Refusal)
	case !s.welcomed && down.Welcome == nil && down.Standing == nil:
		return nil // the leader is there, and the welcome waits for a commit
	case s.welcomed == (down.Welcome != nil), down.Welcome != nil && down.Standing == nil:
		return errors.New("the store did not begin with exactly one welcome and its standing")
	}
	if s.welcomed && len(down.Replicas) > 0 {
		s.roster.Joined(s.roster.Cell(), down.Replicas)
	}
	if down.Welcome == nil {
		s.observeTime(down, now)
	}
	s.findBeat(event.Time(down.CellClock), now)
	s.credit = max(s.credit, down.Credit)
	s.pace = paceIn(down)
	s.census.asked = down.AskRunning
	if down.Welcome != nil {
		s.census.answered = 0
	}
	switch {
	case down.Welcome != nil:
		s.patience.welcomed()
		return s.welcome(down, now)
	case down.Standing == nil || s.stall != nil:
		return nil
	}
	return s.acknowledge(down.Standing, now)
}

func paceIn(down *wire.Down) time.Duration {
	return min(time.Duration(down.PaceMs)*time.Millisecond, maxPace)
}

// findBeat follows the cell clock. A delay on the way can only make a reading too low, so higher
// ones count at once and lower ones slowly.
func (s *Shipper) findBeat(cell event.Time, now clock.Now) {
	ahead := time.Duration(cell)*time.Microsecond - now.Boot
	s.cellAhead = max(ahead, min(s.cellAhead-(s.cellAhead-ahead)/16, ahead+LiveEvery))
}

// beatAfter returns the first beat after a boot time.
func (s *Shipper) beatAfter(t time.Duration) time.Duration {
	return t + LiveEvery - ((t+s.cellAhead)%LiveEvery+LiveEvery)%LiveEvery
}

// acknowledge checks that what has landed is what this connection sent.
func (s *Shipper) acknowledge(st *wire.Standing, now clock.Now) error {
	at := position(st)
	for len(s.inFlight) > 0 && s.inFlight[0].end.Seq <= at.Seq {
		f := s.inFlight[0]
		s.patience.acknowledged(f.bytes, now.Boot-f.sentAt)
		if s.inFlight, s.live = s.inFlight[1:], s.live-f.live; f.end == at {
			s.j.Landed(journal.Verified{Position: at, Life: s.life.id, Index: st.Index})
		}
	}
	if at != s.j.Verified().Position {
		return fmt.Errorf("the store has an event %d that was not sent from here: %w", at.Seq, ErrReconnect)
	}
	if err := s.checkHolds(st, now); err != nil {
		return fmt.Errorf("%w: %w", err, ErrReconnect)
	}
	s.landed(st)
	switch {
	case s.replay != nil && !needsReplay(s.replay, st):
		return s.endReplay("has landed again")
	case s.replay != nil && s.limit == s.replay.Landed.Seq:
	case hasLeft(st) || st.State == wire.State_STATE_FENCED && s.j.State().Seal == nil:
		return fmt.Errorf("%v is %s: %w", s.j.Producer(), stateName(st), ErrReconnect)
	case at.Seq == s.limit:
		return fmt.Errorf("the journal may fork after event %d: %w", at.Seq, ErrReconnect)
	}
	return nil
}

func (s *Shipper) landed(st *wire.Standing) {
	if s.replay == nil {
		s.bound = event.Time(st.Bound)
		s.j.RaiseFloor(s.bound)
	}
	s.j.Landed(journal.Verified{Position: position(st), Life: s.life.id, Index: st.Index})
}

// Waiting reports whether saved events have not been sent, so that a message from the store may
// give Next something to do.
func (s *Shipper) Waiting() bool { return s.sent.Seq < s.j.Saved().Seq }

// NextCompaction returns a job that packs events which will not be sent soon, because the host is
// cut off or the store gives no credit, or nil.
func (s *Shipper) NextCompaction() *journal.Job {
	if s.welcomed && (s.report.backlog == 0 || s.spent < s.credit || len(s.inFlight) > 0) {
		return nil
	}
	return s.own.NextCompaction(s.own.Verified().Seq)
}

// Next returns the next message for the store, or else how long to wait if neither the journal
// nor the store has news. An error ends the connection.
func (s *Shipper) Next(now clock.Now) (*wire.Up, time.Duration, error) {
	if !s.welcomed {
		return nil, Heartbeat, nil
	}
	if s.stall != nil && s.search == nil && now.Boot >= s.stall.until {
		return nil, 0, fmt.Errorf("%s: %w", s.stall.detail, ErrReconnect)
	}
	if s.stall == nil && s.own.Unsettled(now) {
		return nil, 0, errTimeInDoubt
	}
	if again := s.replayed.again; again != 0 && now.Boot >= again && s.stall == nil {
		return nil, 0, fmt.Errorf("an earlier epoch has yet to be sent again: %w", ErrReconnect)
	}
	up, wait := new(wire.Up), min(s.heartbeatAt-now.Boot, s.untilClosing(now))
	beat, backlog := wait <= 0, uint64(0)
	if s.stall == nil {
		var pause time.Duration
		var err error
		if up.Batch, pause, err = s.batch(beat, now); err == nil {
			backlog, err = s.backlog(now)
		}
		if journal.IsDamage(err) {
			return nil, 0, fmt.Errorf("%w: %w", err, ErrReconnect)
		} else if err != nil {
			s.stallFor(err, now)
		}
		wait = min(wait, pause)
	}
	// The size of a backlog and the detail of a trouble change all the time, and can wait.
	r := s.describe(backlog, now)
	if now.Boot-s.reportAt >= Heartbeat || r.trouble != s.report.trouble || (r.backlog > 0) != (s.report.backlog > 0) || up.Batch.GetBacklog() {
		if beat || up.Batch != nil || r.backlog > 0 && s.report.backlog == 0 {
			up.Report = &wire.Report{SavedSeq: uint64(s.j.Saved().Seq), BacklogBytes: r.backlog, Trouble: r.trouble, Detail: r.detail, HeldAt: int64(r.heldAt)}
			s.testify(up.Report, now)
			s.report, s.reportAt = r, now.Boot
		}
	}
	if up.Batch == nil && up.Report == nil && !beat {
		return nil, wait, nil
	}
	up.Running = s.answerCensus(now)
	s.closing.sentBound(s.promised)
	if s.pace > 0 && now.Boot < s.pacedUntil && beat {
		return up, 0, nil // out of turn, for a window's end; if that moved the turns, they would bunch
	}
	if s.pacedUntil = now.Boot; s.pace > 0 {
		s.pacedUntil += s.pace - s.opt.Jitter(s.pace/8) // so that hosts which connected together drift apart
	}
	s.heartbeatAt = s.beatAfter(max(now.Boot+Heartbeat-LiveEvery, s.pacedUntil))
	return up, 0, nil
}

// backlog is the bytes not yet sent, if they count as backlog.
func (s *Shipper) backlog(now clock.Now) (uint64, error) {
	if s.sent.Seq >= min(s.limit, s.j.Saved().Seq) {
		return 0, nil
	}
	savedAt, bytes, err := s.j.Waiting(s.sent.Seq)
	if err != nil || s.j.Time(now).Sub(savedAt).Abs() <= BacklogAge {
		return 0, err
	}
	return uint64(bytes), nil
}

// batch returns the events that may be sent now, or a bound alone if one is due. With neither, it
// says when events will next be due.
func (s *Shipper) batch(beat bool, now clock.Now) (b *wire.Batch, pause time.Duration, err error) {
	if err := s.lookForOld(); err != nil {
		return nil, Heartbeat, err
	}
	backlog, err := s.backlog(now)
	if err != nil || s.sealSent {
		return nil, Heartbeat, err
	}
	through, next := min(s.limit, s.j.Saved().Seq), journal.Batch{End: s.sent}
	ready := s.sent.Seq < through && len(s.inFlight) < maxInFlight
	pause = Heartbeat
	if ready && s.liveAt == 0 {
		s.liveAt = s.beatAfter(max(now.Boot, s.pacedUntil))
	}
	switch {
	case backlog > 0:
		ready = ready && s.spent < s.credit
	case ready && !s.more && !beat && now.Boot < s.liveAt:
		ready, pause = false, s.liveAt-now.Boot
	default:
		ready = ready && s.live < maxLiveBytes
	}
	if ready {
		if next, err = s.j.Read(s.sent.Seq, through); err != nil {
			return nil, pause, err
		}
	} else if s.sent.Seq < through && !beat {
		return nil, pause, nil
	}
	s.j.Advance(now)
	bound, err := s.j.Bound(next.End.Seq)
	seal := s.j.State().Seal != nil && s.j.State().Enrolment.Sealable() && next.End.Seq == s.j.Saved().Seq
	// A bound alone waits for the heartbeat, unless it makes up for a stall. It is repeated until
	// it has landed, since the store lowers it while a copy of the journal is connected.
	due := beat && bound > s.bound || bound.Sub(s.promised) > 2*(Heartbeat+s.pace)
	if err != nil || !ready && !seal && !due {
		return nil, pause, err
	}
	b = &wire.Batch{
		FirstSeq: uint64(s.sent.Seq + 1), Count: uint32(next.End.Seq - s.sent.Seq), SumBefore: uint64(s.sent.Sum),
		Sum: uint64(next.End.Sum), Block: next.Block, Bound: int64(bound), Seal: seal, Backlog: ready && backlog > 0,
	}
	s.sent, s.sealSent, s.promised = next.End, seal, max(s.promised, bound)
	if ready {
		s.track(b, now)
		s.more = s.sent.Seq < through
	}
	return b, pause, nil
}

func (s *Shipper) track(b *wire.Batch, now clock.Now) {
	f := flight{end: s.sent, bytes: len(b.Block), sentAt: now.Boot}
	s.patience.sent(f.bytes)
	if b.Backlog {
		s.spent += uint64(len(b.Block))
	} else {
		f.live = len(b.Block)
	}
	s.inFlight, s.live, s.liveAt = append(s.inFlight, f), s.live+f.live, 0
}

func position(st *wire.Standing) journal.Position {
	return journal.Position{Seq: event.Seq(st.GetSeq()), Sum: event.Sum(st.GetSum())}
}

func hasLeft(st *wire.Standing) bool {
	return st.GetState() == wire.State_STATE_RETIRED || st.GetState() == wire.State_STATE_LOST
}

func stateName(st *wire.Standing) string {
	switch st.GetState() {
	case wire.State_STATE_FENCED:
		return "fenced"
	case wire.State_STATE_RETIRED:
		return "retired"
	case wire.State_STATE_LOST:
		return "declared lost"
	}
	return "live"
}
