package sim_test

import "testing"

func TestP11NoHealthyHostIsDroppedWhileRelaysAndLeadersFail(t *testing.T) {
	r := simulate(t, `
hosts: 24
ack_landed: 0.5
relay_from: 1
duration: 38s
faults:
  - {at: 2s, for: 7s, do: cut, target: follower}
  - {at: 11s, for: 4s, do: slow, target: follower, by: 350ms}
  - {at: 17s, for: 3s, do: pause, target: follower}
  - {at: 22s, for: 1s, do: kill, target: follower}
  - {at: 27s, for: 2s, do: kill, target: leader}
  - {at: 33s, for: 3s, do: cut, target: leader}`, "--tls")
	if r.Dropped > 0 || r.Moved > 0 || r.AckMS.Count == 0 || r.Elections < 2 {
		t.Errorf("%+v", r)
	}
}

func TestP10GrantsAndABacklogOutlastFailingRelays(t *testing.T) {
	r := simulate(t, `
hosts: 16
grants: true
relay_from: 1
duration: 14s
backlog: {hosts: 3, span: 30s, rate_per_host: 100, return_at: 3s, return_over: 4s}
faults:
  - {at: 2s, for: 3s, do: pause, target: follower}
  - {at: 7s, for: 1s, do: kill, target: follower}
  - {at: 10s, for: 3s, do: cut, target: follower}`)
	if r.Landed == 0 || r.Landed != r.Saved {
		t.Errorf("%+v", r)
	}
}
