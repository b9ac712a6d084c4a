package stripe

import (
	"testing"

	"github.com/larchpoint/plimsoll/bills"
)

func TestASentRowThatStartingOverNoLongerGivesIsListed(t *testing.T) {
	simulate(t, func(r *rig) {
		r.bill("acme", tokens("small", 5))
		r.expect("tokens", "5")
		sent := r.rows[0]
		r.rows = []bills.Row{rowEnding(sent.End.Std(), "idle", bills.Line{})} // so that the window still comes
		r.stop()
		r.start()
		r.courier.StartOver = true
		r.settle()
		r.bill("acme", tokens("small", 5)) // the same usage, now in a later window
		gone := r.expect("tokens", "10", rowGone)[0]
		if gone.Key != sent.ID || gone.Tenant != "acme" || gone.Window != sent.Start {
			r.t.Errorf("%+v is listed", gone)
		}
		r.writeMapping(usualMapping + "settled: " + sent.ID)
		r.expect("tokens", "10")
	})
}

func TestBug6103ASentRowIsStillComparedOnceItsTenantIsUnbilled(t *testing.T) {
	for _, kind := range []string{rowChanged, rowGone} {
		simulate(t, func(r *rig) {
			r.bill("acme", tokens("small", 5))
			r.expect("tokens", "5")
			r.writeMapping(unbilledMapping)
			r.settle()
			r.bill("acme", tokens("small", 7))
			r.settle()
			r.startOver()
			r.expect("tokens", "5")

			sent := r.rows[0].ID
			if kind == rowGone {
				r.rows = []bills.Row{rowEnding(r.rows[0].End.Std(), "idle", bills.Line{})} // so that the window still comes
			} else {
				r.rows[0].Lines, r.rows[1].Lines = []bills.Line{tokens("small", 2)}, []bills.Line{tokens("small", 3)}
			}
			r.startOver()
			if listed := r.expect("tokens", "5", kind); listed[0].Key != sent {
				r.t.Errorf("%+v is listed", listed)
			}
			r.writeMapping(unbilledMapping + "settled: " + sent)
			r.expect("tokens", "5")
		})
	}
}
