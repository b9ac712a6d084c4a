package billing

import "github.com/larchpoint/plimsoll/event"

// HasAhead reports whether some tenant has been billed beyond AsOf.
func (s *State) HasAhead() bool { return s.Ahead.Through > s.AsOf }

// Covers reports whether every tenant has been billed at least as far as in another State.
func (s *State) Covers(other *State) bool {
	reached := s.Ahead.Max(Progress{Through: s.AsOf})
	return s.AsOf >= other.AsOf && reached.Max(other.Ahead).Equal(reached)
}

// Graft takes over the tenants that were ahead in a later save of this Book. The others stay as they are.
// The Book must have nothing of a window that is still open for them.
func (b *Book) Graft(later State) error {
	defer b.Guard.Hold()()
	b.rates.Clear()
	b.store.ClearPrepaid()
	b.Ahead = b.Ahead.Combine(later.Ahead, func(own, theirs event.Time) event.Time {
		if theirs > later.AsOf {
			return theirs
		}
		return own
	})
	b.Carried, b.SetsGiven, b.store.Forgetting = later.Carried, b.SetsGiven|later.SetsGiven, later.Forgetting
	return b.store.Graft(later.File, later.Runs, func(tenant string) bool { return later.Ahead.Of(tenant) > later.AsOf })
}
