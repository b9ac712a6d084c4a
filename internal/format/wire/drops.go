package wire

import "slices"

// Leaves reports whether a notice of this kind takes its producer out of the minimum.
func (k NoticeKind) Leaves() bool {
	return k == NoticeKind_NOTICE_RETIRED || k == NoticeKind_NOTICE_LOST || k == NoticeKind_NOTICE_DROPPED
}

// Left reports whether a producer in this state has left the minimum.
func (s State) Left() bool {
	return s == State_STATE_RETIRED || s == State_STATE_LOST || s == State_STATE_DROPPED
}

// VersionDrops raises the entry to DropEntryVersion if it drops a producer, or seals a window that lists a drop.
func (e *Entry) VersionDrops() {
	drops := func(n *Notice) bool { return n.Kind == NoticeKind_NOTICE_DROPPED }
	if slices.ContainsFunc(e.Notices, drops) || slices.ContainsFunc(e.Losses, (*Loss).GetDropped) {
		e.Version = max(e.Version, DropEntryVersion)
	}
}
