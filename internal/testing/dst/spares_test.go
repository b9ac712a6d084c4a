package dst

import (
	"testing"

	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// TestSpares is TestP1ToP8 for a cell with spare replicas.
func TestSpares(t *testing.T) {
	testkit.Slow(t)
	runSeeds(t, RunWithSpares, (*seeds+3)/4)
}
