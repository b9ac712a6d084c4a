package clocktest

import (
	"context"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/cli"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// slack allows for a reading of the cell clock that was held up on a busy machine.
const slack = time.Second

func (l *lab) wantCause(want string) {
	l.Helper()
	l.eventually("a stall for "+want, func(w cell.Watermark) bool {
		return len(w.HeldBy) > 0 && string(w.HeldBy[0].Cause) == want && w.HeldBy[0].Remedy != ""
	})
}

func (l *lab) wantTrouble(want string) {
	l.Helper()
	l.eventually("the trouble "+want, func(w cell.Watermark) bool {
		return slices.ContainsFunc(w.Troubles, func(t cell.Trouble) bool { return string(t.Cause) == want })
	})
}

// acceptClocks is refused until the leader has heard that every replica's clock has stepped.
func (l *lab) acceptClocks() {
	l.Helper()
	l.eventually("the clocks accepted", func(cell.Watermark) bool {
		return cli.Main(l.ctx, []string{"cell", "accept-clocks", "--store", "test=" + l.store}, nil, io.Discard, io.Discard) == 0
	})
}

func TestP9StampsJustAfterACrashKeepTheirTrueTimes(t *testing.T) {
	l := newLab(t)
	h := l.newHost("h")
	h.restart(l.store)
	h.save("claim")
	time.Sleep(time.Second)
	h.save("reap")
	l.wantTrueTimes(time.Millisecond)
}

func TestP5TwoWrongReplicaClocksCloseNoWindowEarlyWhileEveryHostReboots(t *testing.T) {
	l := newLab(t)
	hosts := []*machine{l.newHost("a"), l.newHost("b")}
	setClocks(time.Hour, l.replicas[:2]...)
	l.replicas[0].restart(l.addrs[0])
	for i, h := range hosts {
		h.reboot(l.store, 0)
		h.save(fmt.Sprint("claim ", i))
	}
	l.watchFor(4 * time.Second)
	l.wantTrouble("cell_clock")
	setClocks(0, l.replicas...)
	for i, h := range hosts {
		h.save(fmt.Sprint("reap ", i))
	}
	l.wantTrueTimes(time.Millisecond)
}

// blackout reboots every machine, and gives the wrong clock to some.
func (l *lab) blackout(hosts []*machine, wall time.Duration, wrong ...*machine) {
	all := slices.Concat(l.replicas, hosts)
	for _, m := range all {
		m.kill()
	}
	for _, m := range all {
		if slices.Contains(wrong, m) {
			m.reboot(m.addr, wall)
		} else {
			m.reboot(m.addr, 0)
		}
	}
}

func TestP5AfterABlackoutOneReplicaIsNotOutvoted(t *testing.T) {
	l := newLab(t)
	h := l.newHost("h")
	l.blackout([]*machine{h}, time.Hour, l.replicas[0], l.replicas[1], h)
	h.save("claim")
	l.wantTrouble("cell_clock")
	l.watchFor(3 * time.Second)
	l.wantCause("time_unknown")
	h.save("reap")
	setClocks(0, l.replicas[0], l.replicas[1], h)
	l.wantTrueTimes(1500*time.Millisecond + slack) // the ceiling's lead
}

func TestP5AfterABlackoutOneHostIsNotOutvoted(t *testing.T) {
	l := newLab(t)
	right, wrong := l.newHost("right"), l.newHost("wrong")
	l.blackout([]*machine{right, wrong}, time.Hour, append(l.replicas, wrong)...)
	right.save("claim")
	l.wantCause("time_unknown")
	l.watchFor(3 * time.Second)
	if held := testkit.Must(l.client.Watermark(l.ctx)).HeldBy[0]; held.Host != "right" {
		t.Errorf("the watermark is held by %+v", held)
	}
}

func TestAfterABlackoutAnOperatorOverrulesAHost(t *testing.T) {
	l := newLab(t)
	right, wrong := l.newHost("right"), l.newHost("wrong")
	l.blackout([]*machine{right, wrong}, -time.Hour, wrong)
	wrong.save("claim")
	l.wantCause("time_unknown")
	l.acceptClocks()
	l.wantTrueTimes(1500*time.Millisecond + slack)
}

func TestP5WrongClocksCloseNoWindowEarlyInACellWithNoProducers(t *testing.T) {
	l := newLab(t)
	l.waitPast(now())
	setClocks(time.Hour, l.replicas...)
	l.watchFor(3 * time.Second)
	l.wantTrouble("cell_clock")
	l.eventually("the metric", func(cell.Watermark) bool { return l.metric("plimsoll_store_clock_disputed") == 1 })
	setClocks(0, l.replicas...)
	l.waitPast(now())
}

func TestP5AStepOfEveryClockStallsByNameAndMovesNothing(t *testing.T) {
	l := newLab(t)
	h := l.newHost("h")
	all := append(l.replicas, h)
	setClocks(25*time.Second, all...)
	h.save("claim")
	l.watchFor(3 * time.Second)
	l.wantCause("time_unknown")
	h.save("renew")
	setClocks(0, all...)
	h.save("reap")
	for name, e := range l.wantTrueTimes(100 * time.Millisecond) {
		if e.Moved() {
			t.Errorf("%s was moved: %+v", name, e)
		}
	}
}

func TestP9ARebootWithAWrongClockWhileCutOffKeepsDurations(t *testing.T) {
	for _, wrong := range []time.Duration{time.Hour, -time.Hour} {
		t.Run(wrong.String(), func(t *testing.T) {
			l := newLab(t)
			h := l.newHost("h")
			h.reboot(l.nowhere, wrong)
			h.save("claim")
			time.Sleep(4 * time.Second)
			h.save("reap")
			h.restart(l.store)
			events := l.wantTrueTimes(1500*time.Millisecond + slack) // the ceiling's lead
			claim, reap := events["claim"], events["reap"]
			if ran := billedAt(reap).Sub(billedAt(claim)); ran < 4*time.Second || ran != reap.FirstTime().Sub(claim.FirstTime()) {
				t.Errorf("4 s is billed as %v", ran)
			}
		})
	}
}

// The wrong clock's boot is over before the host reaches the cell, so the journal can only estimate the error.
func TestP9TheBillListsAnUntrackedEventOfALostBootAsGuessed(t *testing.T) {
	l := newLab(t)
	h := l.newHost("h")
	h.reboot(l.nowhere, time.Hour)
	h.save("estimated")
	h.reboot(l.store, 0)
	h.save("known")
	if events := l.landed(); !events["estimated"].Guessed || events["known"].Guessed {
		t.Fatalf("the events land as %+v", events)
	}
	db := filepath.Join(t.TempDir(), "bills.db")
	billing, stop := context.WithCancel(l.ctx)
	var biller sync.WaitGroup
	defer biller.Wait()
	defer stop()
	biller.Go(func() {
		cli.Main(billing, []string{"tally", "--store", "test=" + l.store, "--db", db}, nil, io.Discard, t.Output())
	})
	var listed strings.Builder
	l.eventually("an unresolved entry", func(cell.Watermark) bool {
		listed.Reset()
		cli.Main(l.ctx, []string{"bills", "--db", db, "--unresolved"}, nil, &listed, io.Discard)
		return strings.Contains(listed.String(), ",guessed,t,estimated,")
	})
	if got := listed.String(); !strings.Contains(got, "events: 1") || strings.Contains(got, "known") {
		t.Errorf("the bill lists:\n%s", got)
	}
}

func TestP9AnEventAfterAPauseLandsAtItsTrueTime(t *testing.T) {
	l := newLab(t)
	h := l.newHost("h")
	l.watchFor(time.Second) // for a mark
	h.restart(l.nowhere)
	h.save("before")
	freeze(8*time.Second, h)
	h.save("after")
	h.restart(l.store)
	l.wantTrueTimes(slack)
}

func TestAHostsClockShowsThatEveryReplicaWasPaused(t *testing.T) {
	l := newLab(t)
	h := l.newHost("h")
	freeze(7*time.Second, l.replicas...)
	h.save("after")
	l.wantTrueTimes(time.Millisecond)
	l.eventually("no trouble", func(w cell.Watermark) bool { return len(w.Troubles) == 0 })
}

func TestWhenEveryMachineWasPausedAnOperatorSaysSo(t *testing.T) {
	l := newLab(t)
	h := l.newHost("h")
	freeze(7*time.Second, append(l.replicas, h)...)
	h.save("after")
	l.wantCause("time_unknown")
	l.wantTrouble("cell_clock")
	if status := l.run("status"); !strings.Contains(status, "plimsoll cell accept-clocks") {
		t.Errorf("status gives no remedy:\n%s", status)
	}
	l.acceptClocks()
	l.wantTrueTimes(slack)
}

func TestP8AWatermarkAheadOfTheClocksIsReported(t *testing.T) {
	l := newLab(t)
	h := l.newHost("h")
	setClocks(-time.Minute, append(l.replicas, h)...) // as if all had been fast from the start
	l.wantTrouble("watermark_ahead")
	l.acceptClocks()
	l.wantCause("watermark_ahead")
	l.eventually("the metric", func(cell.Watermark) bool { return l.metric("plimsoll_store_watermark_ahead_seconds") > 10 })
	if status := l.run("status"); !strings.Contains(status, "ahead of the cell clock") || strings.Contains(status, "healthy") {
		t.Errorf("status hides it:\n%s", status)
	}
}

func TestP8AHostsSlowDiskIsNamed(t *testing.T) {
	l := newLab(t)
	h := l.newHost("h")
	h.Sync = 5 * time.Second
	h.apply()
	l.wantCause("host_disk")
	end := now().Add(6 * time.Second)
	l.eventually("two syncs", func(w cell.Watermark) bool {
		if held := w.HeldBy[0]; string(held.Cause) != "host_disk" && held.Reason == cell.Healthy {
			t.Fatalf("it is %v behind, and called %+v", w.CellClock.Sub(w.Watermark), held)
		}
		return now() > end
	})
}
