package main

// Rule 8 of docs/reference/billing-rules.md: how far the last event of a stay covers, once the sandbox has moved on.

import (
	"math"
	"slices"
)

const unlimited = micros(math.MaxInt64)

func (s *stay) endsIn(kind string) bool { return s.stop != nil && s.stop.Type == kind }

// pastAt reports whether a stay began 250 ms or more before an event, and stopped before it.
func (s *stay) pastAt(e sited) bool { return s.events[0].at <= e.at-second/4 && s.stoppedBy(e.at-1) }

// leaves reports whether a stay leaves a sandbox for a take.
func (s *stay) leaves(take sited) bool {
	return !s.stoppedBy(take.at-slack) || take.Type == "wake" && s.endsIn("hibernate")
}

// isNextTake reports whether take is the first after an event, among other hosts' that bear on a stay.
func (h *history) isNextTake(take, after sited, s *stay) bool {
	i := slices.IndexFunc(h.events, func(e sited) bool {
		return e.isTake() && placeOrder(e, after) > 0 && e.machine() != s.events[0].machine() && h.bearsOn(s, e)
	})
	return i >= 0 && h.events[i].usage == take.usage
}

// claimedOn gives the stay that a host went on with by claiming again, with no stop between, or else s.
func (h *history) claimedOn(s *stay) *stay {
	if i := slices.IndexFunc(h.stays, func(next *stay) bool { return next.follows == s && next.events[0].Type == "claim" }); i >= 0 {
		return h.claimedOn(h.stays[i])
	}
	return s
}

// repeatedOn is claimedOn, as far as the claims are repeats.
func (h *history) repeatedOn(s *stay) *stay {
	if i := slices.IndexFunc(h.stays, func(next *stay) bool { return next.follows == s && next.isRepeat() }); i >= 0 {
		return h.repeatedOn(h.stays[i])
	}
	return s
}

func (s *stay) isRepeat() bool { return s.events[0].Type == "claim" && !s.fresh }

// adopted reports whether a stay began with an adopt, or repeats one that did.
func (s *stay) adopted() bool {
	return s.events[0].Type == "adopt" || s.isRepeat() && s.follows.adopted()
}

// early reports whether skew has placed the adopt of one stay just before the take of the stay that it took the sandbox from.
func (h *history) early(s, giver *stay) bool {
	adopt, take := s.events[0], giver.events[0]
	past := adopt.at <= take.at-second/4 && h.claimedOn(s).stoppedBy(take.at-1)
	if adopt.Type != "adopt" || take.at >= adopt.at+slack || past || !h.isNextTake(take, adopt, s) {
		return false
	}
	if take.Type == "wake" {
		return !s.endsIn("hibernate") || s.stop.at >= take.at+slack
	}
	tookBack := s.follows != nil && h.isNextTake(take, s.follows.events[0], s)
	keptIt := giver.follows == nil && (s.endsIn("hibernate") || s.last().at > take.at+slack)
	return take.Type == "adopt" && (tookBack || keptIt)
}

// droppedFor reports whether the copy that a stay adopted was reaped, while an old stay went on renewing.
func (s *stay) droppedFor(old *stay) bool {
	renew := old.last()
	return renew.Type == "renew" && renew.at > s.events[0].at && s.endsIn("reap") && s.stop.at < renew.at+second/4
}

// outlasts reports whether a stay is heard a second or more after an old one, or hibernates.
func (s *stay) outlasts(old *stay) bool {
	return s.last().at >= old.last().at+slack || s.endsIn("hibernate")
}

// aborts reports whether a stay takes the sandbox back from another host's adopt.
func (h *history) aborts(s *stay, adopt sited) bool {
	back := s.events[0]
	return back.Type == "adopt" && adopt.Type == "adopt" && placeOrder(adopt, back) < 0 && s.follows != nil && h.isNextTake(adopt, s.follows.events[0], s)
}

// deposes reports whether a take has its terms from a stay, though an old one is heard later.
func (h *history) deposes(s, old *stay, take sited) bool {
	next, first := s.events[0], old.events[0]
	if next.machine() == first.machine() || !h.related(next, first) || old.endsIn("hibernate") || !h.claimedOn(s).leaves(take) {
		return false
	}
	if first.Type == "claim" && next.at <= first.at-second/4 && h.claimedOn(s).stoppedBy(first.at-1) {
		return false
	}
	word := s.final()
	if s.endsIn("reap") && old.leaves(take) {
		word = s.last()
	}
	inTime := old.last().at < word.at+slack || s.adopted() && s.endsIn("hibernate") && !old.unbegun && !s.pastAt(first)
	return (tookOver(next, first) && !h.early(old, s) || h.early(s, old) || old.unbegun && next.Type == "adopt") && inTime
}

// handsOn reports whether a cut is an adopt that can be of e's sandbox.
func (h *history) handsOn(cut, e sited) bool {
	return cut.Type == "adopt" && (!h.imports[cut.usage] || h.instances[cut.usage] == h.instances[e.usage])
}

// limit gives the time that a stay's last event cannot cover beyond, and any hibernate that limits the event before.
func (h *history) limit(s *stay, cuts []sited) (last micros, sleep *sited) {
	first := s.events[0]
	for i, taker := range h.stays {
		adopt := taker.events[0]
		longBefore := adopt.at <= s.last().at-slack
		if adopt.Type != "adopt" || adopt.machine() == first.machine() || !h.bearsOn(s, adopt) || longBefore && !h.repeatedOn(taker).outlasts(s) {
			continue
		}
		var sleep *sited
		if kept := h.repeatedOn(taker); longBefore && kept.endsIn("hibernate") {
			sleep = kept.stop
		}
		if h.early(taker, s) && !s.endsIn("hibernate") {
			return s.last().at, sleep
		}
		if taker.droppedFor(s) || taker.pastAt(first) || !tookOver(adopt, first) || h.early(s, taker) {
			continue
		}
		if longBefore && !s.endsIn("hibernate") {
			return s.last().at, sleep
		}
		if !s.endsIn("reap") || s.stop.at < adopt.at {
			continue
		}
		before := slices.DeleteFunc(slices.Clone(h.stays[:i]), func(other *stay) bool { return !h.bearsOn(other, adopt) })
		doubtful := placeOrder(adopt, first) < 0 && len(before) > 0 && before[len(before)-1].leaves(adopt)
		cuts = slices.DeleteFunc(slices.Clone(cuts), func(cut sited) bool {
			return placeOrder(cut, adopt) <= 0 || doubtful && cut.at <= first.at+slack
		})
		limit := unlimited
		if taker.stop == nil && !doubtful {
			limit, _ = h.leaseEnd(taker.last())
		}
		for k, cut := range cuts {
			if ranOn := cut.Type == "reap" && k+1 < len(cuts) && h.handsOn(cuts[k+1], first); cut.isStop() && !ranOn {
				return min(limit, cut.at), nil
			}
		}
		return limit, nil
	}
	return unlimited, nil
}
