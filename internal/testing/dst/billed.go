package dst

import (
	"slices"
	"strings"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal"
	"github.com/larchpoint/plimsoll/internal/agent/shipper"
)

// wasBilled reports whether an earlier life had the event in a window that it sealed.
func (h *history) wasBilled(f *fact) bool {
	return h.earlier != nil && h.earlier.has(f) && h.earlier.landed[f].time < h.id.Published.Window(window)
}

// checkBilledOnce fails an event that an earlier life had sealed and that lands in a later window, and
// one that lands in a window which closed without it.
func (h *history) checkBilledOnce(f *fact, at place) {
	// If a copy let those windows close and has left no trace, the cell is as it would be after a
	// recovery whose watermark was too high.
	traceless := f.host.cloned && !h.find(at.Producer).knowsOfFork
	switch closed := at.time < h.id.Published.Window(window); {
	case h.wasBilled(f) && !closed:
		fail("P7", "%v was billed as %+v, and lands again as %+v", f, h.earlier.landed[f], at)
	case h.earlier != nil && !h.wasBilled(f) && closed && !traceless:
		fail("P7", "%v lands as %v at %s, in a window that closed without it", f, at.Producer, show(at.time))
	}
}

// answerDoubt runs `journal landed` for an agent that asks for it.
func (h *host) answerDoubt() {
	if h.process == nil || h.writing || !strings.Contains(h.shipper.Status().Problem, "journal landed") {
		return
	}
	state, j, now := h.journal.State(), h.journal, h.check.current
	question := state.Asked[len(state.Asked)-1]
	if i := slices.IndexFunc(state.Past, func(p journal.Past) bool { return p.Epoch == question.Epoch }); i >= 0 {
		j = j.View(state.Past[i])
	}
	var through event.Seq
	eachEvent(j, func(seq event.Seq, e *event.Event) {
		f, sealed := h.check.factOf(e), e.Time < now.id.Published.Window(window)
		if map[journal.Topic]bool{
			journal.Expired: now.has(f), journal.Billed: now.wasBilled(f) && sealed, journal.Corrected: now.wasBilled(f) && !sealed,
		}[question.Topic] {
			through = seq
		}
	})
	h.tell("%s is told that epoch %d is %s through %d", h.name, question.Epoch, question.Topic, through)
	if h.journal.Tell(question.Epoch, through) == nil {
		h.reached["journal told what is "+string(question.Topic)]++
		if h.ship != nil && h.oneIn(2) { // as the agent's restart would, and otherwise it is slow to come
			h.disconnect(shipper.ErrReconnect)
		}
	}
}
