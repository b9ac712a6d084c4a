package store

import (
	"net/http"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/sys/httpapi"
)

// upgrade raises the cell to the highest level that this release understands.
func (s *server) upgrade(_ http.ResponseWriter, r *http.Request) (any, error) {
	from := s.replica.Status().Level
	if err := s.change(r, func(done func(error), now clock.Now) { s.core.Upgrade(cell.HighestLevel, done, now) }); err != nil {
		return nil, err
	}
	return cell.Upgrade{From: from, Level: cell.HighestLevel}, nil
}

// checkBackupLevel refuses a part of a backup to an archiver that could not restore it, nor export the cell's events.
// It must follow the making of the part, so that the level is no older than that.
func (s *server) checkBackupLevel(r *http.Request) error {
	stated, err := httpapi.StatedLevel(r.URL.Query())
	if err != nil {
		return err
	}
	level, err := onLoop(r.Context(), s, func(clock.Now) (int, error) { return s.core.Level(), nil })
	if err == nil && stated < level {
		return cell.Errorf(cell.Level, "the cell is at level %d, and the request states level %d: upgrade the archiver, which can then go on from where it was", level, stated)
	}
	return err
}
