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
