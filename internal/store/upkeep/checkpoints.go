package upkeep

import (
	"time"

	"github.com/larchpoint/plimsoll/internal/store/chore"
	"github.com/larchpoint/plimsoll/internal/store/datadir"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

const (
	// CheckpointEvery and checkpointBytes limit how much of the log a restart has to replay.
	CheckpointEvery = 5 * time.Second
	checkpointBytes = 512 << 20
	// UsualCheckpoint is the size above which checkpoints come less often, in proportion, so that they cost no more.
	UsualCheckpoint = 2 << 20
	// While the log grows by less than replayedCheckpoints times the size of a checkpoint, as when thousands of hosts are idle,
	// replaying the log is cheap too. A checkpoint of over smallCheckpoint bytes then waits.
	replayedCheckpoints, smallCheckpoint = 8, 64 << 10
	// IdleCheckpoints is the most turns for which such a checkpoint waits.
	IdleCheckpoints = 24
)

// Checkpoints decides when the App's state is saved.
type Checkpoints struct {
	// Timer is the next turn for a checkpoint. Setting it to zero brings that turn forward.
	Timer chore.Timer
	// Saving is true while the chore runs that saves a checkpoint.
	Saving bool

	// index and size describe the last checkpoint that was saved since Raft started. They are zero if none has been.
	index uint64
	size  int
	// bytesSince and turnsSince count the entries' bytes and the Timer's turns since the last checkpoint was taken.
	bytesSince int64
	turnsSince int
	// due is true while a checkpoint waits for the log to have all that the App has.
	due bool
}

// Index is the last entry of the last checkpoint that was saved since Raft started, or zero.
func (c *Checkpoints) Index() uint64 { return c.index }

// Due reports whether a checkpoint waits for the log to catch up with the App. The App must not be given entries ahead of the log meanwhile.
func (c *Checkpoints) Due() bool { return c.due }

// Applied counts an entry that the App has been given.
func (c *Checkpoints) Applied(bytes int) { c.bytesSince += int64(bytes) }

func (c *Checkpoints) tick(v View, space int64, now clock.Now) {
	if !c.Saving && v.Applied.Index > c.index && c.worthSaving(space, now) {
		c.due = true
	}
}

func (c *Checkpoints) worthSaving(space int64, now clock.Now) bool {
	if c.bytesSince > checkpointBytes {
		return true
	}
	every := CheckpointEvery * time.Duration(max(1, c.size/UsualCheckpoint))
	if !c.Timer.Due(now, every) {
		return false
	}
	c.turnsSince++
	idle := c.size > smallCheckpoint && c.bytesSince < replayedCheckpoints*int64(c.size)
	return !idle || c.turnsSince >= IdleCheckpoints || space < LowSpace
}

// StartCheckpoint saves a checkpoint, if one is due and the log has all that the App has. The same chore
// saves it as an anchor if one is wanted, and removes a fallback that is no longer needed.
func (k *Keeper) StartCheckpoint() {
	c, o, e := &k.Checkpoints, &k.Origins, k.env
	if !c.due {
		return
	}
	v := e.replica.View()
	if !v.Running || v.Given != v.Applied {
		return
	}
	encode := e.replica.TakeCheckpoint()
	c.due, c.bytesSince, c.turnsSince = false, 0, 0
	caughtUp := o.Fallback.Index > 0 && !e.copying(v)
	slot := o.spareAnchor(v)
	if slot >= 0 {
		o.saving = true
	}
	var cp *datadir.Checkpoint
	var anchor datadir.Position
	e.chores.Run(&c.Saving, func() error {
		cp = encode()
		err := e.dir.SaveCheckpoint(cp)
		if err == nil && caughtUp {
			err = e.dir.RemoveFallback()
		}
		if err == nil && slot >= 0 {
			anchor = e.dir.SaveAnchor(slot, cp)
		}
		return err
	}, func(err error) {
		e.chores.Warn("cannot save a checkpoint", err)
		if slot >= 0 {
			o.saving = false
		}
		if err != nil {
			return
		}
		c.index, c.size = cp.At.Index, len(cp.Data)
		if slot >= 0 {
			o.Anchors[slot] = anchor
		}
		if caughtUp {
			o.Fallback = datadir.Position{}
		}
	})
}
