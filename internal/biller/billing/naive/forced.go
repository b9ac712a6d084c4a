package naive

import (
	"slices"

	"github.com/larchpoint/plimsoll/event"
)

// dropNeedless is the part of rule 9 for forced reaps.
func (j *judge) dropNeedless() {
	var kept []*Event
	for i, e := range j.events {
		forced := !e.Tracked && event.IsForced(e.Type, e.Labels)
		if !forced || !hadEnded(e, kept) && !ranOn(e, j.events[i+1:]) {
			kept = append(kept, e)
		}
	}
	j.events = kept
}

// hadEnded reports whether the last word of a forced reap's host was a stop or a doubt.
func hadEnded(reap *Event, earlier []*Event) bool {
	for _, e := range slices.Backward(earlier) {
		if e.sameHost(reap) && (e.Type != event.Note || e.isDoubt()) {
			return e.isStop() || e.isDoubt()
		}
	}
	return false
}

// ranOn reports whether another epoch of a forced reap's host goes on with a renew or a tracked stop, before that host's next claim.
func ranOn(reap *Event, later []*Event) bool {
	for _, e := range later {
		if e.sameHost(reap) && e.Type == event.Claim {
			return false
		}
		saysNothing := e.Type == event.Note || e.isStop() && e.isAssumed() || e.onlyMeters()
		if e.sameHost(reap) && e.Epoch != reap.Epoch && !saysNothing {
			return e.Type == event.Renew || e.isStop() && e.Tracked
		}
	}
	return false
}
