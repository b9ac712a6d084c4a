package event

import "time"

// Uptime is a reading of a machine's boot-time clock. No step of the wall clock changes such a
// reading, so any copy of a journal that knows the boot can tell when the reading was taken.
type Uptime struct {
	BootID  string        `json:"boot_id"`    // the kernel's id for the boot; empty if there is no reading
	Elapsed time.Duration `json:"elapsed_ns"` // since that boot, suspensions included
}

// Hints is what a tracker knows of an event besides its content. A journal uses hints while it
// saves the event, and stores none. A Packed keeps only the Uptime, which any caller may give.
type Hints struct {
	// Uptime was read together with the event's Time, and so names the clock that gave that time.
	Uptime Uptime
	// Deduced says that a tracker worked Uptime out from Time. Another clock may have given that time instead.
	Deduced bool
	// DerivedID says that the event's id is a hash of everything that the daemon said. An event whose
	// id is known is then a duplicate, even if the tracker has added other terms to it this time.
	DerivedID bool
	// Rounded says that the event's time may have been rounded, by up to a second, since its id was first given.
	Rounded bool
	// Follows says that a change happened after its sandbox's last saved change. If it is dated up to so long before that one, it takes that one's time.
	Follows time.Duration
	// MayEndEarlierRun says that a stop is not known to lie between its run's take and a resize. If an earlier run was open at the
	// journal's last take, a stop from between the two takes ends that run, and keeps its time.
	MayEndEarlierRun bool
	// Former has the ids under which release 0.5.0 may have saved the event. It is a duplicate if one of them is known.
	Former []FormerID
	// MustRepeat refuses the event unless it is a duplicate.
	MustRepeat bool
	// MustBeLast is for a take or stop that has an id made of its step and time. If a stop or take of the same time has undone
	// the event with that id, this one may well be new. It is then saved if that id is a former one, and otherwise refused.
	MustBeLast bool
	// Ageless lets a stop with no values be older than the ids that the journal remembers. A repeat of such a stop changes no bill.
	Ageless bool
	// WasInTime says that the event has grown too old in a queue. It is then refused only if its id may have been forgotten.
	WasInTime bool
	// WithPrevious makes the event a duplicate if the event before it in the append is a duplicate. The event must have no id.
	WithPrevious bool
	// Early is for a heard note that a later note repeats. No amount rests on its time, so it is never marked Guessed.
	Early bool
	// MarksPrevious is for an event with no id that only carries the mark Guessed. It is saved only if the event before it has
	// matched a former id whose Reading the journal no longer has. That event may then be another, equal meter.
	MarksPrevious bool
}

// FormerID is another id that an event may have been saved under.
type FormerID struct {
	ID string
	// Shared says that other amounts may have the id, so it counts only if the values agree.
	Shared bool
	// Reading is what told the event from an equal meter of the microsecond At, or zero. The id does not count if it
	// was saved with another reading, unless a float that loses up to Slack can have turned that into this one.
	Reading, Slack uint16
	At             Time
}
