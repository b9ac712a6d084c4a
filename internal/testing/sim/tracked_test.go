package sim_test

import "testing"

func TestP9RealTrackersAreBilledWhatRan(t *testing.T) {
	r := simulate(t, `
hosts: 8
traffic: trackers
stamp_first: {}
lease: 1500ms
duration: 4s
dimensions: 2
sizes: 1
usage: 0.1
ack_landed: 0.5
faults:
  - {at: 1s, for: 1s, do: kill, target: leader}
  - {at: 1500ms, for: 500ms, do: reboot, target: host}
  - {at: 2s, for: 500ms, do: kill, target: host}`)
	if r.Usage.OwedS < 100 || r.Usage.ByRules == 0 || r.Usage.ByRules == 1 {
		t.Errorf("%+v", r)
	}
}
