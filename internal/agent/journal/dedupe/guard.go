package dedupe

import (
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/history"
	"github.com/larchpoint/plimsoll/internal/agent/journal/lineage"
	"github.com/larchpoint/plimsoll/internal/agent/journal/retryid"
	"github.com/larchpoint/plimsoll/internal/agent/journal/stamp"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

// Options is what a Guard needs of its journal.
type Options struct {
	FS       disk.FS
	Dir      string
	MaxSkew  time.Duration
	MaxLate  time.Duration // how long ids are remembered
	MaxBytes int64         // the journal's budget, or zero for none
	Clocks   *stamp.Clocks
	// ReadFailed returns the refusal for a file of ids that cannot be read. boot is the reading of the boot-time clock.
	ReadFailed func(err error, boot time.Duration) error
}

// Guard has what the judging of ids keeps from one append to the next.
type Guard struct {
	// IDs is the ids that are remembered.
	IDs *retryid.Store

	opt   Options
	wall  wallWatch // for how long the wall clock may have run without a step
	ahead ahead     // the future times that retries can have
}

// Startup is where Open finds the ids that their own files lack.
type Startup struct {
	History history.View
	Kept    *KeptFiles
	State   *lineage.State
	SavedBy event.Time // every event had been saved by then, or retryid.Unknown
	Floor   event.Time
	// Losing is told of the places whose ids cannot be found again.
	Losing func(after, through place)
}

// Open loads the ids. If it fails once IDs is set, the caller must still close IDs.
func Open(opt Options, from Startup, now clock.Now) (g Guard, err error) {
	store := retryid.Options{FS: opt.FS, Dir: opt.Dir, MaxLate: opt.MaxLate, Budget: defaultIDBudget}
	if opt.MaxBytes > 0 {
		store.Budget = max(opt.MaxBytes/2, retryid.MinBudget)
	}
	source := idSource{from.History, from.Kept, from.State, from.SavedBy}
	g = Guard{opt: opt, wall: newWallWatch(now)}
	g.IDs, err = retryid.Open(store, retryid.Source{
		Saved: from.History.End(), Replay: source.replay, Lacks: source.lacks, SavedBy: source.savedBy, Losing: from.Losing,
	})
	if err != nil {
		return g, err
	}
	err = g.ahead.load(opt.FS, opt.Dir, g.IDs.Forgotten(), from.Floor)
	return g, err
}

// defaultIDBudget is the ids' budget of disk in a journal that has none. It holds 120 million.
const defaultIDBudget = 4 << 30

// OpenedAt is when the journal was opened, on the boot-time clock.
func (g *Guard) OpenedAt() time.Duration { return g.wall.opened }

// BeginWrite returns what must be synced before the events whose ids have been admitted.
func (g *Guard) BeginWrite() AheadWrite { return g.ahead.nextWrite(g.opt.FS, g.opt.Dir) }

// EndWrite follows a write that has succeeded.
func (g *Guard) EndWrite(w AheadWrite) { g.ahead.wrote(w) }

// LackIDsUpTo takes it that a reading of the cell's log, which began at boot, has missed another journal's ids up to a time.
func (g *Guard) LackIDsUpTo(t, floor event.Time, boot time.Duration) {
	if t >= floor.Add(-justShown) {
		g.wall.bereft, g.ahead.used = boot, true
		g.ahead.loseUpTo(t)
		_ = g.BeginWrite().Run() // the next commit writes it too
	}
}

// Look takes a reading of the clocks between appends, so that a step of the wall clock is dated closely.
func (g *Guard) Look(now clock.Now) { g.wall.look(now) }

// ReadFailed returns the refusal for a file of ids that cannot be read.
func (g *Guard) ReadFailed(err error, boot time.Duration) error { return g.opt.ReadFailed(err, boot) }
