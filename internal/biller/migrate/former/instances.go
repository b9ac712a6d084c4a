package former

import (
	"slices"

	"github.com/larchpoint/plimsoll/event"
)

// instance is one sandbox, among those that have had the name in several cells.
type instance struct {
	claimed event.Time // the place of its last claim, or else of its first event
	latest  *stay      // that began last
	holder  *stay      // that has its last take or renew
}

// residents has the first point of each cell's last stay, in order.
type residents []*point

// reaches reports whether an event bears on another: they are of one cell, or of one instance.
func (p *point) reaches(other *point) bool {
	return p.Cell == other.Cell || p.instance == other.instance
}

// findInstances is rule 7.
func (j *judge) findInstances() {
	var all residents
	var crossed *point // the last take that did not go on with its own cell's instance
	for _, p := range j.points {
		var own *instance
		inCell := func(resident *point) bool { return resident.Cell == p.Cell }
		if at := slices.IndexFunc(all, inCell); at >= 0 {
			own = all[at].instance
		}
		switch {
		case p.began != nil:
			p.instance = p.began.instance
		case p.stay != nil && p.stay.first != p:
			p.instance = p.stay.first.instance
		case p.stay == nil, p.kind == event.Renew:
			p.instance = own
		case p.kind != event.Claim:
			isThere := own != nil && all.canBeTaken(own, p)
			if p.instance = own; !isThere {
				p.instance = all.source(p)
			}
			if !isThere || own.latest.first.Cell != p.Cell {
				crossed = p
			}
		case crossed != nil && p.place < crossed.place+second:
			p.instance = crossed.instance
		case own != nil && own.runsAtHome(p):
			p.instance = own
		}
		if p.stay != nil && p.stay.first == p {
			p.enter()
			all = append(slices.DeleteFunc(all, inCell), p)
		}
	}
}

// enter adds the stay that begins at a point to that point's instance, or to a new one if it has none.
func (p *point) enter() {
	if p.instance == nil {
		p.instance = &instance{claimed: p.place, holder: p.stay}
	}
	in := p.instance
	in.latest = p.stay
	if p.kind == event.Claim {
		in.claimed = p.place
	}
	if p.stay.last.order > in.holder.last.order {
		in.holder = p.stay
	}
}

// runsAtHome reports whether an instance's latest stay is in a claim's cell, and has not stopped by then.
func (in *instance) runsAtHome(claim *point) bool {
	final := in.latest.final()
	return final.Cell == claim.Cell && (!final.kind.IsStop() || final.place > claim.place)
}

// sleepsFor reports whether a take is a wake, and the instance has hibernated by then.
func (in *instance) sleepsFor(take *point) bool {
	final := in.holder.final()
	return take.kind == event.Wake && final.kind == event.Hibernate && final.place <= take.place
}

// canBeTaken reports whether an instance is there for an adopt or wake.
func (all residents) canBeTaken(in *instance, take *point) bool {
	final := in.holder.final()
	if final.place >= take.place || in.sleepsFor(take) {
		return true
	}
	if final.kind.IsStop() && final.place < take.place-second {
		return false
	}
	return !slices.ContainsFunc(all, func(r *point) bool { return r.instance.claimed > max(in.claimed, final.place-second) })
}

// source returns the instance that an adopt or wake goes on with, if its own cell's is not there.
func (all residents) source(take *point) (best *instance) {
	const stopped, running, asleep = 0, 1, 2
	bestRank := stopped
	for _, r := range all {
		rank := stopped
		if r.instance.sleepsFor(take) {
			rank = asleep
		} else if all.canBeTaken(r.instance, take) {
			rank = running
		}
		if rank >= bestRank {
			best, bestRank = r.instance, rank
		}
	}
	return best
}
