package biller

import (
	"testing"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// billAcrossAnAssumedStop goes on with a database that has the first five minutes, and returns the seconds that it
// then charges from an instant on. The history must never change.
func billAcrossAnAssumedStop(t *testing.T, frozen string, from event.Time) (seconds int64) {
	h, config := script("a 0 claim lease=500 size=1; a 20 reap assumed; a#2 310 renew; a#2 320 reap"), tempDB(t)
	if frozen != "" {
		thaw(t, frozen, config.DB)
	}
	testkit.Check(t, billUntil(t.Context(), config, cellsOf(h, 2), h.End))
	var billed int64
	for row, err := range openDB(t, config.DB).Rows(t.Context(), from, h.End) {
		testkit.Check(t, err)
		billed += row.RunningUS.Int64()
	}
	return billed / 1e6
}

func TestP9AnAssumedStopThatRelease02ReadIsPassedOver(t *testing.T) {
	t.Parallel()
	testkit.Slow(t)
	if billed := billAcrossAnAssumedStop(t, "", event.Unset); billed != 320 {
		t.Fatalf("a new database charges %d s of 320", billed)
	}
	if billed := billAcrossAnAssumedStop(t, "testdata/bills-v3-assumed.db.gz", event.Unset); billed != 320 {
		t.Errorf("charged %d s of 320", billed)
	}
}

func TestP9AnAssumedStopThatRelease01ReadIsPassedOver(t *testing.T) {
	t.Parallel()
	if billed := billAcrossAnAssumedStop(t, "testdata/bills-v2-assumed.db.gz", minute(5)); billed != 20 {
		t.Errorf("charged %d s of the 20 since the upgrade", billed)
	}
}
