package dst

import (
	"testing"

	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func TestVolumes(t *testing.T) { runSeeds(t, RunWithVolumes, (*seeds+7)/8) }

func TestUnsharedVolumes(t *testing.T) {
	testkit.Slow(t)
	runSeeds(t, RunWithUnsharedVolumes, (*seeds+7)/8)
}

func TestSeedsFinishVolumes(t *testing.T) {
	testkit.Slow(t)
	for seed := range uint64(10) {
		if RunWithVolumes(seed+1, nil).Reached["log begins with a volume"] > 0 {
			return
		}
	}
	t.Fatal("no volume was finished")
}

func TestSeedsTakeVolumesFromPeers(t *testing.T) {
	testkit.Slow(t)
	for seed := range uint64(10) {
		if RunWithVolumes(seed+1, nil).Reached["volume taken from a peer"] > 0 {
			return
		}
	}
	t.Fatal("no replica took a volume from another")
}
