package fold

import (
	"maps"

	"github.com/larchpoint/plimsoll/event"
)

// Progress gives each tenant the end of a window. Its map is never changed, so copies may share it.
// No time in it is after Through. The zero value gives every tenant Unset.
type Progress struct {
	Through event.Time            `json:"through"` // for every tenant but those in Held
	Held    map[string]event.Time `json:"held,omitzero"`
}

// Of returns a tenant's time.
func (p Progress) Of(tenant string) event.Time {
	if through, held := p.Held[tenant]; held {
		return through
	}
	return p.Through
}

// Combine gives each tenant what a function makes of its times in p and q.
func (p Progress) Combine(q Progress, combine func(p, q event.Time) event.Time) Progress {
	both := Progress{Through: combine(p.Through, q.Through), Held: map[string]event.Time{}}
	for _, held := range []map[string]event.Time{p.Held, q.Held} {
		for tenant := range held {
			if through := combine(p.Of(tenant), q.Of(tenant)); through != both.Through {
				both.Held[tenant] = through
			}
		}
	}
	return both
}

// Max gives each tenant the later of its times.
func (p Progress) Max(q Progress) Progress {
	return p.Combine(q, func(p, q event.Time) event.Time { return max(p, q) })
}

// Min gives each tenant the earlier of its times.
func (p Progress) Min(q Progress) Progress {
	return p.Combine(q, func(p, q event.Time) event.Time { return min(p, q) })
}

// Equal reports whether two results of Combine give every tenant the same time.
func (p Progress) Equal(q Progress) bool { return p.Through == q.Through && maps.Equal(p.Held, q.Held) }
