package usage

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/core"
	"github.com/larchpoint/plimsoll/internal/sys/survey"
)

func TestBug1050AnEventDatedAheadDoesNotChargeTheFuture(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		now := event.TimeOf(time.Now())
		read := []core.Position{{Cursor: cell.Cursor{Cell: 1, Index: 5}, Shown: now.Add(4 * time.Second)}}
		allRead := &cell.Watermark{Cursor: read[0].Cursor}
		for _, c := range []struct {
			when string
			said survey.Cell
			want event.Time
		}{
			{"the cell answers", survey.Cell{CellID: 1, Watermark: allRead, CellClock: now.Add(-time.Second)}, now},
			{"the cell is down", survey.Cell{CellID: 1}, now},
			{"the biller's clock is slow", survey.Cell{CellID: 1, Watermark: allRead, CellClock: now.Add(time.Second)}, now.Add(time.Second)},
		} {
			var p present
			p.note(&survey.Fleet{Cells: []survey.Cell{c.said}}, read)
			if got := p.time(read); got != c.want {
				t.Errorf("while %s, usage is as of %v, want %v", c.when, got, c.want)
			}
		}
	})
}
