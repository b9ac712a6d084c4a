package fleetpage

import (
	"testing"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/biller/billdb"
	"github.com/larchpoint/plimsoll/internal/biller/monitor"
	"github.com/larchpoint/plimsoll/internal/sys/roster"
	"github.com/larchpoint/plimsoll/internal/sys/survey"
)

func TestBug3014ASilentCellIsKnownByItsNameAndKeepsItsLosses(t *testing.T) {
	bills := Bills{Pin: billdb.Pin{Cells: []billdb.Cell{{ID: 1, Name: "billed"}, {ID: 2, Name: "dropped"}}}, ClosedThrough: 10}
	bills.Cells[1].Until = 1
	bills.lostHosts = billdb.LostHosts{{Loss: billdb.Loss{Cell: "billed", Loss: cell.Loss{To: 5}}}, {Loss: billdb.Loss{Cell: "billed", Loss: cell.Loss{To: 15}}}}
	p := &Page{monitor: new(monitor.Monitor)}
	p.bills.ask = func(answer func(Bills)) { answer(bills) }
	for _, name := range []string{"dropped", "billed", "new"} {
		p.stores = append(p.stores, roster.Target{Name: name})
		p.cells = append(p.cells, &latest[survey.Cell]{ask: func(answer func(survey.Cell)) { answer(survey.Cell{Error: "down"}) }})
	}
	reply := p.reply(t.Context())
	if len(reply.Dropped) != 1 || reply.Dropped[0].Cell != "dropped" || len(reply.Cells) != 2 || reply.Cells[0].Cell != "billed" {
		t.Fatalf("it shows %+v, and as dropped %+v", reply.Cells, reply.Dropped)
	}
	if losses := reply.Cells[0].Losses; len(losses) != 1 || losses[0].To != 15 {
		t.Errorf("the open windows have the losses %+v", losses)
	}
}
