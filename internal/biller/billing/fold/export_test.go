package fold

import "github.com/larchpoint/plimsoll/event"

// Expand returns the events of an abridged batch, as Fold would take them.
func (f *Folder) Expand(batch *Batch) (*event.Columns, error) {
	return new(expander).expand(batch, f.config.Grid, f.from)
}
