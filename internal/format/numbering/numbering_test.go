package numbering

import (
	"math/rand/v2"
	"strconv"
	"testing"
)

func TestAgreesWithAMapThroughGrowthAndShrinking(t *testing.T) {
	var table Table
	random := rand.New(rand.NewPCG(1, 1))
	for range 300 {
		twin, n := map[string]int{}, 1<<random.IntN(14)
		for range n {
			s := strconv.Itoa(random.IntN(n))
			want, had := twin[s]
			if !had {
				want = len(twin)
				twin[s] = want
			}
			if got, known := table.Number(s); got != want || known != had {
				t.Fatalf("%s is %d, %v; want %d, %v", s, got, known, want, had)
			}
		}
		table.Reset()
	}
}
