package former

import (
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing/rules"
)

// findCovers gives a verdict its stays and covers.
func (j *judge) findCovers(v *rules.Verdict) {
	for _, s := range j.stays {
		stay := rules.Stay{Host: s.first.step.Host, Kind: s.first.kind, From: s.first.place}
		for p := s.first; p != s.last.next; p = p.next {
			stay.To, stay.End = j.coverEnd(p)
			if stay.To = max(stay.To, p.place); stay.To > p.place {
				cover := rules.Cover{From: p.place, To: stay.To, Size: p.terms.Size, Sets: p.terms.Sets, Stay: s.number, Cell: int32(p.Cell), Given: p.terms.Given}
				v.Covers = rules.AppendCover(v.Covers, cover)
			}
		}
		v.Stays = append(v.Stays, stay)
	}
}

// coverEnd is rules 4 and 5. It returns where the cover of a take or renew ends, and why.
func (j *judge) coverEnd(p *point) (event.Time, rules.Ending) {
	expiry := p.place + p.terms.Reach()
	switch next := p.next; {
	case next == nil:
	case next.place <= expiry || p.hider != nil:
		return next.place, rules.EndingAt(next.kind)
	case !p.terms.Leased():
		if cut := j.firstCut(p, next.place-1, func(cut *point) bool { return cut.place > p.place+second }); cut != nil {
			return cut.place, rules.Cut
		}
		return next.place, rules.EndingAt(next.kind)
	}
	adopt := j.firstCut(p, expiry, func(cut *point) bool {
		return cut.order > p.order && (cut.Host == p.Host || !cut.kind.IsStop() || cut.place >= p.place+second)
	})
	cut := j.firstCut(p, expiry, func(cut *point) bool {
		if cut.Host == p.Host {
			return cut.order > p.order
		}
		return cut.kind != event.Claim || cut.place > p.place
	})
	switch {
	case adopt != nil && adopt.kind == event.Adopt:
		return adopt.place, rules.Cut
	case p.overruled:
		return p.place, rules.Cut
	case cut != nil:
		return cut.place, rules.Cut
	}
	return expiry, rules.Lapsed
}

// firstCut returns the first cut that counts for a point, from within a second before it up to a limit, or nil.
func (j *judge) firstCut(p *point, limit event.Time, counts func(cut *point) bool) *point {
	for _, cut := range j.marksIn(p.place-second, limit) {
		clearsUp := cut.began != nil && cut.Host != p.Host && tookOver(p.stay.first, cut.began)
		if cut.reaches(p) && !clearsUp && counts(cut) {
			return cut
		}
	}
	return nil
}

// tookOver reports whether next is a take after old. Within a second, a claim is never the later.
func tookOver(next, old *point) bool {
	switch {
	case !next.kind.IsTake():
		return false
	case next.kind == event.Claim:
		return next.place > old.place+second
	case old.kind == event.Claim:
		return next.place > old.place-second
	}
	return next.place > old.place
}

// chargeOnce is rule 6: in each cell and in each instance, an instant goes to the stay whose first event is the last.
func (j *judge) chargeOnce(v *rules.Verdict) {
	var edges []event.Time
	for _, c := range v.Covers {
		edges = append(edges, c.From, c.To)
	}
	slices.Sort(edges)
	edges = slices.Compact(edges)
	var active []rules.Cover
	coming := slices.SortedFunc(slices.Values(v.Covers), rules.CompareCovers)
	for i := 1; i < len(edges); i++ {
		active = slices.DeleteFunc(active, func(c rules.Cover) bool { return c.To < edges[i] })
		for len(coming) > 0 && coming[0].From < edges[i] {
			active, coming = append(active, coming[0]), coming[1:]
		}
		for _, c := range active {
			displaces := func(other rules.Cover) bool {
				first, theirs := j.stays[c.Stay].first, j.stays[other.Stay].first
				return theirs.order > first.order && theirs.reaches(first)
			}
			if !slices.ContainsFunc(active, displaces) {
				c.From, c.To = edges[i-1], edges[i]
				v.Charged = rules.AppendCover(v.Charged, c)
			}
		}
	}
	slices.SortFunc(v.Charged, rules.CompareCovers)
}
