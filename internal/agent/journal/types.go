package journal

import (
	"fmt"
	"time"

	"github.com/larchpoint/plimsoll/event"
)

// Limits on holds.
const (
	DefaultHoldTTL = 30 * time.Second
	MaxHoldTTL     = 5 * time.Minute
	MaxHolds       = 1 << 16
)

// Saved is where an append put one event.
type Saved struct {
	Seq       event.Seq   `json:"seq"`
	Time      event.Time  `json:"time"`
	Epoch     event.Epoch `json:"epoch"`
	Moved     bool        `json:"moved"`     // it could not keep its own time
	Duplicate bool        `json:"duplicate"` // its id was saved before, and this is that result
}

// Hold keeps the floor at or below Time until an event with the token is saved. It outlives a restart.
type Hold struct {
	Token   string     `json:"hold"`
	Time    event.Time `json:"time"`
	Expires event.Time `json:"expires"`
}

// Position is a place in one epoch: just after the event at Seq.
type Position struct {
	Seq event.Seq `json:"seq"`
	Sum event.Sum `json:"sum,string"`
}

// Counts are totals since the journal was opened.
type Counts struct {
	Events     uint64 `json:"events"`
	Moved      uint64 `json:"moved"`
	Duplicates uint64 `json:"duplicates"`
	Commits    uint64 `json:"commits"`
}

// Damage says that the saved events From to To cannot be read.
type Damage struct {
	File string    `json:"file"`
	From event.Seq `json:"from"`
	To   event.Seq `json:"to"`
}

func (d *Damage) Error() string {
	return fmt.Sprintf("events %d to %d are damaged or missing (%s)", d.From, d.To, d.File)
}
