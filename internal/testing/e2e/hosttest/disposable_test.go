package hosttest

import (
	"fmt"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	hostapi "github.com/larchpoint/plimsoll/host"
)

var ackLanded = []string{"--ack", "landed", "--ack-timeout", "2s"}

// find returns where an event has landed, or the zero landing.
func (h *history) find(number int) landing {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.landed[number]
}

// noneCarried checks that each confirmed event landed under the epoch and seq that its append returned.
func (h *history) noneCarried() error {
	h.mu.Lock()
	defer h.mu.Unlock()
	for n, s := range h.saved {
		if got := h.landed[n]; got.epoch != s.Epoch || got.seq != s.Seq {
			return fmt.Errorf("event %d was saved as %+v and landed as %+v", n, s, got)
		}
	}
	return nil
}

// appendOne appends one event, whose id and sandbox are a number that the history has given out.
func (h *host) appendOne(kind event.Type, number int) (hostapi.Saved, error) {
	saved, err := h.agent.Append(h.ctx, fmt.Appendf(nil, `{"id":"%d","sandbox":"%[1]d","type":%q,"tenant":"t"}`, number, kind), 0)
	if err != nil {
		return hostapi.Saved{}, err
	}
	return saved[0], nil
}

func (h *host) wantCode(want cell.Code, kind event.Type, number int) {
	h.Helper()
	h.eventually(fmt.Sprint("a ", kind, " get ", want), func() bool {
		saved, err := h.appendOne(kind, number)
		if err == nil {
			h.Fatalf("a %v was confirmed as %+v, and should have got %s", kind, saved, want)
		}
		return cell.CodeOf(err) == want
	})
}

// restart starts the agent again, and does not wait for it.
func (h *host) restart(store string, flags ...string) {
	h.end(syscall.SIGKILL)
	h.process = h.start(append([]string{"agent", "--host", h.name, "--dir", h.dir, "--store", store}, flags...)...)
}

func TestP11AHostThatDiesWithItsDiskIsDroppedAndLosesNothing(t *testing.T) {
	l := newLab(t)
	h := l.hostAt("spot").up(l.store, ackLanded...)
	stop := l.load(h)
	time.Sleep(time.Second)
	h.end(syscall.SIGKILL)
	stop()
	l.check(os.RemoveAll(h.dir))
	died := event.TimeOf(time.Now())
	l.wantStates("spot", "dropped")
	l.finish()

	m, err := l.client.Window(l.ctx, died.Add(2*time.Second).Window(time.Second))
	l.check(err)
	if len(m.Losses) != 0 || len(m.Drops) != 1 || m.Drops[0].Host != "spot" || m.Drops[0].From > died {
		t.Fatalf("a window in which the host was silent has the losses %+v and the drops %+v", m.Losses, m.Drops)
	}
}

func TestP11AHostThatWasOnlyCutOffLandsWhatItNeverConfirmedOnce(t *testing.T) {
	l := newLab(t)
	h := l.hostAt("spot").up(l.store, ackLanded...)
	renew, claim := l.history.name(1), l.history.name(1)

	// With no flag, appends still follow the epoch's mode, since the cell may drop that epoch.
	h.restart(l.nowhere, "--ack-timeout", "200ms")
	h.wantCode(cell.NotLanded, event.Renew, renew)
	h.wantCode(cell.NotLanded, event.Renew, renew) // a duplicate is no more saved than its first copy
	h.wantCode(cell.Unavailable, event.Claim, claim)
	l.wantStates("spot", "dropped")
	l.waitPast(event.TimeOf(time.Now()))

	h.restart(l.store, ackLanded...)
	var saved hostapi.Saved
	l.eventually("the retry confirmed", func() bool {
		var err error
		saved, err = h.appendOne(event.Renew, renew)
		return err == nil
	})
	l.wantStates("spot", "dropped, live")
	l.finish()
	if got := l.history.find(renew); got != (landing{2, saved.Seq, saved.Time, got.reported}) || !saved.Duplicate || !saved.Moved || saved.Epoch != 2 {
		t.Errorf("the retry returned %+v, and the cell has %+v", saved, got)
	}
	if got := l.history.find(claim); got != (landing{}) {
		t.Errorf("a refused claim landed: %+v", got)
	}
}

func TestP11AChangeOfModeUnderLoadLandsTheOldEpochWhole(t *testing.T) {
	l := newLab(t)
	h := l.newHost("spot")
	h.goAway(2000)
	stop := l.load(h)
	h.restart(l.store, ackLanded...)
	l.wantStates("spot", "retired, live")
	h.restart(l.store)
	l.wantStates("spot", "retired, retired, live")
	l.eventually("an append under the third epoch", func() bool {
		saved, _ := h.appendOne(event.Renew, l.history.name(1))
		return saved.Epoch == 3
	})

	// Time alone never removes a host that confirms at its own disk.
	first := h.goAway(10)
	time.Sleep(7 * time.Second)
	l.wantHeldBy("spot/3 unreachable", first)
	h.up(l.store)
	stop()
	l.finish()
	l.check(l.history.noneCarried())
}

func TestP11NoFailoverDropsAHealthyHost(t *testing.T) {
	l := newLab(t)
	busy, idle := l.hostAt("busy").up(l.store, ackLanded...), l.hostAt("idle").up(l.store, ackLanded...)
	stop := l.load(busy)
	for _, r := range l.replicas { // each is away for longer than --fence-after, and so is the whole cell
		r.signal(syscall.SIGSTOP)
	}
	time.Sleep(6 * time.Second)
	for i, r := range l.replicas {
		r.signal(syscall.SIGCONT)
		time.Sleep(time.Duration(i) * time.Second)
	}
	for i := range l.replicas {
		l.replicas[i].end(syscall.SIGKILL)
		time.Sleep(2 * time.Second)
		l.replicas[i] = l.startReplica(i)
		l.waitPast(event.TimeOf(time.Now().Add(time.Second)))
	}
	stop()
	l.finish()
	for _, h := range []*host{busy, idle} {
		l.wantStates(h.name, "live")
	}
}
