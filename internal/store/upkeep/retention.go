package upkeep

import (
	"errors"
	"time"

	"github.com/larchpoint/plimsoll/internal/store/datadir"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

const (
	// RetentionEvery is how often old segments are looked for.
	RetentionEvery = time.Second
	// RepairPatience is how long peers have to mend an entry that retention no longer needs.
	RepairPatience = 3 * time.Second
)

// retain drops the segments that a restart can do without, and that the cell no longer needs.
func (k *Keeper) retain(v View) {
	e := k.env
	history := e.app.History(e.dir.Log.FirstIndex(), k.timeForApp(v))
	k.shortfall = k.forecast(history)
	var keep uint64
	var unapplied Span
	switch {
	case v.Settled:
		keep = k.needed(v, history)
	case v.IsLeader && v.Applied.Index >= v.Restored.Index:
		// This leader was elected with a full disk, and can commit nothing. But its log has every committed entry.
		keep, unapplied = k.needed(v, history), Span{v.Applied.Index + 1, v.Durable}
	}
	// A replica that can store no entries never learns from them that retention has moved on, so it follows its leader.
	if v.Stuck {
		keep = max(keep, v.LeaderFirst)
	}
	keep = min(keep, v.Applied.Index+1)
	saved := max(k.Checkpoints.index, v.Restored.Index)
	if keep > saved+1 && (e.space < LowSpace || e.short(e.space)) {
		k.Checkpoints.Timer = 0
	}
	keep = min(keep, saved+1)
	if keep > e.dir.Log.FirstIndex() {
		k.dropBefore(v, keep, unapplied)
	}
}

// dropBefore drops the entries before keep that none of the unapplied entries would pin.
func (k *Keeper) dropBefore(v View, keep uint64, unapplied Span) {
	e, o := k.env, &k.Origins
	plan := o.planAdvance(v, keep)
	if plan != nil && o.saving {
		k.retentionTimer = 0
		return
	}
	var anchor datadir.Position
	var advanced bool
	var lost error
	o.Advancing = plan != nil
	firstAfter := e.dir.Log.FirstAfterDrop
	if e.short(e.space) {
		firstAfter = e.dir.Log.FirstAfterTrim
	}
	pins := e.app.Pins()
	e.chores.Run(&k.dropping, func() error {
		keep, err := e.pinned(keep, unapplied, pins)
		if keep == 0 {
			return err
		}
		first, err := firstAfter(keep)
		if plan != nil {
			anchor, advanced, lost = plan.run(e.dir, first)
		}
		return errors.Join(err, e.dir.Log.DropBefore(keep), e.dir.Log.Trim(first))
	}, func(err error) {
		e.chores.Warn("cannot drop old segments", err)
		e.chores.Warn("cannot keep an earlier checkpoint", lost)
		o.Advancing = false
		k.drops++
		if advanced {
			o.Anchors[plan.toSlot] = anchor
		}
	})
}

// pinned lowers keep to what the unapplied entries would pin, if they turned out to be committed. It returns zero
// if it cannot tell. It runs off the loop.
func (s *shared) pinned(keep uint64, unapplied Span, pins func([]byte) uint64) (uint64, error) {
	for index := max(unapplied.From, 1); index <= unapplied.To; {
		entries, err := s.dir.Log.Read(index, unapplied.To+1, ReadBytes)
		if len(entries) == 0 || err != nil {
			return 0, err
		}
		for _, e := range entries {
			if index++; datadir.IsApps(e) {
				keep = min(keep, pins(e.Data))
			}
		}
	}
	return keep, nil
}

// keptByApp is the first entry that the App needs.
func (k *Keeper) keptByApp(v View) uint64 { return k.env.app.Keep(k.timeForApp(v)) }

// timeForApp is zero while the App can tell the time by new entries.
func (k *Keeper) timeForApp(v View) clock.Now {
	if v.DiskFull {
		return k.env.now()
	}
	return clock.Now{}
}

// needed is the first entry that the App, or a peer that is up, still needs. Once space is short, no peer
// holds anything back, since a peer can start from a checkpoint.
func (k *Keeper) needed(v View, history History) uint64 {
	keep := max(k.keptByApp(v), k.affordable(history))
	if k.Short(k.Space()) {
		return keep
	}
	for _, p := range k.env.replica.Peers() {
		// Followers keep entries for their peers too, since any follower may have to finish a copy as leader. But a
		// peer that waits for a damaged entry may never go on until that entry is dropped.
		if !p.Stuck && !k.Damage.Has(p.Last+1) {
			keep = min(keep, p.Last+1)
		}
	}
	return keep
}

// ReadableFrom returns the entry after any that are damaged, are past retention and are not being mended, or else zero.
// Their segment may stay for a long time, and no peer need still have them. So readers are told that those entries have expired,
// and not to try again. The same goes for a survivor's damaged entries that nobody awaits, since no peer ever had them.
func (k *Keeper) ReadableFrom() (first uint64) {
	if !k.Damage.olderThan(RepairPatience) {
		return 0
	}
	v := k.env.replica.View()
	if !v.Running {
		return 0
	}
	keep := min(max(k.keptByApp(v), min(k.Origins.FirstUnread(), inherited(v.State)+1)), v.Applied.Index+1)
	for _, d := range k.Damage.spans {
		if d.From < keep {
			first = max(first, min(d.To+1, keep))
		}
	}
	return first
}

// inherited is the last entry that this replica brought into a recovered cell as its survivor, or zero.
func inherited(s *datadir.State) uint64 {
	if len(s.Charter.Earlier) > 0 && s.Charter.Founders.Only(s.ID) {
		return s.Charter.Founders.Index
	}
	return 0
}

// Base is the entry after which a peer can copy the log.
func (k *Keeper) Base() datadir.Position {
	dir := k.env.dir
	if first := k.ReadableFrom(); first > 0 {
		return datadir.Later(dir.At(first-1), dir.Base())
	}
	return dir.Base()
}
