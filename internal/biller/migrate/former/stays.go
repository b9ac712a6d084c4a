package former

import (
	"cmp"
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing/rules"
)

// host is how far findStays has got with one host's points.
type host struct {
	open        *stay
	began, stop *point   // the last of each
	strays      []*point // renews since its stop, which count once a later one confirms them
	hiders      []*point // whose hidden renews may not all have passed
	// By epoch, the seq of the last stop that ended a stay, and the highest of those that ended none.
	ending, needless map[event.Epoch]event.Seq
}

// findStays is rule 2.
func (j *judge) findStays() {
	hosts := map[rules.Host]*host{}
	stopped := event.Unset // the latest beginning of a stay that has been stopped
	for _, p := range j.points {
		if hosts[p.Host] == nil {
			hosts[p.Host] = &host{ending: map[event.Epoch]event.Seq{}, needless: map[event.Epoch]event.Seq{}}
		}
		h := hosts[p.Host]
		h.findHider(p)
		p.overruled = max(h.ending[p.step.Epoch], h.needless[p.step.Epoch]) > p.step.Seq
		switch {
		case p.kind.IsStop():
			h.end(p)
			stopped = max(stopped, cmp.Or(p.began, p).place)
		case p.kind == event.Claim:
			turn := max(p.place-second, stopped)
			if h.began != nil {
				turn = max(turn, h.began.place)
			}
			j.begin(h, p)
			h.open.fresh, h.open.turn = true, turn
		case p.kind != event.Renew, h.open == nil && h.stop == nil:
			j.begin(h, p)
		case h.open != nil:
			h.open.extend(p)
		default:
			j.stray(h, p)
		}
	}
}

// findHider works out whose hidden renews may follow a point. A renew among those of another step, with
// the same terms and in the same stay, is only one more of them.
func (h *host) findHider(p *point) {
	h.hiders = slices.DeleteFunc(h.hiders, func(other *point) bool {
		among := other.step != p.step && p.kind == event.Renew && p.step.Equal(&other.step.Terms) && other.stay != nil && other.stay == h.open
		if among {
			p.hider = other
		}
		return !among
	})
	if p.first && p.step.Renews > rules.ShownRenews {
		p.hider, h.hiders = p, append(h.hiders, p)
	}
}

func (j *judge) begin(h *host, p *point) {
	p.stay = &stay{first: p, last: p, number: int32(len(j.stays)), follows: h.open, turn: p.place}
	j.stays = append(j.stays, p.stay)
	h.open, h.began, h.strays = p.stay, p, nil
}

func (s *stay) extend(renew *point) {
	s.last.next = renew
	s.last, renew.stay = renew, s
}

func (h *host) end(stop *point) {
	if epoch := stop.step.Epoch; h.open != nil {
		h.open.last.next, h.ending[epoch] = stop, stop.step.Seq
	} else {
		h.needless[epoch] = max(h.needless[epoch], stop.step.Seq)
	}
	stop.began = h.began
	h.open, h.stop, h.strays = nil, stop, nil
}

// stray takes a renew that follows its host's stop.
func (j *judge) stray(h *host, p *point) {
	if p.place <= h.stop.place+second {
		return
	}
	strays := append(slices.DeleteFunc(h.strays, func(old *point) bool { return p.place > old.place+hour }), p)
	h.strays = strays
	tooSoon := strays[0].place + second
	confirmedUnseen := p.hider != nil && p.step.Before > tooSoon && p.step.Gap() <= hour-second
	if p.place > tooSoon || confirmedUnseen {
		j.begin(h, strays[0])
		for _, later := range strays[1:] {
			h.open.extend(later)
		}
	}
}

// unconfirmed returns Verdict.Unconfirmed.
func (j *judge) unconfirmed() (spans [][2]event.Time) {
	for i, p := range j.points {
		if p.kind != event.Renew || p.stay != nil {
			continue
		}
		var late *point
		for _, q := range j.points[i+1:] {
			if q.place > p.place+2*hour {
				break
			}
			if q.Host != p.Host || (q.kind == event.Renew) == (late == nil) {
				continue
			}
			if late == nil {
				late = q
			} else if q.step.Epoch != late.step.Epoch || q.step.Seq < late.step.Seq {
				spans = append(spans, [2]event.Time{p.place, late.place})
				break
			}
		}
	}
	return spans
}

// repeats reports whether a stay's claim only restates the stay that its host had open.
func (j *judge) repeats(s *stay) bool {
	heard, claim := s.follows.last, s.first
	if heard.step.Flags&rules.Summary != 0 && claim.place > heard.place+heard.step.Reach() {
		return false
	}
	return !slices.ContainsFunc(j.marksIn(heard.place-second, claim.place), func(mark *point) bool {
		return mark.Host != claim.Host && mark.reaches(heard)
	})
}

// findTerms is rule 3.
func (j *judge) findTerms() {
	for _, s := range j.stays {
		if s.fresh && s.follows != nil && j.repeats(s) {
			s.fresh, s.turn = false, s.first.place
		}
	}
	inTurn := slices.SortedFunc(slices.Values(j.stays), func(a, b *stay) int {
		return cmp.Or(cmp.Compare(a.turn, b.turn), cmp.Compare(a.first.order, b.first.order))
	})
	for i, s := range inTurn {
		var terms rules.Terms
		if !s.fresh && !s.first.step.Complete(0) {
			terms = s.inherit(inTurn[:i])
		}
		for p := s.first; p != s.last.next; p = p.next {
			terms.Update(&p.step.Terms)
			p.terms = terms
		}
	}
}

// inherit returns the terms that some earlier stays last gave by a second after the stay begins, or by its stop if that is sooner.
func (s *stay) inherit(earlier []*stay) (terms rules.Terms) {
	limit, latest := s.first.place+second, event.Unset
	if stop := s.last.next; stop != nil {
		limit = min(limit, stop.place)
	}
	for _, other := range earlier {
		p := other.last
		if p.place > limit {
			for p = other.first; p != other.last && p.next.place <= limit; p = p.next {
			}
		}
		heard := p.place
		if p.hider != nil {
			heard = max(heard, limit-p.hider.step.Gap())
		}
		if p.place <= limit && s.first.reaches(p) && heard >= latest {
			terms, latest = p.terms, heard
		}
	}
	if terms.Lease == 0 {
		terms.Given &^= rules.LeaseBit
	}
	return terms
}
