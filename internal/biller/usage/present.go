package usage

import (
	"sync"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/core"
	"github.com/larchpoint/plimsoll/internal/sys/survey"
)

// present decides the time that usage is given for. The zero value is ready, and it is safe for concurrent use.
//
// A cell's pages show the time only in events and watermarks, and so stand still if the watermark is stalled and no host
// has an event. So a cell's clock counts too, once the biller has read all that the cell had at that time.
type present struct {
	mu     sync.Mutex
	clocks map[uint64]event.Time // by cell; MaxTime for a cell that does not answer
}

// note takes in what the cells have said.
func (p *present) note(fleet *survey.Fleet, read []core.Position) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.clocks == nil {
		p.clocks = map[uint64]event.Time{}
	}
	for i := range fleet.Cells {
		switch c := &fleet.Cells[i]; {
		case !c.Serves():
			p.clocks[c.CellID] = event.MaxTime
		case hasRead(read, c):
			p.clocks[c.CellID] = c.CellClock
		case p.clocks[c.CellID] == event.MaxTime:
			delete(p.clocks, c.CellID)
		}
	}
}

func hasRead(read []core.Position, c *survey.Cell) bool {
	for _, at := range read {
		if at.Cursor.Cell == c.Cursor.Cell && at.Cursor.Life == c.Cursor.Life {
			return at.Cursor.Compare(c.Cursor) >= 0
		}
	}
	return false
}

// time returns how far every cell that answers has been read, or Unset if some cell has yet to show any time.
func (p *present) time(read []core.Position) event.Time {
	p.mu.Lock()
	defer p.mu.Unlock()
	slowest, furthest := event.MaxTime, event.Unset
	now := event.TimeOf(time.Now())
	for _, at := range read {
		shown := min(at.Shown, now) // an event may be dated up to --max-skew ahead
		slowest = min(slowest, max(shown, p.clocks[at.Cursor.Cell]))
		furthest = max(furthest, shown)
	}
	if slowest == event.MaxTime {
		return furthest
	}
	return slowest
}
