package sim_test

import "testing"

func TestP9EachRowAtTheCutoffHasWhatWasDue(t *testing.T) {
	r := simulate(t, `
cells: 2
hosts: 8
close_at: cutoff
duration: 10s
lease: 2s
dimensions: 2
sizes: 1
usage: 0.1
backlog: {hosts: 1, span: 20s, rate_per_host: 50, return_at: 9s}
faults:
  - {at: 1s, for: 8s, do: cut, target: host}
  - {at: 1s, for: 8s, do: reboot, target: host}
  - {at: 2s, for: 500ms, do: wipe, target: biller}
  - {at: 9s, for: 1s, do: kill, target: leader}`)
	if r.Cutoff.Passed == 0 || r.Cutoff.RowsChecked == 0 || r.CompleteMS.Max < r.CloseMS.Max {
		t.Errorf("%+v\n%+v", r, r.Cutoff)
	}
}
