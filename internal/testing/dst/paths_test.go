package dst

import (
	"testing"

	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func TestSeedsTakeEveryPathToTheLog(t *testing.T) {
	testkit.Slow(t)
	wanted := map[string]bool{
		"hello on an idle connection": true, "host carried by a follower": true, "connection left for an announced leader": true,
		"entry rebuilt from copies": true, "append dropped for want of a copy": true, "credit ran out": true,
	}
	for seed := uint64(1); len(wanted) > 0; seed++ {
		if seed > 300 {
			t.Fatalf("never reached: %v", wanted)
		}
		for what := range Run(seed, nil).Reached {
			delete(wanted, what)
		}
	}
}

func TestSeedsSalvageAndKeepEvents(t *testing.T) {
	testkit.Slow(t)
	wanted := map[string]bool{"events salvaged": true, "kept events given a new epoch": true}
	for seed := uint64(1); len(wanted) > 0; seed++ {
		if seed > 400 {
			t.Fatalf("never reached: %v", wanted)
		}
		for what := range RunWithDamagedSurvivor(seed, nil).Reached {
			delete(wanted, what)
		}
	}
}
