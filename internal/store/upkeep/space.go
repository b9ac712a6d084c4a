package upkeep

import (
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/store/forecast"
)

// This file deals with a disk that is too small for the history that the App would keep.

// History is what the App knows of the age of the log.
type History struct {
	Retain, RetainMin time.Duration
	// Essential is the first index to keep even when space is short. It is zero if no history may give way.
	Essential uint64
	// The entries from RecentFrom on were written in the last RecentSpan, which is at most forecast.Period.
	RecentFrom uint64
	RecentSpan time.Duration
}

// Shortfall returns nil unless the latest forecast is that the App's history will not fit.
func (k *Keeper) Shortfall() *cell.Shortfall { return k.shortfall }

func (k *Keeper) forecast(h History) *cell.Shortfall {
	e := k.env
	return forecast.Usage{
		Retain: h.Retain, RetainMin: h.RetainMin, LogBytes: e.dir.Log.Bytes(), RoomBytes: e.space - e.app.Reserve(),
		RecentBytes: e.dir.Log.BytesFrom(h.RecentFrom), RecentSpan: h.RecentSpan,
	}.Shortfall()
}

// affordable returns the first entry that there is space to keep, or zero if no history has to give way. History
// begins to give way before the App turns events away, and only until twice the reserve is free.
func (k *Keeper) affordable(h History) uint64 {
	e := k.env
	reserve := e.app.Reserve()
	if e.space >= reserve+reserve/2 || k.measuredDrops != k.drops {
		return 0
	}
	return min(h.Essential, e.dir.Log.IndexPast(2*reserve-e.space))
}
