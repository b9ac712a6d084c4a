package check

import (
	"maps"
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/testing/truth"
)

// LineSums checks that the lines of each window and tenant add up to their row. The zero value is ready.
type LineSums struct {
	// For each window, its rows less its lines. Each is multiplied by a hash of its tenant.
	rest map[event.Time]*truth.Usage
}

// Row counts a row.
func (s *LineSums) Row(window event.Time, tenant string, u truth.Usage) {
	if s.rest == nil {
		s.rest = map[event.Time]*truth.Usage{}
	}
	entry(s.rest, window).Add(u.Times(int64(TenantHash(tenant) | 1)))
}

// Line counts a line.
func (s *LineSums) Line(window event.Time, tenant string, u truth.Usage) {
	s.Row(window, tenant, u.Times(-1))
}

// Compare is called once all rows and lines have been counted.
func (s *LineSums) Compare(v *Violations) {
	for _, window := range slices.Sorted(maps.Keys(s.rest)) {
		if *s.rest[window] != (truth.Usage{}) {
			v.Addf("P9", "window %s has a row that its lines do not add up to", window)
		}
	}
}
