package consensus

import (
	"errors"
	"fmt"

	"go.etcd.io/raft/v3/confchange"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/larchpoint/plimsoll/internal/store/seglog"
)

// Anchors hold no retention back. So when retention is about to drop the entries after the only one that
// is old enough, as for a reader that is far behind, those are first applied to it.

// advance is what the job that drops entries needs for that.
type advance struct {
	from     position // zero for the empty state
	fromSlot int
	toSlot   int
	id       Identity
	founders membership
	app      App
}

// planAdvance returns nil if no anchor is old enough, or one will outlast the dropping of the entries before keep.
func (c *Core) planAdvance(keep uint64) *advance {
	if !c.holds(c.restored) {
		return nil
	}
	a := &advance{id: c.state.Charter.Identity, founders: c.state.Charter.Founders, app: c.app}
	for slot, at := range c.anchors {
		if at.Index < max(c.firstUnread(), keep) && at.Index > a.from.Index && c.files.joins(at) {
			a.from, a.fromSlot = at, slot
		}
	}
	if !c.files.joins(a.from) || a.from.Index+1 >= keep {
		return nil
	}
	// The other slot leaves this one whole through a crash, but may have no file yet.
	if a.toSlot = 1 - a.fromSlot; c.short(c.space) && c.anchors[a.toSlot].Index == 0 {
		a.toSlot = a.fromSlot
	}
	return a
}

// advanceAnchor saves the state at which the log will begin, if that is after the anchor. It reports whether it wrote the slot.
func (f *files) advanceAnchor(a *advance, first uint64) (at position, wrote bool, err error) {
	if first <= a.from.Index+1 {
		return at, false, nil
	}
	cp := new(checkpoint)
	if a.from.Index > 0 {
		if cp, err = f.readAnchor(a.fromSlot); err != nil || cp.At != a.from {
			return at, false, errors.Join(err, errors.New("the earlier checkpoint is damaged"))
		}
	}
	apply, encode, err := a.app.Replay(a.id, cp.At.Index, cp.data)
	for err == nil && cp.At.Index+1 < first {
		var entries []seglog.Entry
		if entries, err = f.log.Read(cp.At.Index+1, first, maxMessageBytes); len(entries) == 0 {
			return at, false, errors.Join(err, fmt.Errorf("entry %d cannot be read", cp.At.Index+1))
		}
		for i := 0; i < len(entries) && err == nil; i++ {
			e := entries[i]
			if e.Index > a.founders.Index && min(cp.Members.Index, cp.At.Index) <= a.founders.Index {
				cp.Members = a.founders
			}
			cp.At = position{e.Term, e.Index}
			if pb.EntryType(e.Type) == pb.EntryNormal {
				err = apply(e.Index, e.Term, e.Data)
			} else if err = apply(e.Index, e.Term, nil); e.Index > max(a.founders.Index, cp.Members.Index) {
				cp.Members = cp.Members.after(e.Index, e.Data, cp.Members.change)
			}
		}
	}
	if err != nil {
		return at, false, err
	}
	cp.data = encode()
	return f.saveAnchor(a.toSlot, cp), true, nil
}

// change does what a Raft node with these members would.
func (m membership) change(cc *pb.ConfChangeV2) *pb.ConfState {
	changer := confchange.Changer{Tracker: tracker.MakeProgressTracker(1, 0)}
	t := &changer.Tracker
	var err error
	if t.Config, t.Progress, err = confchange.Restore(changer, m.confState()); err == nil {
		switch autoLeave, joint := cc.EnterJoint(); {
		case cc.LeaveJoint():
			t.Config, t.Progress, err = changer.LeaveJoint()
		case joint:
			t.Config, t.Progress, err = changer.EnterJoint(autoLeave, cc.Changes...)
		default:
			t.Config, t.Progress, err = changer.Simple(cc.Changes...)
		}
	}
	if err != nil {
		panic("consensus: a committed change does not fit the members: " + err.Error())
	}
	return t.ConfState()
}
