package sim_test

import "testing"

func TestLightHostsKeepThePromisesThroughAFailoverAndDoNotCount(t *testing.T) {
	r := simulate(t, `
hosts: 20
light: true
duration: 3s
batch: 100ms
dimensions: 2
usage: 0.2
faults:
  - {at: 1s, for: 1s, do: kill, target: leader}`, "--tls")
	if !r.Light || r.Counts || r.Usage.OwedS == 0 {
		t.Errorf("%+v", r)
	}
}
