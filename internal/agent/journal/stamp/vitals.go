package stamp

import (
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/boots"
	"github.com/larchpoint/plimsoll/internal/agent/journal/running"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// Vitals is the part of the mark that says when the journal's machine was last known to be up.
type Vitals struct {
	BootID  string        `json:"boot_id"`
	Time    event.Time    `json:"time"`
	Boot    time.Duration `json:"boot,omitzero"`    // the boot-time clock at Time
	Reboots []Reboot      `json:"reboots,omitzero"` // that the file of sandboxes may not show, oldest first
	// The boot-time clock when this boot first opened the journal, and the least offset of a checked time since, to within the skew.
	Opened  time.Duration `json:"opened,omitzero"`
	Least   clock.Offset  `json:"least,omitzero,string"`
	Step    Step          `json:"step,omitzero"`
	Stretch boots.Place   `json:"stretch,omitzero"` // that Time is in

	Running running.Census `json:"running,omitzero"` // for a start that has lost the list
}

// Reboot is the place in the journal at which its machine went down.
type Reboot struct {
	After     place    `json:"after"`
	LastAlive moment   `json:"alive"`
	Ended     BootSpan `json:"ended,omitzero"` // so that its events are replayed as they were first noted
}

// BootSpan is what tells the times of one boot from those before it. Its fields are those of the vitals.
type BootSpan struct {
	ID     string        `json:"id"`
	Opened time.Duration `json:"opened,omitzero"`
	Least  clock.Offset  `json:"least,omitzero,string"`
}

// BootSpan returns what tells this boot's times from earlier ones.
func (v *Vitals) BootSpan() BootSpan { return BootSpan{v.BootID, v.Opened, v.Least} }

// A step back that is within the skew is believed, so the clock shows some times twice. A wake could then be
// placed before the hibernate that it followed, and its whole run go unbilled. Such an event goes up to
// its sandbox's last take or stop, if it would follow from that. It also goes up to the last renew, whose size
// would otherwise outlast its own. That costs no more than the step.
//
// Which of two events came first is told on the boot-time clock, by when their times were read.

// Step is the last small step back of the journal's time in this boot. The zero value is none.
type Step struct {
	By time.Duration `json:"by"`
	// The times that can have been shown both before and after it.
	From event.Time `json:"from"`
	To   event.Time `json:"to"`

	Before clock.Offset `json:"before,string"` // of the clock that it ended
	After  place        `json:"after"`         // the events up to here were appended before it
}

// Spans reports whether the clock can have shown a time both before and after the step.
func (s *Step) Spans(t event.Time) bool { return s.By > 0 && s.From <= t && t <= s.To }

// Gave reports whether a clock of that offset is one that followed the step.
func (s *Step) Gave(o clock.Offset) bool {
	behind := s.Before.At(0).Sub(o.At(0))
	return behind > min(s.By/2, SameClock) && behind <= s.By+SameClock
}

// Joined is a clock between two steps that count as one, and the last event that was appended by it.
type Joined struct {
	BootID  string       `json:"boot_id"`
	Offset  clock.Offset `json:"offset,string"`
	Through place        `json:"through"`
}

// unlisted is what the mark may lack.
type unlisted struct {
	Reboots []Reboot   `json:"reboots,omitzero"` // before the mark's, oldest first
	Boot    BootSpan   `json:"boot,omitzero"`    // as its Least was last changed
	Lowered []Lowering `json:"lowered,omitzero"` // oldest first
	Joined  []Joined   `json:"joined,omitzero"`  // of the mark's Step, oldest first
}

// Lowering is a step back that lowered a boot's Least, with that boot as it was for the events up to a place.
type Lowering struct {
	Through place    `json:"through"`
	Was     BootSpan `json:"was"`
}

// BootAt returns a boot as it was when one of its events was saved.
func (u *unlisted) BootAt(b BootSpan, at place) BootSpan {
	for _, l := range u.Lowered {
		if l.Was.ID == b.ID && !l.Through.Before(at) {
			return l.Was
		}
	}
	return b
}
