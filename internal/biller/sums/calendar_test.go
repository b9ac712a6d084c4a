package sums

import (
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func TestAPeriodRunsFromOneLocalMidnightToAnother(t *testing.T) {
	for _, c := range []struct{ period, zone, from, to string }{
		{"2027-01", "UTC", "2027-01-01T00:00:00Z", "2027-02-01T00:00:00Z"},
		{"2026-12", "Asia/Kolkata", "2026-11-30T18:30:00Z", "2026-12-31T18:30:00Z"},
		{"2024-03", "Europe/Berlin", "2024-02-29T23:00:00Z", "2024-03-31T22:00:00Z"},
		{"2024-11", "America/New_York", "2024-11-01T04:00:00Z", "2024-12-01T05:00:00Z"},
		{"2024-03-10", "America/Havana", "2024-03-10T05:00:00Z", "2024-03-11T04:00:00Z"}, // has no midnight
		{"2024-11-03", "America/Havana", "2024-11-03T04:00:00Z", "2024-11-04T05:00:00Z"}, // has two
		{"2023-10", "America/Asuncion", "2023-10-01T04:00:00Z", "2023-11-01T03:00:00Z"},
		{"2011-12-30", "Pacific/Apia", "2011-12-30T10:00:00Z", "2011-12-30T10:00:00Z"}, // was skipped
	} {
		from, to, err := Period(c.period, testkit.Must(Zone(c.zone)))
		if err != nil || from.Std().Format(time.RFC3339) != c.from || to.Std().Format(time.RFC3339) != c.to {
			t.Errorf("%s in %s is from %v to %v: %v", c.period, c.zone, from, to, err)
		}
	}
}
