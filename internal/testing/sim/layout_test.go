package sim

import (
	"fmt"
	"slices"
	"testing"

	"github.com/larchpoint/plimsoll/internal/testing/sim/workload"
)

func TestLayoutGivesReplicasTheirOwnMachinesWhenItCan(t *testing.T) {
	for n, want := range map[int]string{
		1:  "[[0 0 0] [0 0 0]] [0] [0 0] [0]",
		3:  "[[0 1 2] [0 1 2]] [0] [1 2] [0 1 2]",
		8:  "[[0 1 2] [3 4 5]] [6] [7 6] [6 7]",
		11: "[[0 1 2] [3 4 5]] [6] [7 8] [9 10]",
	} {
		l := newLayout(&workload.Workload{Cells: 2, Billers: 1, Replicas: 3}, slices.Repeat([]string{"m"}, n), func(i int) int { return 7400 + i })
		if got := fmt.Sprint(l.replicas, l.billers, l.checkers, l.hosts); got != want || l.cells[1][2] != "m:7405" {
			t.Errorf("%d machines: %s, %v", n, got, l.cells)
		}
	}
}
