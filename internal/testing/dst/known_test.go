package dst

import (
	"fmt"
	"strings"
	"testing"

	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// A change to what the system does can make a seed miss its bug, so a seed that passes does not prove a fix.
func TestSeedsOfADamagedSurvivorThatShowKnownBugs(t *testing.T) {
	for _, c := range []struct {
		bug     int
		seed    uint64
		symptom string
	}{
		{324, 920096, "was billed as"},
	} {
		t.Run(fmt.Sprint(c.seed), func(t *testing.T) {
			var wrong error
			if failure := RunWithDamagedSurvivor(c.seed, nil).Failure; failure != nil {
				if wrong = failure; !strings.Contains(wrong.Error(), c.symptom) {
					t.Fatalf("the seed fails in another way: %v", wrong)
				}
			}
			testkit.KnownBug(t, c.bug, wrong)
		})
	}
}
