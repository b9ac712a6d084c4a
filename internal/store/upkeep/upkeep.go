// Package upkeep maintains a replica's stored log in the background. It takes no part in Raft.
//
//	Keeper    measures the free space, saves checkpoints and drops what retention no longer needs
//	Damage    finds unreadable entries and has them repaired
//	Origins   keeps the earlier states from which a recovery could start
//
// Every method runs on the replica's loop, and leaves disk work to chores. The invariants are:
//
//  1. No entry is dropped before a saved checkpoint covers it, so the replica can always restart.
//  2. A checkpoint is taken only while the log has every entry that the App has been given.
//  3. No entry is dropped that the App needs, unless the replica can store nothing and its leader has dropped that entry.
//     When space is short, the App needs only the entries from History.Essential on, if it gives that.
//  4. A repair writes only entries whose index and term the log already has, so it never changes what the log says.
//  5. Anchors hold no retention back. Entries are applied to an anchor before they are dropped.
package upkeep

import (
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/store/chore"
	"github.com/larchpoint/plimsoll/internal/store/datadir"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

const (
	// ReadBytes limits one read of the log.
	ReadBytes = 4 << 20
	// LowSpace is the free space below which a disk counts as nearly full, whatever the App's reserve is.
	LowSpace = 64 << 20
	// ReserveParts divides the App's reserve. Amounts of space that differ by less than one such part count as alike,
	// since replicas free space at different moments.
	ReserveParts = 4
	spaceEvery   = 100 * time.Millisecond
	// quietFor is how long a replica goes without a leader before it prepares for a recovery.
	quietFor = 500 * time.Millisecond
)

// Span is the entries From to To, both included.
type Span struct{ From, To uint64 }

// App is what upkeep needs from the replicated state machine.
type App interface {
	// Keep returns the first index that retention must keep. It is asked about once a second.
	// Entries tell the time, so now is zero unless a full disk keeps new entries out.
	Keep(now clock.Now) uint64
	// History describes a log that begins at an index. now is as for Keep.
	History(first uint64, now clock.Now) History
	// Pins returns a function that gives the first index that an entry would make retention keep, or math.MaxUint64.
	// That function may be called off the loop.
	Pins() func(data []byte) uint64
	// Awaited returns the first index that is yet to be read by whoever must read it, however young the earlier entries are.
	Awaited() uint64
	// Reserve is the free space below which the App, as leader, begins to turn events away.
	Reserve() int64
	// Replay makes a state of its own from a checkpoint, and returns the functions that apply entries to that state and encode it.
	// Replay and both functions are called off the loop.
	Replay(id datadir.Identity, index uint64, data []byte) (apply func(index, term uint64, data []byte) error, encode func() []byte, err error)
	// Unwind begins to work out the state after entry index from a later checkpoint. Unwind and its result are called off the loop.
	Unwind(id datadir.Identity, index uint64, later []byte) (Unwinding, error)
}

// Unwinding makes passes over the App's entries between an earlier state and a later one.
type Unwinding interface {
	Take(index, term uint64, data []byte) error
	// EndPass returns a checkpoint of the earlier state from which a recovery can start, or nil for another pass.
	EndPass() ([]byte, error)
}

// Replica is what upkeep needs from the replica's part in Raft.
type Replica interface {
	// View returns the replica's present state.
	View() View
	// Peers returns the other members that are up, in a repeatable order.
	Peers() []Peer
	// TakeCheckpoint captures the App's state. The function that it returns encodes that state, and may run off the loop.
	TakeCheckpoint() func() *datadir.Checkpoint
	// AskForEntries asks a peer for entries, which are to be given to Damage.Repair.
	AskForEntries(addr string, want Span)
	// AskForAnchor asks a peer for an anchor at any of some indexes, which is to be given to Keeper.OfferAnchor.
	AskForAnchor(addr string, want Span)
	// RewriteState has the state file saved again.
	RewriteState()
}

// View is how far a replica has got.
type View struct {
	// State is the replica's stored state, which upkeep only reads.
	State *datadir.State
	// Running is false while the replica has no Raft node. Only the free space is then tended.
	Running bool
	// Applied is the last entry that has been applied and is in the log. Given is the last entry that the App has had, which
	// may be later on a leader.
	Applied, Given datadir.Position
	// Restored is the checkpoint from which the App started. It is ahead of Applied while the log is being copied.
	Restored datadir.Position
	// Last is the end of the log as Raft sees it, and Durable is the last entry that is synced.
	Last    datadir.Position
	Durable uint64
	// Settled is true once the replica has caught up with a leader since it started.
	Settled bool
	// IsLeader is true if this replica leads, HasLeader if any replica does, and Alone if this replica is the only voter.
	IsLeader, HasLeader, Alone bool
	// LeaderSince is the boot time at which the leader last changed, or at which Raft last started.
	LeaderSince time.Duration
	// LeaderFirst is the first entry of another replica's log, if that replica leads. Otherwise it is zero.
	LeaderFirst uint64
	// DiskFull is true if the last write failed. Stuck is true if the replica can store no entries, for that or any other reason.
	DiskFull, Stuck bool
	// MaxBytes limits the log. It is zero for the whole disk.
	MaxBytes int64
}

// Peer is another member that is up.
type Peer struct {
	Addr string
	// Last is the last entry of its log.
	Last uint64
	// Stuck is true if it can store no entries.
	Stuck bool
}

// Config sets up a Keeper.
type Config struct {
	Dir     *datadir.Dir
	App     App
	Replica Replica
	Chores  chore.Runner
}

// shared is what all three parts use.
type shared struct {
	dir     *datadir.Dir
	app     App
	replica Replica
	chores  chore.Runner
	// space is how many bytes the replica can still store, as last measured.
	space int64
}

func (s *shared) now() clock.Now { return s.chores.Now() }

func (s *shared) short(space int64) bool {
	reserve := s.app.Reserve()
	return space < reserve+reserve/ReserveParts
}

// copying reports whether the App started from a peer's checkpoint which the log has yet to reach.
func (s *shared) copying(v View) bool { return !s.dir.Holds(v.Restored, v.Durable) }

// Keeper maintains one replica's log.
type Keeper struct {
	Checkpoints Checkpoints
	Damage      Damage
	Origins     Origins

	env *shared
	// shortfall is the latest forecast, or nil. It is replaced and never changed.
	shortfall *cell.Shortfall
	// measuring and dropping are true while the chores run that measure the free space and drop segments.
	measuring, dropping        bool
	spaceTimer, retentionTimer chore.Timer
	// drops counts the chores that have dropped segments. The free space shows the first measuredDrops of them.
	drops, measuredDrops int
}

// New returns a Keeper that knows of no checkpoint, origin or damage.
func New(cfg Config) *Keeper {
	k := &Keeper{env: &shared{dir: cfg.Dir, app: cfg.App, replica: cfg.Replica, chores: cfg.Chores}}
	k.Restart()
	return k
}

// Restart forgets all but the free space and the origins. Call it when Raft starts again, with no chore running.
func (k *Keeper) Restart() {
	*k = Keeper{
		env: k.env, Damage: Damage{shared: k.env},
		Origins: Origins{shared: k.env, damage: &k.Damage, Anchors: k.Origins.Anchors, Fallback: k.Origins.Fallback},
	}
}

// Space is how many bytes the replica can still store.
func (k *Keeper) Space() int64 { return k.env.space }

// Short reports whether an amount of free space is near the reserve, where the App begins to turn events away.
func (k *Keeper) Short(space int64) bool { return k.env.short(space) }

// TickSpace measures the free space, if that is due.
func (k *Keeper) TickSpace() {
	e := k.env
	if k.measuring || !k.spaceTimer.Due(e.now(), spaceEvery) {
		return
	}
	var free int64
	drops := k.drops
	e.chores.Run(&k.measuring, func() (err error) {
		free, err = e.dir.Free()
		return err
	}, func(err error) {
		if err != nil {
			return // the last reading stands, and a disk that is failing will show that in its writes
		}
		if limit := e.replica.View().MaxBytes; limit > 0 {
			free = min(free, limit-e.dir.Log.Bytes())
		}
		e.space, k.measuredDrops = max(free, 0), drops
	})
}

// Tick starts each of the other chores that is due. Call it only while Raft runs.
func (k *Keeper) Tick() {
	v, now := k.env.replica.View(), k.env.now()
	k.Checkpoints.tick(v, k.env.space, now)
	if !k.dropping && (v.Settled || v.Stuck) && k.retentionTimer.Due(now, RetentionEvery) {
		k.retain(v)
	}
	k.Origins.tick(v, k.dropping)
	k.Damage.tickScrub(v)
	if k.Damage.surveyDue(v) {
		k.Damage.survey(k.Origins.firstToSurvey())
	}
	k.Damage.tickRepair()
}

// OfferAnchor takes an anchor that a peer has sent.
func (k *Keeper) OfferAnchor(cp *datadir.Checkpoint) {
	if !k.Origins.saving && !k.dropping {
		k.Origins.keepAnchor(cp)
	}
}
