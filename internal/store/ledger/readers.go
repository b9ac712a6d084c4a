package ledger

import (
	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/format/wire"
)

// Reader returns the position that is listed under a name, or nil. The caller must not change it.
func (l *Ledger) Reader(name string) *wire.ReaderPosition { return l.readers[name] }

// PositionName returns the name under which an owner's position is listed, or would be if it registered now.
// An owner takes over a position that has no owner and states no level, since that is how it registered before an upgrade.
func (l *Ledger) PositionName(name, owner string) string {
	owned, plain := cell.OwnedName(name, owner), l.readers[name]
	if l.readers[owned] == nil && (plain == nil || plain.Owner == owner || plain.Owner == "" && plain.Level == 0) {
		return name
	}
	return owned
}
