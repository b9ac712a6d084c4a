package intake

import (
	"strings"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/store/stall"
)

func (r *rig) epochOf(name string, i int) cell.Host {
	epochs, err := r.leader.Hosts(name, r.now)
	r.check(err)
	return epochs[i]
}

func TestAHostThatIsTurnedAwayIsUpAndSaysWhy(t *testing.T) {
	for words, refuse := range map[string]func(*rig, *wire.Hello){
		"upgrade the host":     func(r *rig, h *wire.Hello) { h.Version--; r.connect(h) },
		"upgrade the replicas": func(r *rig, h *wire.Hello) { h.Version++; r.connect(h) },
		"never enrolled":       func(r *rig, h *wire.Hello) { h.Epochs[0].JournalId = []byte("other"); r.connect(h) },
		"too many hosts": func(r *rig, h *wire.Hello) {
			r.leader.TurnedAway(h, &wire.Refusal{Kind: wire.RefusalKind_REFUSAL_BUSY, Message: "too many hosts"}, r.now)
		},
	} {
		r := newRig(t)
		a := r.enrol("a")
		r.leader.Close(a.session)
		expect := func(when string, cause cell.Cause, up bool) {
			t.Helper()
			if h := r.epochOf("a", 0); h.Cause != cause || h.HostUp != up || up != strings.Contains(h.Detail, words) {
				t.Errorf("%s, %s: %+v", words, when, h)
			}
		}
		adopter := a.again()
		adopter.Fence = true
		refuse(r, adopter)
		expect("after an adopter", cell.CauseAbsent, false)
		refuse(r, a.again())
		r.run(3 * time.Second)
		expect("between two tries", cell.CauseRefused, true)
		r.run(stall.RefusalMemory)
		expect("once it has stopped trying", cell.CauseAbsent, false)
		refuse(r, a.again())
		r.leader.Close(r.connect(a.again()).session)
		expect("after a welcome", cell.CauseAbsent, false)
	}
}

func TestOnlyAnAgentThatWaitsForItsWelcomeShowsItsHostUp(t *testing.T) {
	for _, adopts := range []bool{false, true} {
		r := newRig(t)
		a := r.enrol("a")
		r.leader.Close(a.session)
		hello := a.again()
		hello.Fence = adopts
		r.leader.Open(hello, "peer", func(*wire.Down) {}, r.now)
		if h := r.epochOf("a", 0); h.Connected || h.HostUp == adopts {
			t.Errorf("with an adopter %v: %+v", adopts, h)
		}
	}
}

func TestAnOldEpochOfARunningHostIsNotToldToBringItsAgentBack(t *testing.T) {
	r := newRig(t)
	r.leader.Close(r.enrol("a").session)
	if h := r.epochOf("a", 0); !strings.Contains(h.Remedy, "agent back") {
		t.Errorf("with one epoch: %+v", h)
	}
	r.connect(newHello("a", "new disk"))
	if h := r.epochOf("a", 0); !h.HostUp || strings.Contains(h.Remedy, "agent back") || !strings.Contains(h.Remedy, "host adopt") {
		t.Errorf("with two: %+v", h)
	}
}
