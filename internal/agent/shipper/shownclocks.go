package shipper

import (
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

const (
	// tellClocksEvery is how often a wrong clock's latest reading is told. Each telling costs the cell a write.
	tellClocksEvery = 2 * time.Second
	// repeatClocksEvery is how often unchanged clocks are told again, since a busy leader drops them.
	repeatClocksEvery = 10 * time.Second
)

// toldClocks is what this connection has last told the cell of the host's wrong clocks, and when.
type toldClocks struct {
	clocks []journal.ShownClock
	at     time.Duration
}

// tellClocks adds the host's wrong clocks to a report, if they are due.
func (s *Shipper) tellClocks(r *wire.Report, now clock.Now) {
	since := now.Boot - s.told.at
	if s.told.clocks != nil && since < tellClocksEvery {
		return
	}
	clocks := s.own.ShownClocks(now)
	if slices.Equal(clocks, s.told.clocks) && since < repeatClocksEvery {
		return
	}
	s.told = toldClocks{clocks, now.Boot}
	for _, c := range clocks[max(len(clocks)-wire.MaxClocks, 0):] {
		r.Shown = append(r.Shown, &wire.ShownClock{
			BootId: c.BootID, Offset: int64(c.Offset), Shift: int64(c.Shift),
			First: int64(c.First), Last: int64(c.Last), Ended: c.Ended, Outlived: c.Outlived,
		})
	}
}

func shownClocksOf(w *wire.Welcome) (all []journal.ShownClock) {
	for _, c := range w.Shown {
		all = append(all, journal.ShownClock{
			BootID: c.BootId, Offset: clock.Offset(c.Offset), Shift: clock.Offset(c.Shift),
			First: event.Time(c.First), Last: event.Time(c.Last), Ended: c.Ended,
		})
	}
	return all
}
