package sums

import (
	"fmt"
	"sort"
	"time"
	_ "time/tzdata" // for machines and images that have no zones of their own

	"github.com/larchpoint/plimsoll/event"
)

// Zone returns the time zone with an IANA name. The empty name is UTC.
func Zone(name string) (*time.Location, error) {
	zone, err := time.LoadLocation(name)
	if err != nil || name == "Local" || name == "localtime" { // which would give each machine its own bill
		return nil, fmt.Errorf("%.80q is no time zone: give a name such as UTC, Europe/Berlin or America/New_York", name)
	}
	return zone, nil
}

// StartOfDay returns a date's first instant in a zone. The date may overflow, as in time.Date.
// It searches, because a change of the clocks can skip midnight or repeat it, and time.Date may then give either side.
func StartOfDay(year int, month time.Month, day int, zone *time.Location) event.Time {
	const widestOffset = 24 * 60 * 60
	midnight := time.Date(year, month, day, 0, 0, 0, 0, time.UTC).Unix()
	first := midnight - widestOffset
	seconds := sort.Search(2*widestOffset, func(i int) bool {
		_, offset := time.Unix(first+int64(i), 0).In(zone).Zone()
		return first+int64(i+offset) >= midnight
	})
	return event.TimeOf(time.Unix(first+int64(seconds), 0))
}

// Period returns the ends of a month, such as 2027-01, or of a day, such as 2027-01-31.
func Period(text string, zone *time.Location) (from, to event.Time, err error) {
	months, days := 1, 0
	first, err := time.Parse("2006-01", text)
	if err != nil {
		months, days = 0, 1
		first, err = time.Parse(time.DateOnly, text)
	}
	if err != nil || first.Year() <= 1970 || first.Year() >= 2200 {
		return 0, 0, fmt.Errorf("%.80q is no period: give a month such as 2027-01, or a day such as 2027-01-31, in the years 1971 to 2199", text)
	}
	year, month, day := first.Date()
	return StartOfDay(year, month, day, zone), StartOfDay(year, month+time.Month(months), day+days, zone), nil
}
