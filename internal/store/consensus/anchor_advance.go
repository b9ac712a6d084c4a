package consensus

import (
	"errors"
	"fmt"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/larchpoint/plimsoll/internal/store/datadir"
	"github.com/larchpoint/plimsoll/internal/store/seglog"
)

// Anchors hold no retention back. So when retention is about to drop the entries after the only one that
// is old enough, as for a reader that is far behind, those are first applied to it.

// advance is what the job that drops entries needs for that.
type advance struct {
	from     datadir.Position // zero for the empty state
	fromSlot int
	toSlot   int
	id       Identity
	founders datadir.Membership
	app      App
}

// planAdvance returns nil if no anchor is old enough, or one will outlast the dropping of the entries before keep.
func (c *Core) planAdvance(keep uint64) *advance {
	if !c.holds(c.restored) {
		return nil
	}
	a := &advance{id: c.state.Charter.Identity, founders: c.state.Charter.Founders, app: c.app}
	for slot, at := range c.anchors {
		if at.Index < max(c.firstUnread(), keep) && at.Index > a.from.Index && c.dir.Joins(at) {
			a.from, a.fromSlot = at, slot
		}
	}
	if !c.dir.Joins(a.from) || a.from.Index+1 >= keep {
		return nil
	}
	// The other slot leaves this one whole through a crash, but may have no file yet.
	if a.toSlot = 1 - a.fromSlot; c.short(c.space) && c.anchors[a.toSlot].Index == 0 {
		a.toSlot = a.fromSlot
	}
	return a
}

// advanceAnchor saves the state at which the log will begin, if that is after the anchor. It reports whether it wrote the slot.
func advanceAnchor(f *datadir.Dir, a *advance, first uint64) (at datadir.Position, wrote bool, err error) {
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
		if entries, err = f.Log.Read(cp.At.Index+1, first, maxMessageBytes); len(entries) == 0 {
			return at, false, errors.Join(err, fmt.Errorf("entry %d cannot be read", cp.At.Index+1))
		}
		for i := 0; i < len(entries) && err == nil; i++ {
			e := entries[i]
			if e.Index > a.founders.Index && min(cp.Members.Index, cp.At.Index) <= a.founders.Index {
				cp.Members = a.founders
			}
			cp.At = datadir.Position{Term: e.Term, Index: e.Index}
			if pb.EntryType(e.Type) == pb.EntryNormal {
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
