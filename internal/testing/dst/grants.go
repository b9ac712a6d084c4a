package dst

import (
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal"
)

// RunWithGrants is Run for a cell in which most hosts go by grants.
func RunWithGrants(seed uint64, story io.Writer) Result {
	w := newWorld(seed, story)
	w.useGrants()
	return w.play()
}

func (w *world) useGrants() {
	w.granting = &granting{idle: pick(w, 200*ms, time.Second, 3*time.Second), seen: map[string]event.Time{}}
	w.plan.hosts = pick(w, 1, 2, 2, 3)
	w.often(100*ms, w.queryTenant)
}

// tenants is all that are asked about. The last has no events, so its watermark is the frontier.
var tenants = []string{"a", "b", "c", "d", "e", "f", "stranger"}

const longestLease = 2 * time.Second

// granting is what a run with grants keeps.
type granting struct {
	idle  time.Duration
	seen  map[string]event.Time // each tenant's highest watermark that a reader has been given
	quiet bool                  // no daemon appends
	// The same, and the cell's, when the cell was recovered.
	closed     map[string]event.Time
	cellClosed event.Time
}

// pendingCall waits for a grant.
type pendingCall struct {
	call     *journal.Call
	deadline time.Duration
	try      func() error
}

// chooseMode is for a process that starts. An operator may have turned the flag.
func (h *host) chooseMode(opt *journal.Options) {
	if h.granting != nil && !h.adopt {
		h.grants = !h.oneIn(6)
		opt.Grants, opt.GrantIdle = h.grants, h.granting.idle
	}
}

// anyTenant is skewed, and changes with the time, so that grants come and go.
func (h *host) anyTenant() string {
	usual := len(h.id.name) + int(h.id.name[len(h.id.name)-1]) + int(h.now/(2*time.Second))
	return tenants[(usual+pick(h.world, 0, 0, 0, 0, 1, 1, 2, 3))%(len(tenants)-1)]
}

func (h *host) giveTenant(e *event.Event) {
	if h.granting != nil {
		e.Tenant, e.Type = h.anyTenant(), pick(h.world, event.Renew, event.Renew, event.Claim)
		e.Values = []event.Value{{Name: event.LeaseMS, Amount: 1 + h.upTo(longestLease).Milliseconds()}}
	}
}

// withGrants makes a call as package producer does.
func (h *host) withGrants(try func(*journal.Call) error) {
	call := &journal.Call{SaveUngranted: h.granting != nil && h.oneIn(8)}
	if cell.CodeOf(try(call)) == cell.NoGrant {
		h.calls = append(h.calls, pendingCall{call, h.now + journal.GrantWait, func() error { return try(call) }})
		h.process.after(journal.GrantWait, func() {})
	}
}

// repeatCalls repeats those whose grants have come.
func (h *host) repeatCalls() {
	h.calls = slices.DeleteFunc(h.calls, func(c pendingCall) bool {
		switch {
		case h.journal.Granted(c.call) && cell.CodeOf(c.try()) != cell.NoGrant:
			h.reached["call got its grant"]++
		case h.now >= c.deadline:
			h.reached["call got no grant"]++
		default:
			return false
		}
		h.journal.EndCall(c.call)
		return true
	})
}

func (h *host) syncGrants() {
	if h.syncingGrants {
		return
	}
	if job := h.journal.NextGrantSync(); job != nil {
		h.syncingGrants = true
		h.process.job(job.Run, func() {
			if job.Finish() == nil {
				h.syncingGrants = false
			} else {
				h.process.after(200*ms, func() { h.syncingGrants = false })
			}
		})
	}
}

// grantFor is the start of the grant that the host lists for a tenant, or MaxTime.
func (h *host) grantFor(tenant string) event.Time { return h.journal.GrantTable().From(tenant) }

// observe takes the watermarks that a replica would give after the entry at index.
func (h *history) observe(r *replica, index uint64) {
	if h.check.granting == nil || index != h.last() || r.intake.Serving() != nil {
		return
	}
	l, _ := r.intake.Ledger()
	holdings, frontier := l.Holdings(window), l.Frontier(window)
	held := l.HeldTenants(frontier)
	for _, tenant := range tenants {
		at := l.TenantWatermark(tenant, window)
		if at < h.final[tenant] || at < h.check.granting.closed[tenant] || at < h.watermark {
			fail("P10", "entry %d takes the watermark of %s from %s to %s", index, tenant, show(h.final[tenant]), show(at))
		}
		if listed, ok := holdings[tenant]; ok != (at < frontier) || ok && listed != at || ok != slices.Contains(held, tenant) {
			fail("P10", "the watermark of %s is %s and the frontier %s, and the holdings are %v and %v", tenant, show(at), show(frontier), holdings, held)
		}
		if at > max(h.final[tenant], h.watermark) {
			h.check.reached["window final early"]++
		}
		h.final[tenant] = at
	}
	if frontier > h.frontier && frontier > h.watermark {
		h.check.tell("entry %d: the frontier is %s, and holds %v", index, show(frontier), held)
	}
	h.frontier = frontier
}

// checkFinal fails an event that appears in a window which was final for its tenant.
func (h *history) checkFinal(f *fact, at place) {
	tenant := f.event.Tenant
	if at.time < h.final[tenant] {
		fail("P10", "%v of %s lands at %s, after that tenant's watermark was %s", f, tenant, show(at.time), show(h.final[tenant]))
	}
	if f.ungranted && at.time > f.saved.Time && f.saved.Seq != 0 {
		h.check.reached["event moved up to its grant"]++
	}
}

// latestGrant is the latest start that a grant can have had. An event that was moved up to one in an
// earlier life stays there, though no reader may have seen that frontier.
func (h *history) latestGrant() event.Time {
	latest := max(h.frontier, h.id.Published)
	if h.earlier != nil {
		latest = max(latest, h.earlier.latestGrant())
	}
	return latest
}

// mayLackGrant reports whether an event may have been moved up to a grant within its epoch: it was saved
// with none, or another copy of its journal may have released it.
func (h *history) mayLackGrant(f *fact, at place) bool {
	movedUp := f.saved.Time < at.time && at.time <= h.latestGrant()
	return movedUp && (f.ungranted || h.check.granting != nil && f.host.copied)
}

// checkUngranted fails an event that may not be saved with no grant. The journal's own table says which
// events have none, and those are excused from keeping their times.
func (h *host) checkUngranted(f *fact, call *journal.Call) {
	takes := f.event.Type == event.Claim || f.event.Type == event.Wake || f.event.Type == event.Adopt
	if f.ungranted && (h.granting == nil || takes && h.grants && !call.SaveUngranted) {
		fail("P10", "%v, a %v, is saved with no grant", f, f.event.Type)
	}
}

// passed is the time up to which an event may have to be moved. Only the watermark moves one that was
// saved under a grant by a journal that has not forked.
func (h *history) passed(f *fact) event.Time {
	passed := max(h.watermark, h.id.Published)
	if f.ungranted || f.host.irregular {
		return max(passed, h.frontier)
	}
	return passed
}

// closedFor is the time before which readers had taken the tenant's events for complete when the
// earlier life ended. The empty tenant stands for the whole cell.
func (h *history) closedFor(tenant string) event.Time {
	if g := h.check.granting; g != nil && h.earlier != nil {
		return max(g.cellClosed, g.closed[tenant])
	}
	if c := h.check.cutting; c != nil && h.earlier != nil {
		return c.sealed
	}
	return h.id.Published
}

// highestPublished is the --watermark of `cell recover`.
func (w *world) highestPublished() event.Time {
	highest := w.check.published
	if w.cutting != nil {
		return w.publishedAtCutoff()
	}
	if g := w.granting; g != nil {
		g.cellClosed, g.closed = highest, map[string]event.Time{}
		for tenant, at := range g.seen {
			g.closed[tenant], highest = at, max(highest, at)
		}
	}
	return highest
}

// queryTenant asks for a tenant's watermark, which must not be below any that was given before.
func (w *world) queryTenant() {
	tenant, r := pick(w, tenants...), w.leader()
	if r == nil {
		return
	}
	floor := w.granting.seen[tenant]
	r.call(func() {
		r.linearizably(func(s source) {
			answer, err := r.intake.TenantWatermark(tenant, r.clock())
			if s.barrier == 0 || err != nil || r.intake.Serving() != nil {
				return
			}
			if answer.Watermark < floor {
				fail("P10", "%s answers %s for %s to a query that came after %s", r.name, show(answer.Watermark), tenant, show(floor))
			}
			w.granting.seen[tenant] = max(w.granting.seen[tenant], answer.Watermark)
		})
	})
}

// endGrants follows the last calm. A host that is cut off must hold only its own tenants, and cost the
// others' events nothing. Then, once all is quiet, no grant may be left.
func (w *world) endGrants() {
	w.runFor(w.granting.idle + longestLease)
	w.calm()
	if away := w.hostThatCanBeSpared(); away != nil {
		w.checkAbsence(away)
		w.calm()
	}
	w.granting.quiet = true
	w.calm() // which lands all that was saved, with an operator's help if the store is full
	w.await(w.lackOfReleases)
}

// hostThatCanBeSpared returns one that has given up the grant for all tenants, or nil.
func (w *world) hostThatCanBeSpared() *host {
	for _, h := range w.present() {
		if h.grants && !h.adopt && !h.id.irregular && h.process.alive() && h.shipper.Status().Connected && !h.journal.Grants().All {
			return h
		}
	}
	return nil
}

func (w *world) checkAbsence(away *host) {
	w.tell("ABSENCE of %s", away.name)
	away.isolateFor(2 * patience)
	w.runFor(200 * ms) // for what was on its way
	h, goal, first := w.check.current, w.trueTime().Add(2*window), len(w.check.facts)
	w.await(func() string {
		leader := w.leader()
		if leader == nil {
			return "no leader"
		}
		l, _ := leader.intake.Ledger()
		p := l.Producer(away.journal.Producer())
		for other := range l.Behind(goal) {
			if other != p && (w.check.identities[other.Host].irregular || w.plan.storeBytes > 0) || p.Grants.HasAll() {
				return "" // that is a stall of its own
			}
		}
		for _, tenant := range tenants {
			if p.Grants.From(tenant) == event.MaxTime && h.final[tenant] < goal {
				return fmt.Sprintf("%s holds %s at %s, with no grant for it", away.name, tenant, show(h.final[tenant]))
			}
		}
		w.reached["absent host held only its own tenants"]++
		return ""
	})
	for _, f := range w.check.facts[first:] {
		at, landed := h.landed[f]
		if landed && f.saved.Seq != 0 && !f.host.irregular && !f.host.badClock && f.host != away.id && (at.time != f.saved.Time || f.liftedByGrant) {
			fail("P10", "%v lands at %s, though its host has stayed connected and healthy", f, show(at.time))
		}
	}
}

func (w *world) lackOfReleases() string {
	leader := w.leader()
	if leader == nil {
		return "no leader"
	}
	l, _ := leader.intake.Ledger()
	for _, h := range w.present() {
		if !h.process.alive() || h.adopt || h.id.irregular || h.id.badClock || h.journal.State().Seal != nil || h.journal.Failed() != nil {
			continue
		}
		p := l.Producer(h.journal.Producer())
		if p == nil {
			return h.name + " has not enrolled"
		}
		if p.Grants.Len() > 0 || p.Grants.HasAll() == h.grants || h.journal.GrantTable().Len() > 0 {
			return fmt.Sprintf("%s has been quiet, and is left with %+v, and with %+v in the store", h.name, h.journal.Grants(), p.Grants)
		}
	}
	return ""
}
