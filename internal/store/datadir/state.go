package datadir

import (
	"cmp"
	"math"
)

// Position names an entry. Of two logs, the log whose last position is later is more current.
type Position struct{ Term, Index uint64 }

// Compare orders positions by term, and then by index.
func (p Position) Compare(q Position) int {
	return cmp.Or(cmp.Compare(p.Term, q.Term), cmp.Compare(p.Index, q.Index))
}

// Before reports whether p is earlier than q.
func (p Position) Before(q Position) bool { return p.Compare(q) < 0 }

// Later returns the later of two positions.
func Later(p, q Position) Position {
	if p.Before(q) {
		return q
	}
	return p
}

// Charter is what stays fixed through one life of a cell.
type Charter struct {
	Identity
	// Founders are the members that the life began with. Changes up to their Index belong to
	// earlier lives and are skipped.
	Founders Membership
}

// State is what a replica must remember besides its log. A replica that belongs to no cell has only an ID.
type State struct {
	Serial     uint64 // counts the saves
	ID         uint64
	Charter    Charter
	Joined     uint64 // the Index of a membership that has ID
	Term, Vote uint64
	Fence      Fence
	// Line is drawn at each passing of the gate. Serials repeat after a rollback that no witness
	// saw, so they compare only within one line.
	Line    uint64 `json:",omitempty"`
	InDoubt bool   // saved behind the restart gate, so no witness can vouch for this state
	Logged  bool   `json:",omitempty"` // the log has had a committed entry, so it cannot be empty

	// The commit index is not saved with each write, yet Raft is safe only if a replica's members
	// are at most one change behind its log. So the last change that was applied is saved, and
	// each later one before it is written: a change in the log proves the one before it committed.
	Changed  Position
	Changing []Position `json:",omitempty"`

	SupersededBy     string `json:",omitempty"` // a replica of a later life that was confirmed
	YieldedToEarlier bool   `json:",omitempty"` // SupersededBy is instead of an earlier life, and this life was not known to be confirmed
	ConfirmedLife    uint64 `json:",omitempty"` // the last life whose recovery the replica knew to be confirmed

	ReadBefore uint64 `json:",omitempty"` // nobody awaited the entries before this one when a recovery went back to an anchor
}

// Fence stands in for the votes and acknowledgements that an old disk may have forgotten.
type Fence struct {
	Term      uint64   // counts as voted in
	Reported  Position // the most current log of the peers
	Witnessed Position // the end of this log, if the witness saw more than the disk has
	// Committed is an entry that a witness saw committed, here or at a peer whose disk is old. If no
	// log has it, two disks are old. Only a recovery gives this field up.
	Committed Position `json:",omitzero"`
	// Emptied says that the log was found gone, with nothing to tell how far it went. It lasts until the replica has caught up.
	Emptied bool `json:",omitempty"`
}

// Admits reports whether a candidate, which may be this replica, can have this replica's vote.
func (f Fence) Admits(term uint64, last Position) bool {
	return term > f.Term && !last.Before(f.Reported) && !last.Before(f.Witnessed) && !last.Before(f.Committed)
}

// NeverJoined is the State.Joined of a replica that was made from a backup. No membership has that replica's id, so it never
// passes the restart gate, votes or counts, however many such replicas there are. Only a recovery makes it a member.
const NeverJoined = math.MaxUint64

// Checkpoint is the committed state after one entry. A checkpoint that came from a peer can be ahead of the log beside it.
type Checkpoint struct {
	At      Position
	Members Membership
	Base    Position // in a message: the entry before the sender's first
	// UnwoundFrom is set in an anchor that was worked out from the state after this entry. Such an anchor is exact only once that entry has been applied to it.
	UnwoundFrom uint64 `json:",omitempty"`
	// A message has the part of Data that starts at Offset, of Bytes in all.
	Offset, Bytes int `json:",omitempty"`
	// Data is the state of the App. It is the body of the record, and not part of the head.
	Data []byte `json:"-"`
}
