package dst

import (
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/cell"
)

// The faults of clocks, and what an operator does about them.

// longFreeze is more than any error that the checks allow a cell with sound clocks.
const longFreeze = 9 * time.Second

var clockFaults = []fault{
	{"most replica clocks step", (*world).stepMostClocks},
	{"every clock steps", (*world).stepEveryClock},
	{"power loss everywhere, and most clocks come back wrong", (*world).blackoutWrong},
	{"host reboots with a wrong clock", onHost((*host).rebootWrong)},
	{"host freeze", onHost((*host).freezeCutOff)},
	{"replica freeze", (*world).freezeReplicas},
}

// clockHistory is what has befallen a machine's clocks. A freeze is a pause of a virtual machine,
// which neither of them counts.
type clockHistory struct {
	frozen        bool
	frozenAt      time.Duration
	count         int           // in this boot
	lostTime      time.Duration // in all that have ended
	lostTimeShown time.Duration // what it was at the boot, or at the last hello that was welcomed
	showing       *showing      // the last that its journal saw
}

func (m *machine) frozenFor() time.Duration {
	if !m.frozen {
		return 0
	}
	return m.now - m.frozenAt
}

func (m *machine) freeze(d time.Duration) {
	m.frozen, m.frozenAt, m.pausedUntil = true, m.now, m.now+d
	m.count++
	m.after(d, m.thaw)
}

func (m *machine) thaw() {
	lost := m.frozenFor()
	m.frozen, m.bootedAt, m.skew = false, m.bootedAt+lost, m.skew-lost
	m.lostTime += lost
}

// setClockIn sets the wall clock right, as a time daemon would.
func (m *machine) setClockIn(d time.Duration) {
	m.after(d, func() {
		m.weighClocks()
		m.skew = m.usualSkew()
	})
}

func (m *machine) wallIsWrong() bool { return (m.skew - m.frozenFor()).Abs() > maxSkew/2 }

func (h *host) freezeCutOff() {
	h.id.badClock = true
	away := h.while()
	h.isolateFor(longFreeze + away)
	h.freeze(longFreeze)
	h.setClockIn(longFreeze + pick(h.world, ms, h.while()))
	h.runFor(longFreeze + away)
}

func (w *world) freezeReplicas() string {
	w.cellClockWrong = true
	for _, r := range w.someReplicas(1 + w.rand.IntN(len(w.replicas))) {
		r.freeze(longFreeze)
		r.setClockIn(longFreeze + pick(w, ms, w.while()))
	}
	w.runFor(longFreeze + ms)
	w.weighClocks()
	w.runFor(w.while())
	return "some replicas"
}

func (w *world) someReplicas(n int) (some []*replica) {
	for _, i := range w.rand.Perm(len(w.replicas))[:n] {
		some = append(some, w.replicas[i])
	}
	return some
}

func (h *host) rebootWrong() {
	h.id.badClock = true
	h.isolateFor(h.while() + h.while())
	h.powerLoss()
	h.skew = pick(h.world, time.Hour, -time.Hour, 20*time.Second, -20*time.Second)
	if h.oneIn(2) {
		h.setClockIn(h.while() + h.while())
	}
}

// stepMostClocks may also reboot the hosts, which then have only their wall clocks to go by.
func (w *world) stepMostClocks() string {
	by, lasting := pick(w, time.Hour, time.Hour, -time.Hour, 25*time.Second), w.while()+w.while()
	w.cellClockWrong = true
	for _, r := range w.someReplicas(len(w.replicas)/2 + 1) {
		r.skew = by
		r.setClockIn(lasting)
	}
	for _, h := range w.present() {
		if w.oneIn(2) {
			h.powerLoss()
		}
	}
	w.weighClocks()
	return by.String()
}

// blackoutWrong leaves no machine that has carried the time, and spares one replica's wall clock.
func (w *world) blackoutWrong() string {
	by, lasting := pick(w, time.Hour, time.Hour, -time.Hour, 25*time.Second), 2*time.Second+w.while()+w.while()
	w.blackout()
	w.cellClockWrong = true
	for _, r := range w.replicas {
		if r != w.victim {
			r.skew = by
			r.setClockIn(lasting)
		}
	}
	for _, h := range w.hosts {
		h.id.badClock, h.skew = true, by
		h.setClockIn(lasting)
	}
	w.weighClocks()
	return by.String()
}

func (w *world) stepEveryClock() string {
	by, lasting := pick(w, 25*time.Second, -25*time.Second, time.Hour), w.while()+w.while()
	w.cellClockWrong = true
	for _, h := range w.hosts {
		h.id.badClock = true
	}
	for _, m := range w.machines {
		m.skew = by
		m.setClockIn(lasting)
	}
	w.weighClocks()
	return by.String()
}

// acceptClocks does what the cell asks, but only if it may have had no way to know the time.
func (w *world) acceptClocks(answer cell.Watermark) {
	asks := slices.ContainsFunc(answer.Troubles, func(t cell.Trouble) bool { return t.Cause == cell.CauseCellClock })
	doubted := slices.ContainsFunc(answer.HeldBy, func(h cell.Holder) bool { return h.Cause == cell.CauseTimeUnknown })
	// If every host has been frozen, none can show that the wall clocks are right.
	noWitness := !slices.ContainsFunc(w.present(), func(h *host) bool { return h.count == 0 && !h.adopt && h.process != nil && !h.shipper.Status().Left })
	froze := slices.ContainsFunc(w.replicas, func(r *replica) bool { return r.lostTime > 0 })
	// A clock that fails before any time is proven leaves nothing to say which was right.
	carriesProof := func(r *replica) bool { return r.proven && r.carriesTime() && w.isMember(r) }
	unproven := !slices.ContainsFunc(w.replicas, carriesProof) &&
		(w.cellClockWrong || slices.ContainsFunc(w.hosts, func(h *host) bool { return h.id.badClock }))
	if (asks || doubted) && (w.misled != leeway{} || noWitness || froze || unproven) {
		w.onLeader(func(r *replica) {
			if r.intake.AcceptClocks() == nil {
				w.reached["clocks accepted"]++
			}
		})
	}
}

// isMember takes every replica for one while there is no leader.
func (w *world) isMember(r *replica) bool {
	leader := w.leader()
	return leader == nil || slices.Contains(leader.core.View().Status.Replicas, r.name)
}

// leftAhead ends a run that is no failure and cannot go on, as when the time has yet to catch up.
type leftAhead struct{}

// endIfLeftAhead is for a cell that was misled beyond detection, and has closed windows or stamped events far ahead.
func (w *world) endIfLeftAhead() {
	soundLimit := w.trueTime().Add(w.allowedError()) // a caller's time is often a little ahead
	ahead := func(f *fact) bool { return f.saved.Time > soundLimit }
	if w.misled.late > 0 && (w.check.current.watermark > soundLimit || slices.ContainsFunc(w.check.facts, ahead)) {
		w.reached["misled, and left ahead of the time"]++
		panic(leftAhead{})
	}
}
