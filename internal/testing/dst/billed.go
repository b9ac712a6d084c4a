package dst

import (
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal"
	"github.com/larchpoint/plimsoll/internal/format/runs"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/store/recovery"
)

// bills is the biller's record, which the operator gives to a recovered cell.
type bills struct {
	withheld bool          // the biller keeps none
	lag      time.Duration // of the biller behind the published watermark
	given    bool
}

func (w *world) planBills() {
	w.bills.withheld = w.billing == nil && w.oneIn(5)
	if w.billing == nil && !w.bills.withheld && w.oneIn(3) {
		w.bills.lag = w.while()
	}
	if w.oneIn(2) { // or else only once the faults have ended
		w.often(300*ms, func() { w.giveBills() })
	}
}

// billedBefore is the end of the windows that the biller had closed in the earlier life.
func (h *history) billedBefore() event.Time {
	return h.billedFor("")
}

// billedFor is billedBefore for one tenant. With grants, the biller is `tally --by-tenant`.
func (h *history) billedFor(tenant string) event.Time {
	closed := h.closedFor(tenant)
	if h.check.cutting != nil && h.earlier != nil {
		closed = h.check.cutting.closed
	}
	return max(closed.Add(-h.check.bills.lag).Window(window), event.Unset)
}

// wasBilled reports whether an earlier life had the event in a window that the biller closed.
func (h *history) wasBilled(f *fact) bool {
	return h.earlier != nil && h.earlier.has(f) && h.earlier.billedAt(f) < h.billedFor(f.event.Tenant)
}

func (h *history) billedNames() runs.Set {
	names := runs.Set{}
	for f, at := range h.earlier.landed {
		if h.wasBilled(f) {
			names.AddAll(h.earlier.nameAt(at))
		}
	}
	return names
}

// record returns the parts that `cell recover --bills` sends. The last has the time.
func (h *history) record() []*wire.Bills {
	last := &wire.Bills{Before: int64(h.billedBefore())}
	for _, tenant := range tenants {
		last.Before = max(last.Before, int64(h.billedFor(tenant)))
	}
	all := slices.Clone(tenants)
	if b := h.check.billing; b != nil && h.check.granting != nil {
		for _, s := range b.stories {
			all = append(all, s.Tenant)
		}
	}
	for _, tenant := range all {
		if before := int64(h.billedFor(tenant)); before < last.Before {
			last.Held = append(last.Held, &wire.HeldTenant{Tenant: tenant, Before: before})
		}
	}
	byWindow, described := map[event.Time]runs.Set{}, map[runs.ID]*wire.BilledRun{}
	if complete := h.completeBefore(); complete < h.billedBefore() {
		last.IncompleteFrom = int64(complete)
	}
	for f, at := range h.earlier.landed {
		end := h.earlier.billedAt(f).Window(window).Add(window)
		if end > event.Time(last.Before) {
			continue
		}
		names := h.earlier.nameAt(at)
		for run := range names {
			if r := described[run]; r == nil || int64(end) < r.Since {
				described[run] = &wire.BilledRun{Run: uint64(run), Host: at.Host, Epoch: uint32(at.Epoch), Since: int64(end)}
			}
		}
		if end <= h.billedBefore() {
			end = event.Unset
		}
		if byWindow[end] == nil {
			byWindow[end] = runs.Set{}
		}
		byWindow[end].AddAll(names)
	}
	for _, run := range slices.Sorted(maps.Keys(described)) {
		last.Runs = append(last.Runs, described[run])
	}
	var parts []*wire.Bills
	for _, end := range slices.Sorted(maps.Keys(byWindow)) {
		parts = append(parts, &wire.Bills{Names: byWindow[end].Wire(), LandedBefore: int64(end)})
	}
	return append(parts, last)
}

// giveBills runs `cell recover --bills`, and says what is lacking until that has succeeded.
func (w *world) giveBills() string {
	h := w.check.current
	if w.bills.withheld || w.bills.given {
		return ""
	}
	if h.earlier == nil {
		return "the cell has not been recovered"
	}
	parts := h.record()
	if parts[len(parts)-1].Before == 0 {
		return ""
	}
	w.onLeader(func(r *replica) {
		if before := event.Time(parts[len(parts)-1].Before); w.cutting != nil && r.intake.Identity().Published < before {
			r.intake.ExpectBills(recovery.Reach{Before: before}, func(error) {}, r.clock()) // which raises the recovery's watermark
		} else {
			w.giveParts(r, h, parts)
		}
	})
	return "the bills cannot be given"
}

// giveParts sends each part once the one before it has been taken.
func (w *world) giveParts(r *replica, h *history, parts []*wire.Bills) {
	process := r.process
	r.intake.TakeBills(parts[0], event.Unset, func(err error) {
		switch {
		case err == nil && len(parts) > 1:
			process.after(0, func() { w.giveParts(r, h, parts[1:]) })
		case err == nil:
			w.bills.given = true
			w.reached["bills given"]++
			w.reached["tenants held in the bills"] += len(parts[0].Held)
		case cell.CodeOf(err) != cell.Unavailable && r.intake.Identity().Life == h.id.Life:
			fail("P7", "the recovered cell refuses the bills: %v", err)
		}
	}, r.clock())
}

var asksForWord = regexp.MustCompile(`--billed [^/]+/([0-9]+)/([0-9]+)/SEQ`)

// giveWord runs `cell recover --billed` for an agent that asks for it.
func (h *host) giveWord() {
	if h.process == nil {
		return
	}
	asked := asksForWord.FindStringSubmatch(h.shipper.Status().Problem)
	if asked == nil {
		return
	}
	number, err := strconv.Atoi(asked[1])
	must(err)
	ticket, err := strconv.ParseUint(asked[2], 10, 32)
	must(err)
	j, id := h.journal, event.Producer{Host: h.id.name, Epoch: event.Epoch(number)}
	if i := slices.IndexFunc(j.State().Past, func(p journal.Past) bool { return p.Epoch == id.Epoch }); i >= 0 {
		j = j.View(j.State().Past[i])
	}
	var through event.Seq
	for _, r := range j.State().Enrolment.Runs.Find(h.check.current.billedNames()) { // it may have trimmed them since it asked
		through = r.Through
	}
	if !h.id.irregular && strings.Contains(h.shipper.Status().Problem, "SEQ is 0 if no image") {
		through = 0
	}
	h.tell("%s: the cell is told that %v was billed through %d", h.name, id, through)
	h.reached["word given"]++
	if through > 0 {
		h.check.billedThrough[id] = through
	}
	h.onLeader(func(r *replica) {
		r.intake.TakeWord(cell.Word{Producer: id, Ticket: uint32(ticket), Through: through}, func(error) {}, r.clock())
	})
}

// checkBilledOnce fails an event that an earlier life had billed and that lands in a later window, and
// one that lands in a window which closed without it. The only exception is a retry that the bill lists.
func (h *history) checkBilledOnce(f *fact, at place) {
	// Where the biller's record does not reach, a block-level image that the survivor never heard of
	// leaves the cell as it would be after a recovery whose watermark was too high.
	forked := slices.ContainsFunc(h.producers, func(p *producer) bool { return p.Host == at.Host && p.branch })
	closed, sealed := at.time < h.billedFor(f.event.Tenant), at.time < h.closedFor(f.event.Tenant).Window(window)
	complete := closed && (h.check.cutting == nil || at.time < h.completeBefore()) // or the biller takes the event by its name
	traceless := (h.check.bills.withheld || !complete) && f.host.cloned && !forked
	switch {
	case h.wasBilled(f) && !closed && h.mayBeListedRetry(f, at):
		h.repeats = append(h.repeats, row{f, at})
	case h.wasBilled(f) && !closed:
		was := h.earlier.landed[f]
		fail("P7", "%v was billed as %v seq %d for %s, and lands again as %v seq %d for %s, with bills closed up to %s",
			f, was.Producer, was.seq, show(was.billed()), at.Producer, at.seq, show(at.billed()), show(h.billedFor(f.event.Tenant)))
	case h.earlier == nil || traceless:
	case complete && !h.wasBilled(f), sealed && !h.earlier.has(f):
		fail("P7", "%v lands as %v at %s, in a window that closed without it", f, at.Producer, show(at.time))
	}
}

// mayBeListedRetry reports whether a billed event that lands again is within the stated limit of a recovered cell. A journal
// must have saved a retry as a new event, and the first try must be part of a declared loss. The retry must also be
// on the bill's list: either moved out of a closed window, which makes it maybe_billed, or marked as guessed.
func (h *history) mayBeListedRetry(f *fact, at place) bool {
	was := h.earlier.landed[f]
	first := h.find(was.Producer)
	declaredLost := first != nil && first.loss != nil && first.seq < was.seq
	return len(f.savedAgain) > 0 && !h.has(f) && declaredLost && (at.billed() < h.billedFor(f.event.Tenant) || at.guessed)
}

// checkRepeats fails a supposed retry that is really the billed record, which the biller's record names.
// It runs after an entry's namings, because those can name the entry's own events.
func (h *history) checkRepeats(repeats []row) {
	for _, r := range repeats {
		billed := h.earlier.nameAt(h.earlier.landed[r.fact])
		if len(h.nameAt(r.place).Without(billed)) == 0 {
			fail("P7", "%v was billed, and the same record lands again as %v seq %d", r.fact, r.Producer, r.seq)
		}
		h.check.reached["retry of a billed event that was lost"]++
	}
}

// nameAt returns the run that saved a landed event, and the event's number in that run.
func (h *history) nameAt(at place) runs.Set {
	return h.find(at.Producer).runs.Names(runs.Between(at.seq-1, at.seq))
}

// followsBilled reports whether an event was saved after the last seq of its epoch that an operator has called billed.
// The journal branches at that seq, so the event lands under another epoch.
func (c *checker) followsBilled(f *fact) bool {
	through, told := c.billedThrough[event.Producer{Host: f.host.name, Epoch: f.saved.Epoch}]
	return told && f.saved.Seq > through
}

// calledBilled reports whether an operator has said that an event was billed, so that its journal leaves the event out.
func (c *checker) calledBilled(f *fact) bool {
	through, told := c.billedThrough[event.Producer{Host: f.host.name, Epoch: f.saved.Epoch}]
	return told && f.saved.Seq <= through
}
