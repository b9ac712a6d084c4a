package event

import "time"

// Uptime is a reading of a machine's boot-time clock. No step of the wall clock changes such a
// reading, so any copy of a journal that knows the boot can tell when the reading was taken.
type Uptime struct {
	BootID  string        `json:"boot_id"`    // the kernel's id for the boot; empty if there is no reading
	Elapsed time.Duration `json:"elapsed_ns"` // since that boot, suspensions included
}

// Hints is what a tracker knows of an event besides its content. A journal uses hints while it
// saves the event, and stores none. A Packed does not keep them.
type Hints struct {
	// Uptime was read together with the event's Time, and so names the clock that gave that time.
	Uptime Uptime
	// Deduced says that a tracker worked Uptime out from Time. Another clock may have given that time instead.
	Deduced bool
	// DerivedID says that the event's id is a hash of everything that the daemon said. An event whose
	// id is known is then a duplicate, even if the tracker has added other terms to it this time.
	DerivedID bool
	// Amounts is set for a resize or a change that has meters, and stands for all that the daemon said which is billed. If other usage
	// has the event's id, the journal saves a meter or resize under an id that covers Amounts, and refuses any other change.
	Amounts string
	// Reading stands for the part of the daemon's reading of its clocks that Time is too coarse for, or is zero.
	Reading uint16
	// Slack is set if the daemon may have kept its reading as a float. The first reading was then up to so many nanoseconds
	// higher, or lower by less than that.
	Slack uint16
	// Neighbour is set if such a first reading may have been in another microsecond. It has the event's time and id for that one.
	Neighbour *Neighbour
	// FollowsOther says that the tracker was given other amounts with the same sandbox, step and time first.
	FollowsOther bool
	// Ageless lets a stop with no values be older than the ids that the journal remembers. A repeat of such a stop changes no bill.
	Ageless bool
	// WasInTime says that the event has grown too old in a queue. It is then refused only if its id may have been forgotten.
	WasInTime bool
	// WithPrevious makes the event a duplicate if the event before it in the append is a duplicate. The event must have no id.
	WithPrevious bool
}

// Neighbour is another time that a tracker's change may first have had, and the id that goes with that time.
type Neighbour struct {
	Time Time
	ID   string
}
