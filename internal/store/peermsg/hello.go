package peermsg

import (
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/store/celltime"
	"github.com/larchpoint/plimsoll/internal/store/datadir"
	"github.com/larchpoint/plimsoll/internal/store/lossy"
)

// Hello is what replicas tell each other several times a second. It is also the restart gate's
// probe and its answer, and a blank replica's invitation.
type Hello struct {
	To      string // the address at which the sender looks for the recipient
	Charter datadir.Charter
	Roster  datadir.Membership
	Reply   bool
	Level   int // the highest that the sender understands; release 0.3 states none
	Wall    event.Time
	Kept    *celltime.Kept // by the boot time in Sent
	Space   int64
	Reserve int64 // the App's
	// Sent is the sender's boot time. Echo is the last that it had from the recipient, plus the
	// time since, so the recipient can measure the round trip.
	Sent, Echo time.Duration

	Term      uint64
	SavedTerm uint64
	WantTerm  uint64           // asks the recipient to leave all earlier terms
	Last      datadir.Position // of the log, synced or not
	Base      datadir.Position // the entry before the log's first, which is committed
	Changed   datadir.Position // the last change of members that it has applied
	Settled   bool             // has caught up since it started
	Old       bool             // is known to have lost entries
	Stuck     bool             // cannot write
	Fit       bool             // could lead
	Saving    bool             // answers no request for a vote until a write has ended
	WantsLead bool             `json:",omitempty"` // has events that a recovery kept
	Replaying bool             `json:",omitempty"` // Roster is older than Changed, until the sender has applied its log again
	WriteTime time.Duration
	Committed datadir.Position `json:",omitzero"` // from one that is Old: an entry that every leader must have

	Disputed    bool              `json:",omitempty"` // it keeps no time, and has heard a clock that differs from its own
	Unconfirmed bool              `json:",omitempty"` // its life is a recovery that may yet be abandoned
	Stands      bool              `json:",omitempty"` // its life is a confirmed recovery, and it has yielded to no other
	Recoverable *datadir.Position `json:",omitempty"` // the last entry that a recovery from it could keep, if that is not Last

	Links     map[string]lossy.Link `json:",omitempty"` // by the recipient's address
	LeftTerm  uint64                `json:",omitempty"` // the last term in which it gave up the lead because of its links
	Stalls    time.Duration         `json:",omitempty"` // how long its loop has lately been held up, more than once
	Hosts     int64                 `json:",omitempty"` // that hold a connection to it
	Reluctant bool                  `json:",omitempty"` // would soon give the lead up, because of its disk or its links

	// From a leader only.
	WantsProbes bool `json:",omitempty"` // the followers must measure the links between them
	Leader      bool
	Commit      uint64
	Match       datadir.Position // what it believes the recipient holds
}

// LastRecoverable is the last entry that a recovery from the sender could keep.
func (h *Hello) LastRecoverable() datadir.Position {
	if h.Recoverable != nil {
		return *h.Recoverable
	}
	return h.Last
}
