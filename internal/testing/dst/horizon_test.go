package dst

import "testing"

// Damage takes an id, and the host comes back with a clock that is slow by less than the skew.
func TestP1ASlightlySlowClockDoesNotLowerTheHorizonOfLostIDs(t *testing.T) {
	if failure := RunWithLateCallers(34000439, nil).Failure; failure != nil {
		t.Fatal(failure)
	}
}
