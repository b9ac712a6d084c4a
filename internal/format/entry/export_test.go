package entry

import (
	"maps"
	"slices"
)

// Hosts lists those whose tables are kept.
func (t *Tables) Hosts() []string { return slices.Collect(maps.Keys(t.open)) }
