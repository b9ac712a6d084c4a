package dst

import (
	"cmp"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
)

// The faults of clocks, and the checks that judge them by true time.

// longFreeze is more than any error that the checks allow a cell with sound clocks.
const longFreeze = 9 * time.Second

var clockFaults = []fault{
	{"most replica clocks step", (*world).stepMostClocks},
	{"every clock steps", (*world).stepEveryClock},
	{"host reboots with a wrong clock", onHost((*host).rebootWrong)},
	{"host freeze", onHost((*host).freezeCutOff)},
	{"replica freeze", (*world).freezeReplicas},
}

// clockHistory is what has befallen a machine's clocks. A freeze is a pause of a virtual machine,
// which neither of them counts.
type clockHistory struct {
	wrongBoots  []string // in which it saved an event while its wall clock was wrong
	wrongStamps []stamp

	frozen   bool
	masked   bool // its wall clock was already wrong, so setting it right may not show the freeze
	frozenAt time.Duration
	count    int           // in this boot
	lostTime time.Duration // in all that have ended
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
	m.masked = m.masked || m.wallIsWrong()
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

// weighClocks reports whether the cell may ever have been misled with no way to tell. That takes
// wrong wall clocks on most replicas, and too few that have counted the time since the clocks agreed.
func (w *world) weighClocks() bool {
	wrong, forgetful := 0, 0
	for _, r := range w.replicas {
		if r.wallIsWrong() {
			wrong++
		}
		if r.rebooted || r.harmed || r.count > 0 {
			forgetful++
		}
	}
	most := len(w.replicas)/2 + 1
	young := w.check.reached["event landed"] == 0 // no host may have borne out the replicas yet
	if w.plan.has("replica add or remove") {      // the members may be any three, and those added have kept no time
		most = min(most, 2)
		forgetful += len(w.replicas) - w.plan.replicas
	}
	recovered := w.survivor != nil || w.check.current.earlier != nil // one replica is then the cell
	w.misled = w.misled || wrong >= most && (forgetful >= most || young) || wrong > 0 && recovered
	return w.misled
}

// acceptClocks does what the cell asks, but only if it may have had no way to know the time.
func (w *world) acceptClocks(answer cell.Watermark) {
	asks := slices.ContainsFunc(answer.Troubles, func(t cell.Trouble) bool { return t.Cause == cell.CauseCellClock })
	doubted := slices.ContainsFunc(answer.HeldBy, func(h cell.Holder) bool { return h.Cause == cell.CauseTimeUnknown })
	// If every host has been frozen, none can show that the wall clocks are right.
	noWitness := !slices.ContainsFunc(w.present(), func(h *host) bool { return h.count == 0 && !h.adopt && h.process != nil && !h.shipper.Status().Left })
	froze := slices.ContainsFunc(w.replicas, func(r *replica) bool { return r.lostTime > 0 })
	if (asks || doubted) && (w.misled || noWitness || froze) {
		w.onLeader(func(r *replica) {
			if r.intake.AcceptClocks() == nil {
				w.reached["clocks accepted"]++
			}
		})
	}
}

// leftAhead ends a run that is no failure, and that could go on only once the time had caught up.
type leftAhead struct{}

// endIfLeftAhead is for a cell that was misled beyond detection, and has closed windows far ahead.
func (w *world) endIfLeftAhead() {
	if w.misled && w.check.current.watermark > w.trueTime() {
		w.reached["misled, and left ahead of the time"]++
		panic(leftAhead{})
	}
}

// allowedError is the most that clocks which agree can be wrong by. A host may be up to maxSkew from
// the cell clock, and that as far from the time that the replicas have kept.
func (w *world) allowedError() time.Duration {
	if w.cellClockWrong {
		return 2*maxSkew + 2*time.Second
	}
	return maxSkew + 2*time.Second
}

func (h *history) checkNotEarly(watermark event.Time) {
	if w := h.check.world; watermark > w.trueTime().Add(w.allowedError()) && !w.weighClocks() {
		fail("P5", "the watermark is %s, so windows have closed early", show(watermark))
	}
}

// stamp is the circumstances in which a journal gave an event its time.
type stamp struct {
	by      *machine
	own     bool // the journal gave the time, and not the caller or a hold
	at      event.Time
	bootID  string
	freezes int
	wrong   bool // the wall clock
	wall    event.Time
}

func (h *host) stampOf(f *fact) stamp {
	if h.wallIsWrong() && !slices.Contains(h.wrongBoots, h.bootID) {
		h.wrongBoots = append(h.wrongBoots, h.bootID)
	}
	s := stamp{
		by: h.machine, own: f.event.Time == event.Unset && f.event.Hold == "", at: h.trueTime(),
		bootID: h.bootID, freezes: h.count, wrong: h.wallIsWrong(), wall: h.clock().Wall,
	}
	if s.wrong {
		h.wrongStamps = append(h.wrongStamps, s)
	}
	return s
}

// mayBeShifted reports whether the event's clock may yet turn out to have been slow.
func (s stamp) mayBeShifted() bool {
	return s.by != nil && (s.wrong || s.by.lostTime > 0 || s.by.frozen || s.by.weighClocks() || s.outvoted())
}

// outvoted reports whether the stamp's boot is gone, and went on to stamp by a wrong clock at times
// that could have been right. Nothing then says which of its two clocks was.
func (s stamp) outvoted() bool {
	earliest, latest := beginning.Add(-2*maxSkew), s.by.trueTime().Add(2*maxSkew)
	return s.by.bootID != s.bootID && slices.ContainsFunc(s.by.wrongStamps, func(w stamp) bool {
		return w.bootID == s.bootID && w.at >= s.at && earliest <= w.wall && w.wall <= latest
	})
}

// lifted reports whether an event was saved at the time of its hold, or was stamped no more than a
// ceiling's lead below the floor, or below the watermark at which its host enrolled. Each is marked as
// moved if the floor was ahead of the clock.
func (f *fact) lifted() bool {
	return f.saved.Time == f.heldAt || f.stamp.own && f.saved.Time <= max(f.stamp.at.Add(2*time.Second), f.stamp.by.check.current.watermark)
}

// checkTrueTime holds an event that the journal stamped to the time at which it really did.
func (h *history) checkTrueTime(f *fact, at place) {
	s, w := f.stamp, h.check.world
	switch {
	case !s.own || f.host.irregular || h.earlier != nil || w.weighClocks():
	case s.by.bootID != s.bootID && (slices.Contains(s.by.wrongBoots, s.bootID) || s.freezes > 0): // the boot's clock is gone
	case s.by.bootID != s.bootID && s.by.lostTime > 0, s.by.count != s.freezes: // nothing says when it froze
	case (s.wrong || s.by.masked) && s.freezes > 0: // it had yet to learn of the freeze
	case at.time.Sub(s.at).Abs() > w.allowedError():
		fail("P5", "%v lands at %s, and happened at %s", f, show(at.time), show(s.at))
	case !f.host.badClock && !w.cellClockWrong && cmp.Or(at.reported, at.time) != s.wall:
		fail("P5", "%v lands at %s with no trace of its own time, %s", f, show(at.time), show(s.wall))
	case s.wrong || s.freezes > 0:
		w.reached["true time in spite of a clock"]++
	}
}
