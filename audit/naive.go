package main

// The billing rules, written from docs/reference/billing-rules.md alone. They look at one name's whole history, and carry nothing over.

import (
	"cmp"
	"maps"
	"math/big"
	"slices"
	"strconv"
)

const (
	slack = second        // within which two hosts' events may be in either order
	hour  = 3600 * second // the lease that is assumed
	// longestLeaseMS outlasts any run, and cannot overflow.
	longestLeaseMS = 1 << 50
)

func (e *usage) isTake() bool { return e.Type == "claim" || e.Type == "wake" || e.Type == "adopt" }
func (e *usage) isStop() bool { return e.Type == "hibernate" || e.Type == "reap" }

// sited is an event with its cell, its place, and the level at which it landed.
type sited struct {
	*usage
	cell  string
	at    micros
	level int
}

func site(cell string, e *usage) sited { return sited{usage: e, cell: cell, at: e.place()} }

// place is the time at which an event is billed.
func (e *usage) place() micros {
	if e.Reported != 0 && !e.ClockFault {
		return min(e.Time, e.Reported)
	}
	return e.Time
}

// countTerms gives how many of an event's values are terms. The others are meters.
func (e *usage) countTerms() int { return len(terms{}.after(e)) }

func (e *usage) hasMeter() bool { return len(e.Values) > e.countTerms() }

// machine is a host of one cell.
type machine struct{ cell, host string }

func (e sited) machine() machine { return machine{e.cell, e.Host} }

func journalOrder(a, b sited) int {
	return cmp.Or(cmp.Compare(a.Epoch, b.Epoch), cmp.Compare(a.Seq, b.Seq))
}

// placeOrder is rule 1.
func placeOrder(a, b sited) int {
	return cmp.Or(cmp.Compare(a.at, b.at), cmp.Compare(a.Host, b.Host), cmp.Compare(a.cell, b.cell), journalOrder(a, b))
}

type stay struct {
	unbegun  bool    // it began with a renew, on a host with no earlier stop
	events   []sited // a take or a renew, and then renews
	stop     *sited
	follows  *stay // the one that its host had open
	instance *instance
	fresh    bool // begun by a claim that is no repeat
}

// history is one name's events.
type history struct {
	events    []sited // in the order of rule 1
	stays     []*stay
	began     map[*usage]sited // for each stop, the event that began its host's last stay
	terms     map[*usage]terms
	instances map[*usage]*instance
	imports   map[*usage]bool // the takes whose instance had its stay before in another cell
	collected []sited         // the reaps by hosts that had already reaped
}

// bearsOn reports whether e is a take or a stop that counts for a stay.
func (h *history) bearsOn(s *stay, e sited) bool {
	return e.Type != "renew" && h.related(e, s.events[0])
}

// terms has lease_ms, vcpu_milli and memory_mib, as far as they are known.
type terms map[string]int64

var termNames = []string{"lease_ms", "vcpu_milli", "memory_mib"}

func (t terms) after(e *usage) terms {
	next := terms{}
	for _, name := range termNames {
		if amount, err := strconv.ParseInt(string(e.Values[name]), 10, 64); err == nil {
			next[name] = amount
		} else if amount, known := t[name]; known {
			next[name] = amount
		}
	}
	return next
}

// findStays is rule 2, for one host.
func (h *history) findStays(host machine) {
	var open *stay
	var first, stop *sited
	var strays []sited
	for _, e := range h.events {
		switch {
		case e.machine() != host:
		case e.isStop():
			if open != nil {
				open.stop = &e
			}
			if first != nil {
				h.began[e.usage] = *first
			}
			if e.Type == "reap" && open == nil && stop != nil && stop.Type == "reap" {
				h.collected = append(h.collected, e)
			}
			open, stop, strays = nil, &e, nil
		case e.isTake():
			open, first, strays = &stay{events: []sited{e}, follows: open}, &e, nil
			h.stays = append(h.stays, open)
		case open != nil:
			open.events = append(open.events, e)
		case e.level >= secondLevel && e.hasMeter() && e.countTerms() == 0: // it only carries meters
		case stop == nil || e.at > stop.at+slack:
			strays = append(slices.DeleteFunc(strays, func(stray sited) bool { return e.at > stray.at+hour }), e)
			if stop == nil || e.at > strays[0].at+slack {
				open = &stay{events: slices.Clone(strays), unbegun: stop == nil}
				first = &open.events[0]
				h.stays = append(h.stays, open)
			}
		}
	}
}

// repeats reports whether a claim only restates its host's open stay.
func (h *history) repeats(open *stay, claim sited) bool {
	return open != nil && !slices.ContainsFunc(h.events, func(e sited) bool {
		return e.machine() != claim.machine() && h.bearsOn(open, e) && open.last().at-slack < e.at && e.at <= claim.at
	})
}

// byBeginning orders the stays for rules 3 and 6.
func (h *history) byBeginning() []*stay {
	return slices.SortedStableFunc(slices.Values(h.stays), func(a, b *stay) int { return cmp.Compare(h.begins(a), h.begins(b)) })
}

// findTerms is rule 3.
func (h *history) findTerms() {
	stays := h.byBeginning()
	for i, s := range stays {
		inForce := h.inherited(s, stays[:i])
		for _, e := range s.events {
			inForce = inForce.after(e.usage)
			h.terms[e.usage] = inForce
		}
	}
}

// begins gives the time at which a stay counts as beginning.
func (h *history) begins(s *stay) micros {
	first := s.events[0]
	if !s.fresh {
		return first.at
	}
	at := first.at - slack
	for _, other := range h.stays {
		if e := other.events[0]; e.machine() == first.machine() && placeOrder(e, first) < 0 {
			at = max(at, e.at)
		}
	}
	for _, e := range h.events {
		if e.isStop() && placeOrder(e, first) < 0 {
			at = max(at, cmp.Or(h.began[e.usage], e).at)
		}
	}
	return at
}

// lastBy gives the last take or renew of some stays that bears on first and is placed by a time, and its stay.
func (h *history) lastBy(stays []*stay, first sited, by micros) (last *sited, of *stay) {
	for _, s := range stays {
		for i, e := range s.events {
			if h.related(e, first) && e.at <= by && (last == nil || e.at >= last.at) {
				last, of = &s.events[i], s
			}
		}
	}
	return last, of
}

// giver is lastBy, unless the stay that it gives is deposed.
func (h *history) giver(stays []*stay, first sited, by micros) (*sited, *stay) {
	last, old := h.lastBy(stays, first, by)
	for _, s := range slices.Backward(h.stays) {
		if own, _ := h.lastBy([]*stay{s}, first, by); own != nil && slices.Contains(stays, s) && h.deposes(s, old, first) {
			return own, s
		}
	}
	return last, old
}

// inherited gives the terms that a stay starts with, from the events of earlier stays.
func (h *history) inherited(s *stay, earlier []*stay) terms {
	first, final, by := s.events[0], s.last(), s.events[0].at+slack
	if s.stop != nil {
		final, by = *s.stop, min(by, s.stop.at)
	}
	last, _ := h.giver(earlier, first, by)
	next := slices.IndexFunc(h.stays, func(other *stay) bool {
		claim := other.events[0]
		return other.fresh && claim.machine() != first.machine() && h.bearsOn(s, claim) && first.at < claim.at && claim.at <= by
	})
	if next >= 0 && final.at < h.stays[next].events[0].at+slack {
		if own, of := h.giver(earlier, first, h.stays[next].events[0].at-1); own != nil && of.leaves(first) {
			last = own
		}
	}
	if last == nil || s.fresh {
		return nil
	}
	handedOn := maps.Clone(h.terms[last.usage])
	if handedOn["lease_ms"] <= 0 {
		delete(handedOn, "lease_ms")
	}
	return handedOn
}

// tookOver reports whether next is a take after old. Within a second of each other, a claim is never the later.
func tookOver(next, old sited) bool {
	switch {
	case next.Type == "claim":
		return next.at > old.at+slack
	case old.Type == "claim":
		return next.isTake() && next.at > old.at-slack
	}
	return next.isTake() && next.at > old.at
}

// cuts lists what can cut a stay's time.
func (h *history) cuts(s *stay) (cuts []sited) {
	for _, e := range h.events {
		began, known := h.began[e.usage]
		if clearsUp := known && e.machine() != s.events[0].machine() && tookOver(s.events[0], began); h.bearsOn(s, e) && !clearsUp {
			cuts = append(cuts, e)
		}
	}
	return cuts
}

// leaseEnd gives where e's lease ends, and whether it has one.
func (h *history) leaseEnd(e sited) (end micros, leased bool) {
	if lease, leased := h.terms[e.usage]["lease_ms"]; leased {
		return e.at + micros(min(max(lease, 0), longestLeaseMS))*1000, true
	}
	return e.at + hour, false
}

// coverEnd is rules 4 and 5: where the time that e covers ends. next is its stay's next renew or stop.
func (h *history) coverEnd(s *stay, e sited, next *sited, cuts []sited) micros {
	end, leased := h.leaseEnd(e)
	if next != nil && next.at <= end {
		return next.at
	}
	if next != nil && !leased {
		end = next.at
		for _, cut := range cuts {
			if cut.at > e.at+slack {
				end = min(end, cut.at)
			}
		}
		return end
	}
	if adopted, ok := h.nextAdopt(e, cuts); ok && adopted <= end {
		return adopted
	}
	if slices.ContainsFunc(h.events, func(stop sited) bool {
		return stop.machine() == e.machine() && stop.Epoch == e.Epoch && stop.isStop() && stop.Seq > e.Seq && stop.at < e.at && !h.spent(stop, e)
	}) {
		return e.at
	}
	for _, reap := range h.collected {
		if reap.machine() != e.machine() && h.related(reap, e) && reap.at > e.at-slack {
			end = min(end, reap.at)
		}
	}
	for _, cut := range cuts {
		own := cut.machine() == e.machine()
		if own && placeOrder(cut, e) > 0 || !own && !h.aborts(s, cut) && (cut.at > e.at || cut.Type != "claim" && cut.at > e.at-slack) {
			end = min(end, cut.at)
		}
	}
	return end
}

// spent reports whether a stop ended a stay, and its journal has ended another between that and e.
func (h *history) spent(stop, e sited) bool {
	ended, endedSince := false, false
	for _, s := range h.stays {
		if s.stop == nil || s.stop.machine() != stop.machine() || s.stop.Epoch != stop.Epoch {
			continue
		}
		ended = ended || s.stop.usage == stop.usage
		endedSince = endedSince || placeOrder(stop, *s.stop) < 0 && placeOrder(*s.stop, e) < 0
	}
	return ended && endedSince
}

// nextAdopt gives the place of the first cut after e, if that is an adopt of its sandbox.
func (h *history) nextAdopt(e sited, cuts []sited) (at micros, ok bool) {
	for _, cut := range cuts {
		passedOver := cut.isStop() && cut.machine() != e.machine() && cut.at < e.at+slack
		if placeOrder(cut, e) > 0 && !passedOver {
			return cut.at, h.handsOn(cut, e)
		}
	}
	return 0, false
}

// piece is time that is charged at one size.
type piece struct {
	from, to micros
	terms    terms
	of       sited
}

// pieces is rule 6.
func (h *history) pieces() (pieces []piece) {
	var covers []piece
	var edges []micros
	for _, s := range h.byBeginning() {
		cuts := h.cuts(s)
		limit, sleep := h.limit(s, cuts)
		for i, e := range s.events {
			var end micros
			if i+1 < len(s.events) {
				end = h.coverEnd(s, e, &s.events[i+1], cuts)
			} else {
				end = min(h.coverEnd(s, e, s.stop, cuts), limit)
			}
			if i == len(s.events)-2 && sleep != nil && e.at < sleep.at+slack {
				end = min(end, sleep.at)
			}
			if end > e.at {
				covers, edges = append(covers, piece{e.at, end, h.terms[e.usage], e}), append(edges, e.at, end)
			}
		}
	}
	slices.Sort(edges)
	edges = slices.Compact(edges)
	for i := 1; i < len(edges); i++ {
		running := slices.DeleteFunc(slices.Clone(covers), func(c piece) bool { return c.from > edges[i-1] || c.to < edges[i] })
		for k, cover := range running {
			if !slices.ContainsFunc(running[k+1:], func(later piece) bool { return h.related(later.of, cover.of) }) {
				pieces = append(pieces, piece{edges[i-1], edges[i], cover.terms, cover.of})
			}
		}
	}
	return pieces
}

// withoutDisproved is rule 9. It leaves out each assumed stop that another journal of its host has run on through.
func withoutDisproved(events []sited) (kept []sited) {
	last := map[machine]sited{}
	for i, e := range events {
		_, assumed := e.Labels["plimsoll.assumed"]
		if before, known := last[e.machine()]; assumed && known && e.isStop() && !before.isStop() {
			lease := micros(min(max(terms{}.after(before.usage)["lease_ms"], 0), longestLeaseMS)) * 1000
			if n := slices.IndexFunc(events[i+1:], func(later sited) bool { return later.machine() == e.machine() }); n >= 0 {
				if after := events[i+1+n]; !after.isTake() && after.Epoch != e.Epoch && e.at < after.at && after.at <= before.at+lease {
					continue
				}
			}
		}
		kept, last[e.machine()] = append(kept, e), e
	}
	return kept
}

// charged gives the time that the rules charge for one name's events, in every cell.
func charged(events []sited) []piece {
	h := &history{
		events: withoutDisproved(slices.SortedFunc(slices.Values(events), placeOrder)),
		began:  map[*usage]sited{}, terms: map[*usage]terms{}, instances: map[*usage]*instance{}, imports: map[*usage]bool{},
	}
	hosts := map[machine]bool{}
	for _, e := range h.events {
		hosts[e.machine()] = true
	}
	for host := range hosts {
		h.findStays(host)
	}
	slices.SortFunc(h.stays, func(a, b *stay) int { return placeOrder(a.events[0], b.events[0]) })
	h.findInstances()
	for _, s := range h.stays {
		s.fresh = s.events[0].Type == "claim" && !h.repeats(s.follows, s.events[0])
	}
	h.findTerms()
	return h.pieces()
}

// usageByWindow gives what one name's events come to in each window up to end.
func usageByWindow(events []sited, end, length micros) map[micros]*amounts {
	windows := map[micros]*amounts{}
	for _, p := range charged(events) {
		for from := p.from; from < min(p.to, end); from += length - from%length {
			start := from - from%length
			a, ran := amounts{}, int64(min(p.to, start+length)-from)
			a.Running = a.Running.plus(big.NewInt(1), ran)
			a.VCPU = a.VCPU.plus(big.NewInt(p.terms["vcpu_milli"]), ran)
			a.Memory = a.Memory.plus(big.NewInt(p.terms["memory_mib"]), ran)
			if events[0].hasSets() {
				a.Sizes = map[string]integer{diskSize: a.Memory}
			}
			entry(windows, start).add(a.onLine(events[0].classOf(p.terms["vcpu_milli"])), 1)
		}
	}
	for _, e := range events {
		for name, amount := range e.Values {
			if !slices.Contains(termNames, name) {
				class := e.classOf(e.Values["vcpu_milli"].int().Int64())
				entry(windows, e.at-e.at%length).add(amounts{Values: map[string]integer{name: amount}}.onLine(class), 1)
			}
		}
	}
	return windows
}
