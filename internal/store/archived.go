package store

import (
	"net/http"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/sys/httpapi"
)

// An archiver's registered position stays behind every unsealed window, so it does not show how much of the log is safe.
// The archiver therefore tells the leader of each checkpoint that it has saved. A new leader waits for the next.

// Archived says how much of the log each archive is known to have.
type Archived struct {
	// End is the last entry that the cell has applied.
	End uint64 `json:"end"`
	// Through has the last archived entry, by the name of each archiver's position.
	Through map[string]uint64 `json:"through"`
}

func (s *server) noteArchived(w http.ResponseWriter, r *http.Request) (any, error) {
	name, _, err := readerName(r)
	if err != nil {
		return nil, err
	}
	var at cell.Cursor
	if err := httpapi.Decode(w, r, &at); err != nil {
		return nil, err
	}
	return onLoop(r.Context(), s, func(clock.Now) (any, error) {
		l, _ := s.core.Ledger()
		if position := l.PositionName(name, cell.ArchiveOwner); l.Reader(position) != nil {
			s.archivedAt[position] = at
		}
		return nil, nil
	})
}

func (s *server) archived(_ http.ResponseWriter, r *http.Request) (any, error) {
	return onLoop(r.Context(), s, func(clock.Now) (Archived, error) {
		l, end := s.core.Ledger()
		a := Archived{End: end, Through: map[string]uint64{}}
		for _, position := range l.Readers() {
			if position.Owner != cell.ArchiveOwner {
				continue
			}
			a.Through[position.Name] = max(position.Index, 1) - 1
			if at := s.archivedAt[position.Name]; at.Life == s.core.Identity().Life {
				a.Through[position.Name] = max(a.Through[position.Name], at.Index)
			}
		}
		return a, nil
	})
}
