package actor

import (
	"fmt"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/producer"
	"github.com/larchpoint/plimsoll/internal/testing/sim/workload"
	"github.com/larchpoint/plimsoll/internal/testing/truth"
)

const (
	// stampSlack allows for the gap between a reading of the true time and one of a host's clock.
	stampSlack = 2 * time.Millisecond
	// settleLag is more than a live stamp can lie before the backlog's last event, beyond the skew.
	settleLag = time.Second
	// ceilingLead is the most that a floor is ahead of the clock after a crash.
	ceilingLead = 1500 * time.Millisecond
)

// account charges the saved events to the host's ledger, unless the cell's observer keeps that.
func (h *host) account(events []event.Event, saved []producer.Saved) {
	w := h.Workload
	if len(saved) == 0 || w.Watched(h.Host) || w.SharesSandboxes() {
		return
	}
	h.lostTrack = h.lostTrack || h.AckLanded && !w.Tracked() && slices.ContainsFunc(saved, func(s producer.Saved) bool { return s.Moved })
	if h.lostTrack {
		h.ledger = nil
		return
	}
	if h.ledger == nil {
		h.ledger = truth.NewLedger(&h.owed, w.AccountedUntil(h.clocks.Timeline().Origin), false)
	}
	for i, s := range saved {
		if s.Duplicate {
			continue
		}
		e := events[i]
		if w.Tracked() && s.Moved {
			e.ReportedTime = e.Time
		}
		e.Time = s.Time
		h.ledger.Add(s.Epoch, &e)
	}
	horizon := saved[len(saved)-1].Time
	if w.Tracked() { // changes overtake the renews in a tracker's queue
		horizon = min(horizon, events[0].Time).Add(-w.Lateness())
	}
	for _, e := range h.held {
		horizon = min(horizon, e.Time)
	}
	h.ledger.Advance(horizon.Add(-settleLag - w.ClockSkew))
}

func (h *host) closeAccount() error {
	if h.ledger == nil {
		return nil
	}
	return h.ledger.Close()
}

// trueTime is the run's true time, as this host's clock should show it.
func (h *host) trueTime() event.Time { return h.clocks.Timeline().True().Add(h.Skew) }

// checkStamp holds a time that the journal gave to the true time of the call, which began at from.
// That is what lets a ledger take an event's time for the truth.
func (h *host) checkStamp(stamp, from event.Time) {
	to := h.trueTime()
	wall := h.clock.Now().Wall
	if wall < to.Add(-stampSlack) || wall > h.trueTime().Add(stampSlack) {
		h.clockStepped = true // perhaps from outside the simulator
	}
	if h.clockStepped || h.Workload.UpsetsClockOf(h.Host) || from.Add(-stampSlack) <= stamp && stamp <= to.Add(stampSlack) {
		return
	}
	h.noteMisdated(fmt.Sprintf("%s has a sound clock, and stamped %s on an event of between %s and %s", h.Name, stamp, from, to))
}

func (h *host) noteMisdated(detail string) {
	if h.misdated++; h.misdated == 1 {
		h.note(Note{Misdated: detail})
	}
}

// checkMove excuses a crash for the events that it lifts to the last process's ceiling, and no others.
// The moves of a host with ack_landed are judged later, by whether it was dropped.
func (h *host) checkMove(to event.Time) {
	w := h.Workload
	if !h.restarted || h.AckLanded || h.clockStepped || w.Scripted() || w.UpsetsClockOf(h.Host) || w.Suffers(h.Host, workload.Wipe, workload.Rollback) {
		return
	}
	toGrant := w.Grants && to == to.Window(w.Window) // a grant starts at a window's end
	if to > h.openedAt.Add(ceilingLead+stampSlack) && !toGrant {
		h.noteMisdated(fmt.Sprintf("%s has a sound clock and started at %s, and moved an event to %s", h.Name, h.openedAt, to))
	}
}

// checkHold is checkStamp for a hold. Just after a crash its time is the floor, which is ahead. Its
// event then lands moved, with the true time beside it.
func (h *host) checkHold(held, from event.Time) {
	if lifted := h.restarted && from < held && held <= from.Add(ceilingLead); !lifted {
		h.checkStamp(held, from)
	}
}
