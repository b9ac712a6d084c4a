package rescue

import (
	"cmp"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/event"
)

// The wait before the program is asked again starts at Config.After, and doubles within these limits.
const leastBackOff, longestBackOff = time.Second, 30 * time.Minute

// absences counts how long each producer has been seen away, and each host. The two differ for a reinstalled
// host, whose old epoch is away while the host works.
//
// Only the time between two surveys that both allowed a rescue is counted. So the hosts that are last
// to reconnect after a partition still get the whole wait, and an election does not begin a dead
// host's wait again.
type absences struct {
	after      time.Duration
	longestGap time.Duration // surveys further apart, as when the rescuer was paused, show nothing between them
	of         map[target]*absence
	silent     map[machine]silence
	taken      map[target]bool // an attempt is under way, whether or not the target is still away
	due        []target        // as of the last survey, those that have waited longest first
	watching   bool            // the last survey allowed a rescue
	seenAt     time.Duration   // and was made then
}

type absence struct {
	bound    event.Time    // it rises only if the producer has connected between two surveys
	left     time.Duration // until the next attempt
	backOff  time.Duration
	attempts int // that have ended
}

// silence is how long a host has been seen away, under all of its epochs.
type silence struct {
	trace
	lasted time.Duration
}

func newAbsences(after, longestGap time.Duration) *absences {
	return &absences{after: after, longestGap: longestGap, taken: map[target]bool{}}
}

// see takes a survey that allows a rescue.
func (a *absences) see(v view, now time.Duration) {
	watched := now - a.seenAt
	if !a.watching || watched > a.longestGap {
		watched = 0
	}
	a.watching, a.seenAt = true, now

	silent := make(map[machine]silence, len(v.away))
	for m := range v.away {
		s := silence{trace: v.traces[m]}
		if known, was := a.silent[m]; was && s.epoch <= known.epoch && s.bound <= known.bound {
			s.lasted = known.lasted + watched
		}
		silent[m] = s
	}
	a.silent = silent

	still := make(map[target]*absence, len(v.absent))
	for t, bound := range v.absent {
		known := a.of[t]
		if known == nil || known.bound != bound {
			still[t] = &absence{bound: bound, left: a.after, backOff: max(a.after, leastBackOff)}
			continue
		}
		known.left -= watched
		still[t] = known
	}
	a.of, a.due = still, nil
	for t, absence := range a.of {
		host, away := a.silent[t.machine()]
		if absence.left <= 0 && !a.taken[t] && (!away || host.lasted >= a.after) {
			a.due = append(a.due, t)
		}
	}
	slices.SortFunc(a.due, func(x, y target) int {
		return cmp.Or(cmp.Compare(a.of[x].left, a.of[y].left), cmp.Compare(a.of[x].bound, a.of[y].bound))
	})
}

// lookAway takes a survey that does not allow a rescue.
func (a *absences) lookAway(v view) {
	a.watching, a.due = false, nil
	for m := range v.up {
		delete(a.silent, m)
	}
}

// take returns up to limit targets that are due. Each is not due again until it is put back.
func (a *absences) take(limit int) []target {
	due := a.due[:min(len(a.due), limit)]
	a.due = a.due[len(due):]
	for _, t := range due {
		a.taken[t] = true
	}
	return due
}

// putBack ends an attempt. If it has worked, the next survey forgets the target.
func (a *absences) putBack(t target) {
	delete(a.taken, t)
	if absence := a.of[t]; absence != nil {
		absence.attempts++
		absence.left = absence.backOff
		absence.backOff = min(2*absence.backOff, max(a.after, longestBackOff))
	}
}

// unresolved counts the producers that are still away after an attempt.
func (a *absences) unresolved() (n int) {
	for _, absence := range a.of {
		if absence.attempts > 0 {
			n++
		}
	}
	return n
}
