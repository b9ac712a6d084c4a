package upkeep

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/larchpoint/plimsoll/internal/store/datadir"
	"github.com/larchpoint/plimsoll/internal/store/seglog"
)

// A replica gets an anchor in four ways: from its own checkpoints, from a peer, by advancing an old anchor over the entries
// that retention drops, and by unwinding.

// askForAnchorEvery is the time between requests for an anchor. A replica that has copied the log has no state from before its
// peer's checkpoint, so it asks the peers for an anchor too.
const askForAnchorEvery = 2 * time.Second

// tick tries to get an anchor if the replica lacks one. dropping says whether the chore that drops entries is running.
func (o *Origins) tick(v View, dropping bool) {
	if v.Settled && o.askTimer.Due(o.now(), askForAnchorEvery) {
		o.askForAnchor()
	}
	if !o.stepping && !o.cannotUnwind && o.unwindTimer.Due(o.now(), unwindEvery) {
		o.tickUnwinding(v, dropping)
	}
}

// spareAnchor returns the slot in which the next checkpoint should also be saved, or -1.
func (o *Origins) spareAnchor(v View) int {
	if o.saving || o.Advancing || o.short(o.space) || o.copying(v) {
		return -1
	}
	older := 0
	if o.Anchors[1].Index < o.Anchors[0].Index {
		older = 1
	}
	switch newer := o.Anchors[1-older]; {
	case !o.dir.Joins(newer):
		return 1 - older
	case newer.Index < max(o.FirstUnread(), 1), !o.dir.Joins(o.Anchors[older]):
		return older
	}
	return -1
}

// wanted returns the indexes at which an anchor would serve, and whether the replica lacks such an anchor.
func (o *Origins) wanted() (want Span, lacks bool) {
	want = Span{o.dir.Base().Index, max(o.FirstUnread(), 1) - 1}
	serves := func(at datadir.Position) bool { return at.Index <= want.To && o.dir.Joins(at) }
	return want, want.From <= want.To && !slices.ContainsFunc(append(o.Anchors[:], datadir.Position{}), serves)
}

func (o *Origins) askForAnchor() {
	up := o.replica.Peers()
	if want, lacks := o.wanted(); lacks && len(up) > 0 && !o.short(o.space) {
		o.asks++
		o.replica.AskForAnchor(up[o.asks%len(up)].Addr, want)
	}
}

// SlotWithin returns a slot whose anchor is at one of the indexes that a peer wants, or -1.
func (o *Origins) SlotWithin(want Span) int {
	return slices.IndexFunc(o.Anchors[:], func(at datadir.Position) bool { return at.Index > 0 && want.From <= at.Index && at.Index <= want.To })
}

// keepAnchor saves an anchor that is not one of this replica's own checkpoints, if it would serve and no present anchor does.
func (o *Origins) keepAnchor(cp *datadir.Checkpoint) {
	if want, lacks := o.wanted(); !lacks || cp.At.Index == 0 || cp.At.Index > want.To || !o.dir.Joins(cp.At) {
		return
	}
	// Of the present anchors the older stays, since it will be the first to serve.
	slot := 0
	if o.dir.Joins(o.Anchors[0]) && (!o.dir.Joins(o.Anchors[1]) || o.Anchors[0].Index < o.Anchors[1].Index) {
		slot = 1
	}
	var at datadir.Position
	o.chores.Run(&o.saving, func() error {
		at = o.dir.SaveAnchor(slot, cp)
		return nil
	}, func(error) { o.Anchors[slot] = at })
}

// advance is a plan to apply to an anchor the entries that retention is about to drop. That is needed when those entries follow
// the only anchor that is old enough, as for a reader that is far behind.
type advance struct {
	from             datadir.Position // the old anchor, or zero for the empty state
	fromSlot, toSlot int
	id               datadir.Identity
	founders         datadir.Membership
	app              App
}

// planAdvance returns nil if no anchor is old enough, or if some anchor will outlast the dropping of the entries before keep.
func (o *Origins) planAdvance(v View, keep uint64) *advance {
	if o.copying(v) {
		return nil
	}
	a := &advance{id: v.State.Charter.Identity, founders: v.State.Charter.Founders, app: o.app}
	for slot, at := range o.Anchors {
		if at.Index < max(o.FirstUnread(), keep) && at.Index > a.from.Index && o.dir.Joins(at) {
			a.from, a.fromSlot = at, slot
		}
	}
	if !o.dir.Joins(a.from) || a.from.Index+1 >= keep {
		return nil
	}
	// Writing the other slot leaves the old anchor whole through a crash. But that slot may have no file yet, and a new file needs space.
	a.toSlot = 1 - a.fromSlot
	if o.short(o.space) && o.Anchors[a.toSlot].Index == 0 {
		a.toSlot = a.fromSlot
	}
	return a
}

// run saves, as an anchor, the state just before the entry that is about to be the log's first. It does nothing unless that is
// after the old anchor. It reports whether it wrote the slot, and runs off the loop.
func (a *advance) run(f *datadir.Dir, first uint64) (at datadir.Position, wrote bool, err error) {
	if first <= a.from.Index+1 {
		return at, false, nil
	}
	cp := new(datadir.Checkpoint)
	if a.from.Index > 0 {
		if cp, err = f.ReadAnchor(a.fromSlot); err != nil || cp.At != a.from {
			return at, false, errors.Join(err, errors.New("the earlier checkpoint is damaged"))
		}
	}
	apply, encode, err := a.app.Replay(a.id, cp.At.Index, cp.Data)
	for err == nil && cp.At.Index+1 < first {
		var entries []seglog.Entry
		if entries, err = f.Log.Read(cp.At.Index+1, first, ReadBytes); len(entries) == 0 {
			return at, false, errors.Join(err, fmt.Errorf("entry %d cannot be read", cp.At.Index+1))
		}
		for i := 0; i < len(entries) && err == nil; i++ {
			e := entries[i]
			if e.Index > a.founders.Index && min(cp.Members.Index, cp.At.Index) <= a.founders.Index {
				cp.Members = a.founders
			}
			cp.At = datadir.Position{Term: e.Term, Index: e.Index}
			if raftpb.EntryType(e.Type) == raftpb.EntryNormal {
				err = apply(e.Index, e.Term, e.Data)
			} else if err = apply(e.Index, e.Term, nil); e.Index > max(a.founders.Index, cp.Members.Index) {
				cp.Members = cp.Members.Replay(e.Index, e.Data)
			}
		}
	}
	if err != nil {
		return at, false, err
	}
	cp.Data = encode()
	return f.SaveAnchor(a.toSlot, cp), true, nil
}
