package dst

import (
	"cmp"
	"slices"
	"strconv"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal"
)

// pendingAppend is a call that waits for its commit.
type pendingAppend struct {
	commit       *journal.Commit
	facts        []*fact
	saved        []journal.Saved
	confirmation *journal.Confirmation // nil unless the call must also wait to land
	calledAt     time.Duration
}

// use does one thing that a sandbox daemon would.
func (h *host) use() {
	switch n := h.rand.IntN(20); {
	case n < 2:
		h.hold()
	case n < 4:
		h.retry()
	case n < 8 && h.lateCallers:
		h.appendLate()
	default:
		facts := make([]*fact, 1+h.rand.IntN(pick(h.world, 3, 3, 3, h.plan.burst)))
		for i := range facts {
			facts[i] = h.newFact()
			if h.oneIn(3) { // the caller's own time, which may be late or absurd
				h.readWall(facts[i], h.upTo(pick(h.world, 10*ms, time.Second, 2*maxSkew))-h.upTo(pick(h.world, 10*ms, 2*time.Second)))
			}
		}
		h.append(facts...)
	}
}

func (h *host) newFact() *fact {
	f := &fact{number: len(h.check.facts), host: h.id}
	h.check.facts = append(h.check.facts, f)
	f.event = event.Event{Type: event.Renew, Tenant: "t", Sandbox: strconv.Itoa(f.number)}
	h.giveTenant(&f.event)
	h.useLevel2(&f.event)
	h.track(&f.event)
	return f
}

// pendingHold is a call that waits for its hold to be synced.
type pendingHold struct {
	journal.Hold
	expiry time.Duration
	tenant string // if it named one
	taken  stamp
}

// hold stamps first and appends later, sometimes too late.
func (h *host) hold() {
	ttl := pick(h.world, 300*ms, 2*time.Second)
	tenant := ""
	if h.grants && h.oneIn(2) {
		tenant = h.anyTenant()
	}
	h.withGrants(func(call *journal.Call) error {
		taken := h.stampNow()
		hold, err := h.journal.HoldFor(call, tenant, ttl, h.clock())
		if err == nil {
			h.holds = append(h.holds, pendingHold{hold, h.now + ttl, tenant, taken})
		}
		return err
	})
}

// syncHolds answers the holds that have been synced, and starts the next sync.
func (h *host) syncHolds() {
	h.holds = slices.DeleteFunc(h.holds, func(hold pendingHold) bool {
		synced, err := h.journal.HoldSynced(hold.Token)
		if synced && h.process.alive() {
			h.useLater(hold)
		}
		return synced || err != nil
	})
	if job := h.journal.NextHoldSync(); job != nil {
		h.syncingHolds = true
		h.process.job(job.Run, func() {
			_ = job.Finish() // each hold has its own result
			h.syncingHolds = false
		})
	}
}

// useLater keeps a token, as a daemon does, whatever becomes of the agent meanwhile.
func (h *host) useLater(hold pendingHold) {
	taker, fences, bootID := h.agent, h.fences, h.bootID
	h.after(h.upTo(1200*ms), func() {
		p := h.process
		if p == nil || h.adopt {
			return
		}
		p.after(0, func() {
			f := h.newFact()
			f.event.Hold, f.event.Tenant = hold.Token, cmp.Or(hold.tenant, f.event.Tenant)
			f.heldFor, f.dated = hold.tenant != "", &dating{stamp: hold.taken, happened: hold.taken.at}
			live := h.now < hold.expiry && taker.fences == fences
			if h.agent != taker {
				// The hold's end is now read on the clock, which may have been set. A disk that was
				// damaged, copied or sealed meanwhile may lack the hold.
				live = live && h.bootID == bootID && h.fences == 0 && !h.rejoin && !h.id.flipped && !h.id.copied && !h.id.irregular &&
					h.journal.Time(h.clock()) < hold.Expires && taker.journal.State().Epoch == h.journal.State().Epoch
			}
			if live {
				f.heldAt = hold.Time
			}
			if live && h.agent != taker {
				h.reached["hold outlived a restart"]++
			}
			h.append(f)
		})
	})
}

func (h *host) append(facts ...*fact) {
	stamps := make([]stamp, len(facts)) // a wait for a grant does not change them
	for i, f := range facts {
		stamps[i] = h.stampNow()
		stamps[i].own = f.event.Time == event.Unset && f.event.Hold == ""
	}
	h.withGrants(func(call *journal.Call) error { return h.appendOnce(call, facts, stamps) })
}

func (h *host) appendOnce(call *journal.Call, facts []*fact, stamps []stamp) error {
	events, saved := make([]event.Event, len(facts)), make([]journal.Saved, len(facts))
	for i, f := range facts {
		events[i] = f.event
	}
	must(journal.Check(events))
	h.noteLook()
	commit, err := h.journal.AppendCall(call, journal.Slice(events), saved, h.clock())
	if err != nil {
		h.reached["append refused"]++
		return err
	}
	for i, f := range facts {
		if !saved[i].Duplicate {
			h.check.appends++
			f.order = h.check.appends
			f.stamp = stamps[i]
			f.stamp.doubt = cmp.Or(f.stamp.doubt, h.stampNow().doubt) // it may have waited for a grant
			f.rivals = append(f.rivals, h.rivals(f)...)
			start := h.grantFor(f.event.Tenant)
			f.ungranted, f.liftedByGrant = start == event.MaxTime, saved[i].Moved && saved[i].Time == start
			h.checkUngranted(f, call)
			h.noteID(f)
			if h.id.flipped {
				f.promised = h.promised
			}
		}
	}
	h.appends = append(h.appends, pendingAppend{commit, facts, saved, call.Confirmation, h.now})
	return nil
}

func (h *host) answerAppends() {
	waiting := h.appends[:0]
	for _, a := range h.appends {
		done, err := a.commit.Result()
		if done && err == nil && a.confirmation != nil {
			if h.process.alive() && !h.answerLanded(a) {
				waiting = append(waiting, a)
			}
			continue
		}
		if !done {
			waiting = append(waiting, a)
		}
		for i := 0; done && err == nil && h.process.alive() && i < len(a.facts); i++ {
			h.check.confirmed(a.facts[i], a.saved[i])
			h.saved = append(h.saved, a.facts[i])
		}
	}
	h.appends = waiting
}
