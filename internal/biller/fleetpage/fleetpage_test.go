package fleetpage

import (
	"testing"

	"github.com/larchpoint/plimsoll/internal/biller/billdb"
	"github.com/larchpoint/plimsoll/internal/biller/monitor"
	"github.com/larchpoint/plimsoll/internal/sys/roster"
	"github.com/larchpoint/plimsoll/internal/sys/survey"
)

func TestASilentCellIsShownAsDroppedOnlyIfItCanBeNoOther(t *testing.T) {
	pin := billdb.Pin{Cells: []billdb.Cell{{ID: 1, Name: "billed"}, {ID: 2, Name: "dropped"}}}
	pin.Cells[1].Until = 1
	for name, c := range map[string]struct {
		heard   []uint64 // zero for a cell that has never answered
		added   []string
		dropped int
	}{
		"the dropped one is silent":         {[]uint64{1, 0}, []string{"billed"}, 1},
		"the billed one may be":             {[]uint64{0, 2}, nil, 1},
		"the pin lacks an added one":        {[]uint64{1, 0}, []string{"new"}, 0},
		"the dropped one has answered":      {[]uint64{1, 2, 0}, nil, 1},
		"more are silent than were dropped": {[]uint64{1, 0, 0}, nil, 0},
	} {
		p := &Page{monitor: new(monitor.Monitor), added: c.added, stores: make([]roster.Target, len(c.heard))}
		p.monitor.Watermark(1)
		p.bills.ask = func(answer func(Bills)) { answer(Bills{Pin: pin}) }
		for _, id := range c.heard {
			p.cells = append(p.cells, &latest[survey.Cell]{ask: func(answer func(survey.Cell)) { answer(survey.Cell{CellID: id, Error: "down"}) }})
		}
		if got := p.reply(t.Context()).Dropped; len(got) != c.dropped {
			t.Errorf("%s: %d cells are shown as dropped, want %d", name, len(got), c.dropped)
		}
	}
}
