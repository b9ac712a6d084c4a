// Package boots names the stretches in which a host ran without a break.
//
// Billing charges the time between two events that have the same event.Boot, so a name must never span a time
// in which the host's sandboxes stood still. A stretch therefore ends at a reboot, at a suspension, and at any
// sign of a pause that the boot-time clock left out. A needless break costs only the moment around it.
//
// The package works on the boot-time clock alone, which no step of the wall clock changes. It touches no file.
package boots

import (
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

const (
	// maxStretches bounds a table. A time in a stretch that has been forgotten counts as unwatched.
	maxStretches = 64
	// LeastSuspension is above the error of the clocks' readings, and below the time that a machine takes to suspend.
	LeastSuspension = 10 * time.Millisecond
	// Reach is how long before the first look after a break a caller may have read a time that is in the new stretch.
	Reach = time.Second
	// jitter allows for the rounding of a time to a reading of the boot-time clock.
	jitter = time.Millisecond
	// A table must be saved again once the wall clock has moved this far, or a restart could take small steps for a large one.
	savedDrift = 250 * time.Millisecond
	// A guessed name keeps this many characters of the name that it replaces.
	keptChars = 4
)

// Look is one reading of a host's clocks.
type Look struct {
	KernelID  string        // the kernel's id for its boot
	Uptime    time.Duration // the boot-time clock
	Suspended time.Duration // how much of Uptime the machine was suspended for
	Wall      clock.Offset  // of the wall clock
	// Behind says that another clock is well ahead of the journal's time, and nothing has yet shown which is right.
	Behind bool
}

// Stretch is a time in which the host ran without a break. Its durations are readings of the boot-time clock.
type Stretch struct {
	Name     event.Boot    `json:"name"`
	KernelID string        `json:"kernel_id"`
	From     time.Duration `json:"from,omitzero"` // the earliest reading that can be in the stretch
	Seen     time.Duration `json:"seen"`          // the first look
	To       time.Duration `json:"to"`            // the last look

	// What the last look showed.
	Suspended time.Duration `json:"suspended,omitzero"`
	Wall      clock.Offset  `json:"wall,string"`
	Behind    bool          `json:"behind,omitzero"`

	// Stepped is the wall clock's offset after the step forward that began the stretch, or zero.
	Stepped clock.Offset `json:"stepped,omitzero,string"`
	// Guess is the offset that the journal has estimated for the true time of this stretch, or zero.
	Guess clock.Offset `json:"guess,omitzero,string"`

	left  bool          // the journal has since been under another kernel, whose stretch was not saved
	drift time.Duration // of the wall clock, since Observe last asked for a save
}

// Boot is what the events of the stretch carry.
func (s *Stretch) Boot() event.Boot {
	if s.Guess != 0 {
		return Guessed(s.Name, s.Guess)
	}
	return s.Name
}

// Last is the reading of the last look at the stretch.
func (s *Stretch) Last() event.Uptime { return event.Uptime{BootID: s.KernelID, Elapsed: s.To} }

// Table is a host's stretches, oldest first. The zero value is empty.
type Table []Stretch

// Observe takes a look, and reports whether the table must be saved. The first stretch of a table needs no
// save if it began with the kernel's boot, because any later process gives that stretch the same name.
func (t *Table) Observe(look Look, maxSkew time.Duration) (mustSave bool) {
	if len(*t) == 0 {
		first := firstOfKernel(look)
		*t = Table{first}
		return first.From > 0
	}
	last := &(*t)[len(*t)-1]
	next, broken := last.successor(look, maxSkew)
	if broken && next.From == 0 && slices.ContainsFunc(*t, next.clashes) { // the journal has come back to a machine that stayed up
		next = begin(look, look.Uptime)
	}
	if broken {
		*t = append((*t)[max(len(*t)+1-maxStretches, 0):], next)
		return true
	}
	last.drift += look.Wall.At(0).Sub(last.Wall.At(0))
	mustSave = last.drift.Abs() > savedDrift
	if mustSave {
		last.drift = 0
	}
	last.To, last.Wall, last.Behind = max(last.To, look.Uptime), look.Wall, look.Behind
	last.Suspended = max(last.Suspended, look.Suspended)
	return mustSave
}

func (s *Stretch) clashes(other Stretch) bool {
	return s.KernelID == other.KernelID || s.Name == other.Name
}

// successor returns the stretch that begins with a look, if the host may have stood still since the last look at s.
func (s *Stretch) successor(look Look, maxSkew time.Duration) (next Stretch, broken bool) {
	suspended := look.Suspended - s.Suspended
	switch {
	case look.KernelID != s.KernelID:
		return firstOfKernel(look), true
	case s.left:
		return begin(look, look.Uptime), true
	case suspended > LeastSuspension:
		// The suspension ended no earlier than awake before this look, and began no later than suspended before it.
		awake := max(look.Uptime-s.To-suspended, 0)
		return begin(look, look.Uptime-max(min(awake, suspended-2*jitter, Reach), 0)), true
	case look.Wall.At(0).Sub(s.Wall.At(0)) > maxSkew:
		next = begin(look, min(max(look.Uptime-Reach, s.To), look.Uptime))
		next.Stepped = look.Wall
		return next, true
	case look.Behind && !s.Behind:
		return begin(look, look.Uptime), true
	}
	return Stretch{}, false
}

// firstOfKernel returns the stretch of the first look at a kernel's boot. A suspension before that look has no known time.
func firstOfKernel(look Look) Stretch {
	if look.Suspended > LeastSuspension {
		return begin(look, max(look.Uptime-Reach, 1))
	}
	return begin(look, 0)
}

// begin names a stretch. One that began with the kernel's boot has the same name in every journal of the machine.
// Any other is named by its first look, so two clones of a running machine that resume apart get two names.
func begin(look Look, from time.Duration) Stretch {
	key := look.KernelID
	if from > 0 {
		key = fmt.Sprintf("%s %d %d", look.KernelID, look.Uptime, look.Wall)
	}
	return Stretch{
		Name: event.Boot(digest(key)), KernelID: look.KernelID, From: from, Seen: look.Uptime, To: look.Uptime,
		Suspended: look.Suspended, Wall: look.Wall, Behind: look.Behind,
	}
}

// digest returns event.BootBytes characters, none of which is event.GuessedBootPrefix.
func digest(key string) string {
	sum := binary.BigEndian.AppendUint64(nil, xxh3.HashString(key))
	return base64.RawURLEncoding.EncodeToString(sum)[:event.BootBytes]
}

// Present is the boot of the last look, or empty.
func (t Table) Present() event.Boot {
	if len(t) == 0 {
		return ""
	}
	return t[len(t)-1].Boot()
}

// Place names the last stretch in little room, for a file that is written more often than the table.
type Place struct {
	Name event.Boot    `json:"name"`
	From time.Duration `json:"from,omitzero"`
}

// Place is the zero value for an empty table.
func (t Table) Place() Place {
	if len(t) == 0 {
		return Place{}
	}
	return Place{t[len(t)-1].Name, t[len(t)-1].From}
}

// Recover corrects a table that was worked out anew, by the place that an earlier process recorded under a kernel.
func (t Table) Recover(was Place, kernelID string) {
	if n := len(t); n > 0 && was.Name != "" && t[n-1].KernelID == kernelID && t[n-1].Name != was.Name {
		t[n-1].Name, t[n-1].From, t[n-1].Seen = was.Name, was.From, max(t[n-1].Seen, was.From)
	}
}

// Extend says that an earlier process was in a stretch at an uptime. If that is not the last stretch, the process could not
// save it, and nothing is extended. The zero place stands for the last stretch, if that has the uptime's kernel.
func (t Table) Extend(was Place, at event.Uptime) {
	if len(t) == 0 {
		return
	}
	last := &t[len(t)-1]
	if was.Name == last.Name || was.Name == "" && last.KernelID == at.BootID {
		last.To = max(last.To, at.Elapsed)
	}
	last.left = at.BootID != "" && last.KernelID != at.BootID
}

// Find returns the index of the stretch that has a reading, or -1 if the journal did not watch that moment. The wall clock
// showed the given time then. The last stretch has no end, so a look must come first.
func (t Table) Find(at event.Uptime, shown event.Time, maxSkew time.Duration) int {
	for i := len(t) - 1; i >= 0; i-- {
		s := &t[i]
		if s.KernelID != at.BootID || at.Elapsed < s.From-jitter || at.Elapsed > s.To+jitter && i < len(t)-1 {
			continue
		}
		// Between the two looks around a step, only the wall clock says which side a reading is on.
		beforeStep := s.Stepped != 0 && at.Elapsed <= s.Seen+jitter && !clock.OffsetOf(shown, at.Elapsed).Within(maxSkew, s.Stepped)
		seenEarlier := i > 0 && t[i-1].KernelID == s.KernelID && at.Elapsed <= t[i-1].To && at.Elapsed < s.From
		if !beforeStep && !seenEarlier {
			return i
		}
	}
	return -1
}

// FindLast returns the index of the stretch that ended a kernel's boot, if a reading of that boot is just after its last look, or -1.
// The last looks are lost with the power. The reading shows that the machine was still up, and the time that the wall clock
// showed with it that the clock had not stepped. So no long break can lie before it.
func (t Table) FindLast(at event.Uptime, shown event.Time, maxSkew time.Duration) int {
	for i := len(t) - 1; i >= 0; i-- {
		if s := &t[i]; s.KernelID == at.BootID {
			if at.Elapsed > s.To && at.Elapsed <= s.To+maxSkew && clock.OffsetOf(shown, at.Elapsed).Within(maxSkew, s.Wall) {
				return i
			}
			break
		}
	}
	return -1
}

// Seen returns the index of the stretch that had a look at the present kernel's boot, or -1.
func (t Table) Seen(uptime time.Duration) int {
	for i := len(t) - 1; i >= 0 && t[i].KernelID == t[len(t)-1].KernelID; i-- {
		if t[i].Seen <= uptime {
			return i
		}
	}
	return -1
}

// Guess records that the true times of a kernel's boot, from a reading on, are an estimate with that offset.
func (t Table) Guess(from event.Uptime, offset clock.Offset) {
	for i := range t {
		if s := &t[i]; s.KernelID == from.BootID && s.To >= from.Elapsed-jitter {
			s.Guess = offset
		}
	}
}

// IsGuessed reports whether some stretch of a kernel's boot has estimated times.
func (t Table) IsGuessed(kernelID string) bool {
	return slices.ContainsFunc(t, func(s Stretch) bool { return s.KernelID == kernelID && s.Guess != 0 })
}

// Rename returns the present name of the stretch that an event was saved in.
func (t Table) Rename(saved event.Boot) event.Boot {
	for i := range t {
		if s := &t[i]; s.Guess != 0 && (saved == s.Name || saved.Guessed() && stem(saved) == stem(s.Name)) {
			return s.Boot()
		}
	}
	return saved
}

// Guessed returns the name of a boot whose times rest on an estimate. Two copies of a journal that have made different
// estimates get different names, so billing does not join their events. The empty boot stays empty.
func Guessed(name event.Boot, estimate clock.Offset) event.Boot {
	if name == "" {
		return ""
	}
	return event.Boot(event.GuessedBootPrefix + stem(name) + digest(fmt.Sprint(estimate)))[:event.BootBytes]
}

// stem is the part of a name that Guessed keeps.
func stem(name event.Boot) string {
	if name.Guessed() {
		name = name[len(event.GuessedBootPrefix):]
	}
	return string(name[:min(keptChars, len(name))])
}
