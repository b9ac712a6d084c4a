package sim_test

import (
	"path/filepath"
	"testing"
)

func TestP9RealTrackersAreBilledWhatRan(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	r := passes(t, "sim", "--dir", filepath.Join(dir, "run"), write(t, dir, "w.yaml", `
name: test
traffic: trackers
hosts: 8
ack_landed: 0.5
duration: 4s
rate: 300
lifetime: 2s
lease: 1500ms
ids: uuid
dimensions: 2
sizes: 1
usage: 0.1
clock_skew: 200ms
faults:
  - {at: 1s, for: 1s, do: kill, target: leader}
  - {at: 1500ms, for: 500ms, do: reboot, target: host}
  - {at: 2s, for: 500ms, do: kill, target: host}`))
	if r.Usage.OwedS == 0 || r.Usage.ByRules == 1 {
		t.Errorf("%+v", r)
	}
}
