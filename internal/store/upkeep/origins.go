package upkeep

import (
	"github.com/larchpoint/plimsoll/internal/store/chore"
	"github.com/larchpoint/plimsoll/internal/store/datadir"
)

// A checkpoint says that the events before it have landed, so no host would send those events again if their entry were damaged.
// A survivor has no peer to ask for the entry either. So each replica keeps an anchor: a checkpoint from before every entry that is still
// awaited. A recovery goes back to the anchor, and ends the log before the damage.
//
// There are two anchors. The older is replaced once the newer is old enough to serve.

// Anchors has the position of the anchor in each slot. A slot with no anchor has the zero position.
type Anchors [datadir.AnchorSlots]datadir.Position

// Origins keeps the earlier states from which a recovery could start.
type Origins struct {
	Anchors Anchors
	// Fallback is the position of the checkpoint that was kept while the log is copied from a peer, or zero.
	Fallback datadir.Position
	// Advancing is true while the chore that drops entries may write an anchor.
	Advancing bool

	*shared
	damage *Damage
	// saving is true while any other chore may write an anchor.
	saving bool
	// asks counts the requests to peers for an anchor, so that the peers take turns.
	asks     int
	askTimer chore.Timer
	// unwinding is nil unless an anchor is being worked out. stepping is true while a chore does a step of that.
	unwinding   *unwinding
	stepping    bool
	unwindTimer chore.Timer
	// cannotUnwind is true once the App has failed to work out an anchor.
	cannotUnwind bool
}

// Load reads the anchors and the fallback. An anchor that cannot be read counts as missing, so that the replica still starts.
func (o *Origins) Load() error {
	o.Anchors = Anchors{}
	for slot := range o.Anchors {
		cp, err := o.dir.ReadAnchor(slot)
		o.chores.Warn("cannot read an earlier checkpoint", err)
		if err == nil {
			o.Anchors[slot] = cp.At
		}
	}
	o.Fallback = datadir.Position{}
	cp, err := o.dir.LoadFallback()
	if cp != nil {
		o.Fallback = cp.At
	}
	return err
}

// FirstUnread returns the first entry that is awaited. An App whose state has gone back has forgotten how far its
// readers had got, so the replica's state remembers that.
func (o *Origins) FirstUnread() uint64 {
	return max(o.app.Awaited(), o.replica.View().State.ReadBefore)
}

// Rewinds reports whether a recovery would have to go back to an anchor.
func (o *Origins) Rewinds() bool {
	_, rewinds := o.rewindTo(o.replica.View())
	return rewinds
}

// rewindTo returns the state that a recovery must start from if some entry is damaged, has been applied and is still awaited.
// The zero position is the empty state. The anchor may be inside the damage, since a whole
// segment may be lost. The log then ends at the anchor, and expires up to there.
func (o *Origins) rewindTo(v View) (origin datadir.Position, ok bool) {
	if len(o.damage.spans) == 0 || !v.Running || o.copying(v) {
		return origin, false
	}
	applied, awaited := max(v.Applied.Index, v.Restored.Index), o.FirstUnread()
	first := applied + 1
	for _, d := range o.damage.spans {
		if d.To >= awaited {
			first = min(first, max(d.From, awaited))
		}
	}
	for _, at := range append(o.Anchors[:], datadir.Position{}) {
		if first <= applied && at.Index < first && origin.Index <= at.Index && o.dir.Joins(at) {
			origin, ok = at, true
		}
	}
	return origin, ok
}

// Origin returns the newest state that a recovery could start from. The zero position is the empty state.
func (o *Origins) Origin() datadir.Position {
	v := o.replica.View()
	switch anchor, rewinds := o.rewindTo(v); {
	case rewinds:
		return anchor
	case !o.copying(v):
		return datadir.Later(v.Applied, v.Restored)
	case !o.dir.Joins(o.Fallback) && o.dir.Joins(datadir.Position{}):
		return datadir.Position{}
	}
	return o.Fallback
}

// Recoverable is the last entry that a recovery could keep. That is the origin itself if the log has since been
// emptied, in order to go on from a leader's first entry.
func (o *Origins) Recoverable() datadir.Position {
	v := o.replica.View()
	if origin := o.Origin(); o.copying(v) && !o.dir.Joins(origin) {
		return origin
	}
	return v.Last
}

// LastToKeep returns the last entry that a recovery keeps. That is before any damage after the origin, since a survivor has no peer to
// repair it. known returns the last entry that is certainly committed, and whether all entries after that could be read.
// If the answer must wait, LastToKeep instead says why, in words that can follow the replica's address.
func (o *Origins) LastToKeep(known func() (index uint64, whole bool)) (last uint64, busy string) {
	v, d := o.replica.View(), o.damage
	if len(d.spans) > 0 && (o.Advancing || o.saving) { // retention may have dropped the entries after the old anchor
		return 0, "is replacing the checkpoint to which it must go back"
	}
	origin := o.Origin()
	if o.Recoverable() == origin {
		return origin.Index, ""
	}
	if d.checkingTail {
		return 0, "is checking the end of its log"
	}
	last, whole := known()
	cutsAtDamage := o.Rewinds() || d.After(v.Applied.Index)
	if (!whole || cutsAtDamage) && !d.olderThan(DamageSettles) {
		return 0, "cannot read the end of its log, and is trying again"
	}
	if cutsAtDamage && d.needsSurvey(v) {
		return 0, "is looking for earlier damage in its log"
	}
	for _, s := range d.spans {
		if s.To > origin.Index {
			last = min(last, s.From-1)
		}
	}
	return max(last, origin.Index), ""
}

// firstToSurvey is the first entry that a recovery would apply again or leave for a reader.
func (o *Origins) firstToSurvey() uint64 {
	first := uint64(1)
	for _, at := range o.Anchors {
		if at.Index < o.FirstUnread() && at.Index <= o.Origin().Index {
			first = max(first, at.Index+1)
		}
	}
	return first
}
