package dst

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/store/consensus"
	"github.com/larchpoint/plimsoll/internal/testing/memdisk"
)

const (
	patience    = 40 * time.Second // for each thing that a calm must bring
	vouchAfter  = 4 * time.Second
	remedyAfter = 3 * time.Second
)

// await runs until lacking has nothing to say.
func (w *world) await(lacking func() string) {
	for began := w.now; ; w.runFor(100 * ms) {
		what := lacking()
		if what == "" {
			return
		}
		if w.now-began > patience {
			w.endIfLeftAhead()
			lines := []string{what}
			for _, r := range w.replicas {
				lines = append(lines, r.String())
			}
			for _, h := range w.present() {
				lines = append(lines, h.String())
			}
			fail("progress", "%s", strings.Join(lines, "\n\t"))
		}
	}
}

// found starts the cell, its hosts and its readers.
func (w *world) found() {
	for range w.plan.replicas {
		w.install(w.addReplica())
	}
	w.runFor(30 * ms)
	founding := consensus.Founding{Name: cellName, Window: window}
	for _, r := range w.replicas {
		founding.Members = append(founding.Members, r.core.Member())
	}
	w.replicas[0].call(func() { must(w.replicas[0].core.Init(founding)) })
	w.await(w.lackOfReplicas)
	w.addSpares()

	rd := &reader{world: w}
	if w.plan.registered {
		leader := w.leader()
		leader.registerReader(cell.Cursor{Index: 1}, func(err error) { rd.registered, w.readerRegistered = err == nil, err == nil })
		w.runFor(100 * ms)
		w.often(500*ms, rd.register)
	}
	w.often(200*ms, rd.page)
	w.often(200*ms, func() { w.queryWatermark(func(cell.Watermark) {}) })
	w.often(500*ms, w.queryWindow)
	for range w.plan.hosts {
		w.newHost()
	}
	w.runFor(w.upTo(300 * ms))
}

func (w *world) storm() {
	w.stormy, w.victim, w.victimStruck, w.images = true, w.anyReplica(), false, nil
	rollsBack := w.plan.has("replica rollback")
	for end := w.now + w.plan.stormLength; w.now < end; w.runFor(w.upTo(2 * w.plan.faultEvery)) {
		if rollsBack && (len(w.images) == 0 || w.oneIn(2)) {
			w.images = append(w.images, w.victim.disk.Clone())
		}
		f := pick(w, w.plan.faults...)
		if struck := f.strike(w); struck != "" {
			w.tell("FAULT %s: %s", f.name, struck)
			w.reached["fault: "+f.name]++
		}
	}
	w.stormy = false
}

// calm ends the faults. The cell must then recover, with no help but what its status asks for.
func (w *world) calm() {
	w.tell("CALM")
	w.weighClocks()
	w.upgradeProcesses()
	clear(w.cut)
	w.loss, w.jitter = 0, 0
	for _, m := range w.machines {
		if m.disk.Dead() {
			m.die()
		}
		m.disk.DieAfter(1 << 60)
		m.disk.SetHook(nil)
		m.disk.SetCapacity(memdisk.DefaultCapacity)
		m.thaw()
		m.diskDelay, m.pausedUntil, m.skew = 0, 0, w.usualSkew()
		m.wake()
		m.start()
	}
	began, goal := w.now, w.trueTime()
	w.await(func() string {
		if w.now-began > vouchAfter && w.leader() == nil && w.victimStruck && w.survivor == nil {
			w.vouch()
		}
		// No window seals before a recovery is confirmed or a loss declared, so a copy may wait for retention in vain.
		for _, r := range w.replicas {
			if w.now-began > remedyAfter && r.process.alive() {
				w.raiseBudget(r.core.View().Status.Detail)
			}
		}
		return w.lackOfReplicas()
	})
	if w.survivor != nil {
		w.confirmRecovery()
	}
	var owed []*fact
	for _, h := range w.present() {
		owed = append(owed, h.saved...)
	}
	began = w.now
	w.await(func() string {
		if w.now-began > remedyAfter {
			w.queryWatermark(func(answer cell.Watermark) { w.remedy(answer, goal) })
		}
		for _, h := range w.present() {
			h.giveWord()
		}
		return cmp.Or(w.lackOfEvents(&owed, goal), w.lackOfLosses(goal))
	})
	w.runFor(max(w.readerBack+500*ms-w.now, 0))
	w.finishUpgrade()
	w.await(w.lackOfLogs)
	w.await(w.lackOfReplicas)
}

// vouch speaks for the disks that are current. Their gates wait for a report from the one that is not.
func (w *world) vouch() {
	for _, r := range w.replicas {
		if r != w.victim && r.process.alive() && strings.Contains(r.core.View().Status.Detail, "cell vouch") {
			w.reached["vouched"]++
			r.call(func() { _ = r.core.Vouch() }) // a refusal shows as no progress
		}
	}
}

func (w *world) lackOfReplicas() string {
	leader := w.leader()
	if leader == nil || w.changing || w.survivor != nil && w.check.current.earlier == nil {
		return "no leader, or a change of members does not end"
	}
	for _, addr := range leader.core.View().Status.Replicas {
		r := w.replicaAt(addr)
		if !r.process.alive() || r.core.View().Serving != nil || r.core.View().Status.AppliedIndex+20 < w.check.current.last() {
			return "a replica does not serve"
		}
	}
	return ""
}

// lackOfLogs reads all that each replica retains, which sets off the repair of any damage.
func (w *world) lackOfLogs() string {
	leader := w.leader()
	if leader == nil {
		return "no leader"
	}
	for _, addr := range leader.core.View().Status.Replicas {
		s := source{replica: w.replicaAt(addr), cold: true}
		if !s.process.alive() {
			return "a replica is down"
		}
		if _, _, err := s.page(&wire.ReadRequest{Follow: true}); err != nil {
			return fmt.Sprintf("a log cannot be read: %v", err)
		}
		w.check.current.checkKeptForLateEvents(s.replica)
		if s.FirstIndex() > 1 {
			w.reached["log with its start dropped"]++
		}
	}
	return ""
}

// confirmRecovery waits for every journal to come back, adopting again those that had left.
func (w *world) confirmRecovery() {
	w.await(w.giveBills)
	began := w.now
	w.await(func() string {
		lacking := ""
		for _, h := range w.present() {
			if h.welcomedIn == w.check.current.id.Life || h.id.irregular && w.now-began > remedyAfter {
				continue
			}
			lacking = "a host has not reconnected after the recovery"
			if h.process != nil && h.shipper.Status().Left {
				h.kill()
			}
		}
		return lacking
	})
	w.repeatLosses()
	w.await(func() string {
		w.onLeader(func(r *replica) {
			r.intake.ConfirmRecovery(func(err error) {
				if err == nil {
					w.survivor = nil
				}
			}, r.clock())
		})
		if w.survivor != nil {
			return "the recovery cannot be confirmed"
		}
		return ""
	})
	w.reached["cell recovered"]++
}

// repeatLosses declares again those that the survivor has forgotten, and gives up the epochs that it
// has never heard of and that have not come back, unless the cell refuses.
func (w *world) repeatLosses() {
	h := w.check.current
	for _, p := range h.earlier.producers {
		answered := p.loss == nil && (h.find(p.Producer) != nil || !w.check.identities[p.Host].irregular)
		w.check.declared[p.Producer] = w.check.declared[p.Producer] || !answered
		w.await(func() string {
			if answered {
				return ""
			}
			w.onLeader(func(r *replica) {
				r.intake.DeclareLost(p.Producer, "operator", "gone", func(err error) { answered = answered || cell.CodeOf(err) != cell.Unavailable }, r.clock())
			})
			return "a loss cannot be declared again"
		})
	}
}

// remedy does what the holders of the watermark ask for, but only where the harm is known to be
// real, so that it hides no stall that the cell should end by itself.
func (w *world) remedy(answer cell.Watermark, goal event.Time) {
	w.acceptClocks(answer)
	for _, held := range answer.HeldBy {
		_, calledBilled := w.check.billedThrough[held.Producer] // the runbook says to declare such an epoch lost if it stalls
		harmed := calledBilled || w.check.identities[held.Host].irregular
		if (held.Bound > w.trueTime().Add(w.allowedError()) || held.Bound < max(goal, w.trueTime().Add(-remedyAfter))) && harmed && strings.Contains(held.Remedy, "declare-lost") && !w.needsNoOperator(held.Producer) {
			w.lose(held.Producer)
		}
		w.raiseBudget(held.Remedy)
	}
}

// raiseBudget does so if the advice is to, and what retention cannot free takes much of the budget.
func (w *world) raiseBudget(advice string) {
	if budget := w.plan.storeBytes; budget > 0 && strings.Contains(advice, "--max-bytes") && w.check.current.pinnedBytes() > budget/2 {
		w.reached["store budget raised"]++
		w.plan.storeBytes = 0
		for _, r := range w.replicas {
			r.stop()
		}
	}
}

func (w *world) lackOfEvents(owed *[]*fact, goal event.Time) string {
	h := w.check.current
	*owed = slices.DeleteFunc(*owed, func(f *fact) bool {
		// What a recovery has lost may have been trimmed, or left to another copy. It then needs a loss.
		return h.has(f) || f.damaged || (f.host.irregular || w.check.calledBilled(f)) && h.earlier != nil && h.earlier.has(f) && h.tellsOf(f)
	})
	if len(*owed) > 0 {
		return fmt.Sprintf("saved events do not land: %v and %d more", (*owed)[0], len(*owed)-1)
	}
	if h.watermark < max(goal, h.id.Published) {
		return fmt.Sprintf("the watermark stays at %s, held by %+v", show(h.watermark), h.lowest())
	}
	return ""
}

// lackOfLosses looks at the events saved before goal that were damaged, or destroyed with a disk.
func (w *world) lackOfLosses(goal event.Time) string {
	h := w.check.current
	for _, disk := range w.hosts {
		for _, f := range disk.saved {
			// A recovery may forget all that told an image from its original.
			traceless := disk.off && (f.twinned || f.unenrolled || f.host.cloned && h.earlier != nil)
			if !traceless && !h.has(f) && f.savedAt < goal && !h.tellsOf(f) {
				return fmt.Sprintf("%v is gone, and no loss tells of it", f)
			}
		}
	}
	return ""
}

const cellName = "east"
