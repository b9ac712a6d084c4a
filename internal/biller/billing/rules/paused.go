package rules

import (
	"cmp"
	"slices"

	"github.com/larchpoint/plimsoll/event"
)

// pause is the time that a suspension's note spans. Its host's untracked events cover none of it, and their leases stand still.
type pause struct {
	host     int32
	from, to event.Time
}

// addPause keeps j.pauses in order of their beginnings.
func (j *Judge) addPause(note *point) {
	from := note.step.Down
	at, _ := slices.BinarySearchFunc(j.pauses, from, func(p pause, t event.Time) int { return cmp.Compare(p.from, t) })
	j.pauses = slices.Insert(j.pauses, at, pause{note.host, from, note.place})
	j.Altered = min(j.Altered, from)
}

// pausesAfter yields the pauses that bear on a point, from its place on. None overlaps another.
func (j *Judge) pausesAfter(p *point, yield func(from, to event.Time)) {
	reached := p.place
	for _, pause := range j.pauses {
		if from := max(pause.from, reached); pause.host == p.host && from < pause.to && !p.tracked() {
			yield(from, pause.to)
			reached = pause.to
		}
	}
}

// expiryOf returns where the lease of a take or renew ends.
func (j *Judge) expiryOf(p *point) event.Time {
	expiry := p.place + p.terms.Reach()
	if len(j.pauses) > 0 {
		j.pausesAfter(p, func(from, to event.Time) {
			if from < expiry {
				expiry += to - from
			}
		})
	}
	return expiry
}

// addAwake adds to the covers what the pauses leave of a point's.
func (j *Judge) addAwake(p *point, c Cover) {
	end := c.To
	add := func(to event.Time) {
		if c.To = min(to, end); c.From < c.To {
			j.Covers = AppendCover(j.Covers, c)
		}
	}
	j.pausesAfter(p, func(from, to event.Time) {
		add(from)
		c.From = to
	})
	add(end)
}
