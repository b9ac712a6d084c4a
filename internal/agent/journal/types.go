package journal

import (
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/holds"
	"github.com/larchpoint/plimsoll/internal/agent/journal/wal"
)

// Limits on holds.
const (
	DefaultHoldTTL = 30 * time.Second
	MaxHoldTTL     = holds.MaxTTL
	MaxHolds       = 1 << 16
)

// Hold keeps the floor at or below Time until an event with the token is saved. It outlives a restart.
type Hold struct {
	Token   string     `json:"hold"`
	Time    event.Time `json:"time"`
	Expires event.Time `json:"expires"`
}

// Position is a place in one epoch: just after the event at Seq.
type Position = wal.Position

// Damage says that some saved events cannot be read.
type Damage = wal.Damage

// Counts are totals since the journal was opened.
type Counts struct {
	Events     uint64 `json:"events"`
	Moved      uint64 `json:"moved"`
	Duplicates uint64 `json:"duplicates"`
	Commits    uint64 `json:"commits"`
}
