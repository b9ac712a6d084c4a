package datadir

import (
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/event"
)

// Identity is what all replicas of a cell agree on outside the log.
type Identity struct {
	Cell   uint64        `json:"cell,string"` // zero until the replica belongs to a cell
	Name   string        `json:"name"`
	Window time.Duration `json:"window"`
	// Life changes at each recovery. Published is the highest watermark of earlier lives.
	Life      uint64     `json:"life,string"`
	Published event.Time `json:"published"`
	Earlier   []Life     `json:"earlier,omitempty"`
	// Began orders recoveries of which neither comes from the other. It is Unset in a cell's first life.
	Began event.Time `json:"began,omitzero"`
	// FoundedAt is the level at which the cell began, or zero for level 1. The log has the present level.
	FoundedAt int `json:"founded_at_level,omitzero"`
}

// Recovered reports whether this life of the cell began with a recovery.
func (id Identity) Recovered() bool { return len(id.Earlier) > 0 || id.Published != event.Unset }

// Life is a life of the cell that a recovery ended.
type Life struct {
	ID uint64 `json:"id,string"`
	// LastIndex is the last entry that the present log is known to share with that life's.
	LastIndex uint64 `json:"last_index"`
	// Unconfirmed says that it was a recovery too, of whose confirmation the survivor had no trace.
	Unconfirmed bool `json:"unconfirmed,omitzero"`
}

// ComesFrom reports whether a life is among those from which this life was recovered.
func (id Identity) ComesFrom(life uint64) bool {
	return slices.ContainsFunc(id.Earlier, func(l Life) bool { return l.ID == life })
}

// Follows reports whether id is a later life of the same cell than other. If a recovery is done again from another
// disk, neither life comes from the other, and the later recovery counts as the later life.
func (id Identity) Follows(other Identity) bool {
	return id.ComesFrom(other.Life) || id.Cell == other.Cell && !other.ComesFrom(id.Life) && id.Began > other.Began
}

// Redoes reports whether id is a later recovery from a life that other comes from too, with no confirmed life in between.
func (id Identity) Redoes(other Identity) bool {
	for _, l := range slices.Backward(id.Earlier) {
		if other.ComesFrom(l.ID) {
			return id.Follows(other)
		}
		if !l.Unconfirmed || l.ID == other.Life {
			break
		}
	}
	return false
}
