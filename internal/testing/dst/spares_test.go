package dst

import "testing"

// TestSpares is TestP1ToP8 for a cell with spare replicas.
func TestSpares(t *testing.T) { runSeeds(t, RunWithSpares, (*seeds+3)/4) }
