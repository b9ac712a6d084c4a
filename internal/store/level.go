package store

import (
	"net/http"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/format/block"
	"github.com/larchpoint/plimsoll/internal/format/entry"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// upgrade raises the cell to the highest level that this release understands.
func (s *server) upgrade(_ http.ResponseWriter, r *http.Request) (any, error) {
	from := s.replica.Status().Level
	if err := s.change(r, func(done func(error), now clock.Now) { s.core.Upgrade(cell.HighestLevel, done, now) }); err != nil {
		return nil, err
	}
	return cell.Upgrade{From: from, Level: cell.HighestLevel}, nil
}

// checkEntryLevel refuses a stored entry to an archiver that has not stated the level of its events.
func checkEntryLevel(data []byte, stated int) error {
	var e entry.Entry
	if stated >= cell.HighestLevel || e.Parse(data) != nil { // Raft's own entries do not parse, and have no events
		return nil
	}
	for _, l := range e.Landings {
		if l.Count > 0 && block.Level(l.Block) > stated {
			return cell.Errorf(cell.Level, "the log has events of level %d, and the request states level %d: upgrade the archiver, which can then go on from where it was",
				block.Level(l.Block), stated)
		}
	}
	return nil
}
