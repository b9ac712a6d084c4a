package consensus

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/store/chore"
	"github.com/larchpoint/plimsoll/internal/store/datadir"
	"github.com/larchpoint/plimsoll/internal/store/fanout"
	"github.com/larchpoint/plimsoll/internal/store/givenup"
	"github.com/larchpoint/plimsoll/internal/store/peermsg"
	"github.com/larchpoint/plimsoll/internal/store/raftlog"
	"github.com/larchpoint/plimsoll/internal/store/record"
	"github.com/larchpoint/plimsoll/internal/store/seglog"
	"github.com/larchpoint/plimsoll/internal/store/standin"
	"github.com/larchpoint/plimsoll/internal/store/upkeep"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

// TickEvery is how often the driver calls Tick.
const TickEvery = 25 * time.Millisecond

const (
	heartbeatTicks   = 2
	quorumTicks      = 24 // a leader that hears no majority for this long steps down
	maxMessageBytes  = 4 << 20
	maxInFlight      = 1024 // appends on their way to one follower
	maxInFlightBytes = 32 << 20
	retryEvery       = 200 * time.Millisecond
)

// Config describes one replica.
type Config struct {
	Dir        string
	Addr       string // as advertised
	WitnessDir string // empty for no witness
	BootID     string
	MaxBytes   int64 // zero for the whole disk
	Segments   seglog.Options
	EarlyBytes int // the least that is worth copying into the log during a sync; zero for the default
	CopyBytes  int // the limit on copies of hosts' blocks; zero for the default
	Level      int // the highest that the replica states; zero for cell.HighestLevel. A simulation lowers it to stand for an earlier release.
	// SwapAfter is how long a voter is dead before a spare takes its place. Zero means standin.DefaultAfter.
	SwapAfter time.Duration
	// Hosts counts the hosts that hold a connection to this replica. It may be nil.
	Hosts func() int64
	// Pulse is the boot time at which the process at an address last gave a sign of life that needs no turn of its loop. It may be nil.
	Pulse func(addr string) time.Duration
	// CPU is the processor time that this process has used. It may be nil.
	CPU  func() time.Duration
	FS   disk.FS
	Rand *rand.Rand // must not repeat from one start to the next
	Log  *slog.Logger
}

func (cfg Config) dirOptions() datadir.Options {
	return datadir.Options{FS: cfg.FS, Path: cfg.Dir, Addr: cfg.Addr, WitnessDir: cfg.WitnessDir, Segments: cfg.Segments, Log: cfg.Log}
}

// Job is disk work. The driver calls Run off the loop and then Core.Finish on it. Jobs may
// overlap and end in any order.
type Job struct {
	run  func() error
	done func(error)
	err  error
}

// Run does the work.
func (j *Job) Run() { j.err = j.run() }

// Work is what the driver must do next.
type Work struct {
	Messages []*peermsg.Message
	Jobs     []*Job
	Soon     bool  // call Work again within a few milliseconds
	Err      error // the replica must stop
}

// Core is one replica. Only Log and Read are safe off the loop. Its times are boot times.
type Core struct {
	cfg Config
	app App
	dir *datadir.Dir
	// now is the time of the present input.
	now clock.Now
	// run is drawn at each start of the process. A message that echoes it was made after that start.
	run uint64
	// work is what has become due since the driver last called Work.
	work Work
	// jobs counts the jobs that have been started and have not finished.
	jobs   int
	chores chore.Runner

	// state is what the state file has, or will have after the next write if dirty is true.
	state datadir.State
	// members is the membership as of the last applied entry. roster is the newest membership that is known, from the log or from a peer.
	members, roster datadir.Membership
	// peers has the last hello from each address.
	peers  map[string]*peer
	clocks clocks
	// seats times how long each voter has been dead, in a cell that has spares.
	seats standin.Watch
	links links
	// gate is nil once the disk is known to be current. Until then the replica takes no part in Raft.
	gate *gate

	// raft is nil while the replica is blank, lacks a checkpoint or is starting over.
	raft    *raft.RawNode
	storage *storage
	// change is not nil while the replica is starting over. It is disk work that must be done, with no job running, before Raft starts again.
	change func() error
	// changeWait is when change may next be tried, after it has found the disk full.
	changeWait chore.Timer
	// told is an entry that a peer has said is committed. Raft takes it for committed when it next starts.
	told datadir.Position

	writer
	headway
	otherLives
	// progress, election and transfers begin afresh each time that Raft starts.
	progress
	election
	transfers

	upkeep   *upkeep.Keeper
	givenUp  *givenup.Store
	barriers barriers
	newest   raftlog.Recent
	copying  copying

	// outOfBudget is true if the last append was refused in order to keep to Config.MaxBytes.
	outOfBudget bool

	// helloTimer is when the peers are next greeted. Setting it to zero tells them of a change at the next tick.
	helloTimer chore.Timer
	// listeningSince is when the replica last finished starting over. It heard no hellos before then.
	listeningSince time.Duration
	misnamed       misnamed
	// refusedLevels has the level that each replica which is not admitted has stated, by address.
	refusedLevels map[string]int
}

// Open locks and reads a replica's directory. app is first called from Work.
func Open(cfg Config, app App, now clock.Now) (*Core, error) {
	f, err := datadir.Open(cfg.dirOptions())
	if err != nil {
		return nil, err
	}
	c := &Core{cfg: cfg, app: app, dir: f, now: now, peers: map[string]*peer{}, change: func() error { return nil }}
	c.run, c.cfg.EarlyBytes = c.newID(), cmp.Or(cfg.EarlyBytes, defaultEarlyBytes)
	c.cfg.Level, c.refusedLevels = cmp.Or(cfg.Level, cell.HighestLevel), map[string]int{}
	c.copying.cache.MaxBytes = cmp.Or(cfg.CopyBytes, fanout.DefaultCacheBytes)
	c.seats.After = cmp.Or(cfg.SwapAfter, standin.DefaultAfter)
	c.chores = chore.Runner{Loop: loop{c}, Log: cfg.Log}
	c.upkeep = upkeep.New(upkeep.Config{Dir: f, App: app, Replica: tended{c}, Chores: c.chores})
	c.givenUp = givenup.New(givenup.Config{Dir: f, App: app, Chores: c.chores, View: tended{c}.View, ReadFailed: c.upkeep.Damage.ReadFailed})
	if err := c.recall(); err != nil {
		return nil, errors.Join(err, f.Close())
	}
	return c, nil
}

// recall reads what the replica remembers besides its log. It fails if a read does: the next write
// would destroy what the file still holds.
func (c *Core) recall() error {
	if err := c.loadClock(); err != nil {
		return err
	}
	c.judgeClocks()
	w, err := c.dir.ReadWitness()
	if err != nil {
		return err
	}
	saved, err := c.dir.LoadState()
	switch {
	case err != nil:
		return err
	case saved == nil:
		c.becomeBlank()
	default:
		c.state = *saved
		c.consultWitness(w)
		if c.state.Logged && c.dir.Log.LastIndex() == 0 {
			c.state.Fence.Emptied, c.dirty = true, true
		}
	}
	return nil
}

// Close releases the directory. No job may be running. It first saves a checkpoint, which is how a
// restart knows what was committed, and so what a recovery may keep.
func (c *Core) Close() error {
	if c.raft != nil && c.work.Err == nil && c.applied.Index > c.upkeep.Checkpoints.Index() && c.given() == c.applied {
		c.chores.Warn("cannot save a checkpoint", c.dir.SaveCheckpoint(c.takeCheckpoint()()))
	}
	return c.dir.Close()
}

// Log is the replica's log. Only applied entries are final, and it may lack the newest of those: see Read.
func (c *Core) Log() *seglog.Log { return c.dir.Log }

func (c *Core) newID() uint64 { return newID(c.cfg.Rand) }

// newID stays clear of zero and of the ids that Raft reserves.
func newID(random *rand.Rand) uint64 { return random.Uint64()>>1 | 1 }

func (c *Core) blank() bool { return c.state.Charter.Cell == 0 }

// Step takes a message from a peer.
func (c *Core) Step(m *peermsg.Message, now clock.Now) {
	c.now = now
	if c.change != nil {
		return
	}
	if m.Kind == record.Hello {
		c.onHello(m)
		return
	}
	p := c.peers[m.From]
	if c.blank() || c.superseded() != "" || !c.sameLife(m) || p == nil || m.Run != p.run || m.ID != p.id || m.Echo != c.run {
		return
	}
	switch m.Kind {
	case record.Raft:
		if c.restore(m) {
			c.onRaft(m)
		}
	case record.Copies:
		c.onCopies(m)
	case record.WantCheckpoint:
		c.sendCheckpoint(m.From)
	case record.Checkpoint:
		c.receiveCheckpoint(m.Checkpoint)
	case record.WantAnchor:
		c.sendAnchor(m.From, m.Span)
	case record.Anchor:
		c.receiveAnchor(m.Checkpoint)
	case record.WantEntries:
		c.sendEntries(m.From, m.Span)
	case record.Entries:
		c.upkeep.Damage.Repair(m.Entries)
	}
}

// Tick moves the timers on.
func (c *Core) Tick(now clock.Now) {
	c.now = now
	c.judgeClocks()
	if c.change != nil {
		return
	}
	c.storeClock()
	c.tickUpkeep()
	c.tickGate()
	c.tickCopies()
	if c.raft != nil { // the App has been given this life
		c.noteConfirmed()
	}
	if c.raft != nil && c.gate == nil {
		c.tickElection()
	}
	if c.leading && !c.givenUp.Salvaging() {
		c.tendMembers()
	}
	c.tendSpares()
	c.probeLinks()
	c.drain()
	if c.helloTimer.Due(now, helloEvery) {
		c.greetAll()
	}
}

// Finish takes a job that has run.
func (c *Core) Finish(j *Job, now clock.Now) {
	c.now = now
	c.jobs--
	j.done(j.err)
}

// Work polls the App and returns all that has become due.
func (c *Core) Work(now clock.Now) Work {
	c.now = now
	if c.change != nil && c.jobs == 0 && c.work.Err == nil && c.changeWait.Due(now, 0) {
		c.startOver()
	}
	c.drain()
	c.upkeep.StartCheckpoint()
	c.applyAhead()
	c.acceptHandOver()
	c.propose()
	c.tendBarriers()
	c.reportCopies()
	c.drain()
	c.startWrite()
	work := c.work
	c.work = Work{Err: work.Err}
	return work
}

func (c *Core) start(run func() error, done func(error)) {
	c.jobs++
	c.work.Jobs = append(c.work.Jobs, &Job{run: run, done: done})
}

func (c *Core) fail(err error) {
	if c.work.Err == nil {
		c.work.Err = err
	}
}

// restart stops Raft, to start it again after change, which must be safe to repeat. Writes that
// have not begun are dropped: nobody has been told of them.
func (c *Core) restart(change func() error) {
	c.drain()
	c.raft, c.change, c.queued = nil, change, write{}
	c.settled, c.outOfBudget = false, false
	c.observe(&raft.SoftState{})
}

// Restarting reports whether a change, such as a new life, has yet to be saved.
func (c *Core) Restarting() bool { return c.change != nil }

func (c *Core) startOver() {
	if c.writing != nil { // it found the disk full
		c.writing, c.dirty = nil, true
	}
	err := c.change()
	if err == nil {
		err = c.dir.Log.Sync()
	}
	if err == nil {
		c.last = c.dir.Last()
		c.durable = c.last.Index
		w := c.takeWrite()
		if err = w.run(c.dir); err != nil {
			c.dirty = true
		}
	}
	if c.writeErr = err; datadir.IsFull(err) {
		c.changeWait = chore.After(c.now, retryEvery)
		return
	}
	if err == nil {
		c.change, c.savedTerm = nil, c.state.Term
		err = c.startRaft()
	}
	if err != nil {
		c.fail(err)
	}
}

// startRaft builds the App's state and the Raft node from the disk.
func (c *Core) startRaft() error {
	founders, base := c.state.Charter.Founders, c.dir.Base()
	c.progress, c.election, c.transfers = progress{}, election{stopping: c.stopping}, transfers{}
	c.upkeep.Restart()
	c.members, c.helloTimer, c.listeningSince = founders, 0, c.now.Boot
	c.newest.Clear()
	c.learnRoster(founders)
	if c.blank() {
		return nil
	}
	if err := errors.Join(c.upkeep.Origins.Load(), c.givenUp.Load()); err != nil {
		return err
	}
	cp, err := c.dir.LoadCheckpoint()
	switch {
	case err != nil:
		return err
	case cp != nil && cp.At.Index >= base.Index:
	case base.Index == 0:
		cp = new(datadir.Checkpoint) // the log is whole, so replay it
	default:
		c.cfg.Log.Error("no usable checkpoint: asking the other replicas for one")
		return nil
	}
	if err := c.app.Restore(c.state.Charter.Identity, cp.At.Index, cp.Data); err != nil {
		return fmt.Errorf("restoring the checkpoint in %s: %w", c.cfg.Dir, err)
	}
	// One from before this life can have the founders of a life that was cut shorter since.
	if min(cp.Members.Index, cp.At.Index) > founders.Index {
		c.members = cp.Members
		c.learnRoster(cp.Members)
	}
	c.restored, c.applied = cp.At, base
	if c.holds(cp.At) {
		c.applied = cp.At
	} else if c.holds(cp.Base) { // the peer that sent it has nothing earlier, so damage there could never be repaired
		c.applied = datadir.Later(base, cp.Base)
	}
	c.commit = max(c.applied.Index, c.provenCommit())
	if c.holds(c.told) {
		c.commit = max(c.commit, c.told.Index)
	}
	// A pass over a long log takes days, so starts that all began at its oldest entry might never finish one.
	c.upkeep.Damage.ScrubFrom = base.Index + c.run%(c.last.Index-base.Index+1)
	c.storage = &storage{core: c}
	c.resetElection()
	c.raft, err = raft.NewRawNode(&raft.Config{
		ID: c.state.ID, Storage: c.storage, Applied: c.applied.Index, Logger: raftLogger{c.cfg.Log},
		HeartbeatTick: heartbeatTicks, ElectionTick: quorumTicks,
		MaxSizePerMsg: maxMessageBytes, MaxInflightMsgs: maxInFlight, MaxInflightBytes: maxInFlightBytes,
		AsyncStorageWrites: true, CheckQuorum: true, PreVote: true, DisableProposalForwarding: true, StepDownOnRemoval: true,
	})
	return err
}

// holds reports whether the synced log has a committed entry, or has had it.
func (c *Core) holds(p datadir.Position) bool { return c.dir.Holds(p, c.durable) }

// unawareOf reports whether the log has an entry that a peer knows to be committed, with no leader to say so.
func (c *Core) unawareOf(committed datadir.Position) bool {
	return c.leader == raft.None && committed.Index > c.commit && c.holds(committed)
}

// learnCommitted starts Raft again, which is the only time that it takes a commit index from anyone but a leader.
func (c *Core) learnCommitted(committed datadir.Position) {
	c.told = committed
	c.restart(func() error { return nil })
}

// step feeds Raft. It fails only on messages from replicas that are no longer members.
func (c *Core) step(m *pb.Message) {
	if c.raft != nil {
		_ = c.raft.Step(m)
	}
}

// drain takes everything that Raft has ready.
func (c *Core) drain() {
	for more := true; more && c.raft != nil && c.raft.HasReady(); {
		ready := c.raft.Ready()
		if hard := ready.HardState; !raft.IsEmptyHardState(hard) {
			c.commit = hard.GetCommit()
			if hard.GetTerm() != c.state.Term || hard.GetVote() != c.state.Vote {
				c.state.Term, c.state.Vote, c.dirty = hard.GetTerm(), hard.GetVote(), true
				c.helloTimer = 0 // so that the others wait for the save
				c.abdicate()
			}
		}
		if ready.SoftState != nil {
			c.observe(ready.SoftState)
		}
		for _, read := range ready.ReadStates {
			c.barriers.confirm(c.run, read)
		}
		// Raft stays ready while it waits for entries that are being fetched, so go on only after progress.
		more = false
		for _, m := range ready.Messages {
			switch {
			case m.GetTo() == raft.LocalAppendThread:
				c.enqueue(m)
			case m.GetTo() == raft.LocalApplyThread:
				c.apply(m)
			case c.waitsForSave(m):
				c.queued.replies = append(c.queued.replies, m)
			default:
				c.deliver(m)
			}
			more = true
		}
	}
}

// deliver sends one of Raft's messages, which may be for this replica.
func (c *Core) deliver(m *pb.Message) {
	if m.GetTo() == c.state.ID {
		c.step(m)
	} else if addr := c.addrOf(m.GetTo()); addr != "" && !ledIn(c.links.leftTerm, m) {
		c.lightenProbe(m)
		c.send(addr, c.abridge(addr, m))
	}
}

func (c *Core) send(addr string, m *peermsg.Message) {
	m.To, m.From, m.ID, m.Run = addr, c.cfg.Addr, c.state.ID, c.run
	m.Cell, m.Life = c.state.Charter.Cell, c.state.Charter.Life
	if p := c.peers[addr]; p != nil {
		m.Echo = p.run
	}
	c.work.Messages = append(c.work.Messages, m)
}
