// Package forecast says whether a replica's history will fit on its disk. It keeps no state, so a restart loses no warning.
package forecast

import (
	"time"

	"github.com/larchpoint/plimsoll/cell"
)

// Period is how much of the latest traffic a forecast goes by. A whole day evens out the daily peak.
const Period = 24 * time.Hour

// Usage is what a replica knows of its disk and its traffic.
type Usage struct {
	Retain, RetainMin time.Duration // as the flags give them
	LogBytes          int64
	RoomBytes         int64 // what the log can grow by before it is into the reserve; negative if it already is
	// RecentBytes is what the log takes for its last RecentSpan, which is at most Period.
	RecentBytes int64
	RecentSpan  time.Duration
}

// Shortfall returns nil if Retain of the recent traffic fits, or if there has been too little traffic to tell.
func (u Usage) Shortfall() *cell.Shortfall {
	const leastPart = 24 // an hour of a day
	if u.RecentBytes <= 0 || u.RecentSpan < max(min(u.Retain, Period)/leastPart, time.Second) {
		return nil
	}
	rate := float64(u.RecentBytes) / u.RecentSpan.Seconds()
	capacity := float64(max(u.LogBytes+u.RoomBytes, 0))
	lacking := rate*u.Retain.Seconds() - capacity
	if lacking < 1 {
		return nil
	}
	return &cell.Shortfall{
		Bytes:            int64(lacking),
		FitsSeconds:      int64(capacity / rate),
		FullInSeconds:    int64(float64(max(u.RoomBytes, 0)) / rate),
		RetainMinSeconds: int64(u.RetainMin.Seconds()),
	}
}
