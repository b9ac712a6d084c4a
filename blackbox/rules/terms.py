"""Rule 3, with "Deposed stays" and "The next life's claim": the terms in force at each take and renew."""

from __future__ import annotations

from blackbox.records import Record
from blackbox.rules.instances import Instances
from blackbox.rules.stays import MARGIN, SECOND, Event, Stay, took_over


def sized(terms: Record, level: int) -> Record:
    """The terms other than the lease. Below level 3, one that is 0 or empty differs from one that was never given."""
    if level >= 3:
        terms = terms | {"sizes": {name: size for name, size in terms.get("sizes", {}).items() if int(size)}}
    return {name: term for name, term in terms.items() if name != "lease_ms" and (term or level < 3)}


class Terms(Instances):
    def __init__(self, events: list[Event]) -> None:
        super().__init__(events)
        for s in self.stays:
            s.fresh = s.first.type == "claim" and not self._repeats(s)
        self.by_beginning = sorted(self.stays, key=self._begins)
        self.terms: dict[Event, Record] = {}
        for i, s in enumerate(self.by_beginning):
            in_force = {} if s.fresh else self._inherited(s, self.by_beginning[:i])
            for e in s.events:
                in_force = self.terms[e] = in_force | e.terms

    def _repeats(self, s: Stay) -> bool:
        """Whether its claim only restates its host's open stay."""
        old, claim = s.follows, s.first
        return old is not None and not any(
            e.host != claim.host and self.bears_on(old, e) and old.last.at - SECOND < e.at <= claim.at for e in self.events
        )

    def _begins(self, s: Stay) -> int:
        if not s.fresh:
            return s.first.at
        own = [other.first for other in self.stays if other.first.host == s.first.host and other.first.order < s.first.order]
        stopped = [self.began.get(e, e) for e in self.events if e.stops and e.order < s.first.order]
        return max([s.first.at - SECOND] + [e.at for e in own + stopped])

    def _inherited(self, s: Stay, earlier: list[Stay]) -> Record:
        take = s.first
        by = min(take.at + SECOND, s.stop.at) if s.stop else take.at + SECOND
        given = self._giver(earlier, take, by)
        claims = (other.first for other in self.stays if other.fresh and other.first.host != take.host)
        next_life = next((claim for claim in claims if self.bears_on(s, claim) and take.at < claim.at <= by), None)
        if next_life and s.final.at < next_life.at + SECOND:
            own = self._giver(earlier, take, next_life.at - 1)
            if own and own[1].leaves(take):
                given = own
        handed_on = self.terms[given[0]] if given else {}
        return {name: term for name, term in handed_on.items() if name != "lease_ms" or term > 0}

    def _last_by(self, stays: list[Stay], take: Event, by: int) -> tuple[Event, Stay] | None:
        """The last take or renew that bears on a take and is placed by a time, and its stay."""
        heard = [(e, s) for s in stays for e in s.events if e.at <= by and self.related(e, take)]
        return max(reversed(heard), key=lambda found: found[0].at) if heard else None

    def _giver(self, stays: list[Stay], take: Event, by: int) -> tuple[Event, Stay] | None:
        """The same, unless that stay is deposed."""
        if not (last := self._last_by(stays, take, by)):
            return None
        deposers = (s for s in reversed(self.stays) if s in stays and self._deposes(s, last[1], take))
        return next(filter(None, (self._last_by([s], take, by) for s in deposers)), last)

    def _deposes(self, new: Stay, old: Stay, take: Event) -> bool:
        if new.first.host == old.first.host or not self.related(new.first, old.first) or old.ends_in("hibernate"):
            return False
        if not self.claimed_on(new).leaves(take) or old.first.type == "claim" and self._ended_before(new, old.first):
            return False
        word = new.final
        if new.ends_in("reap") and old.leaves(take):
            if self._is_aborted(new, old):
                return False
            word = new.last
        waived = new.adopted and new.ends_in("hibernate") and not old.unbegun and not new.is_past(old.first)
        succeeds = took_over(new.first, old.first) and not self.is_early(old, new)
        follows = succeeds or self.is_early(new, old) or old.unbegun and new.first.type == "adopt"
        return follows and (waived or old.last.at < word.at + SECOND)

    def _ended_before(self, s: Stay, claim: Event) -> bool:
        """Whether the stay was over before a claim, or another host had adopted its sandbox for a stay that was."""
        heirs = [
            other
            for other in self.stays
            if other.first.type == "adopt" and other.first.host != s.first.host and other.first.order > s.last.order
        ]
        return any(
            self.related(x.first, s.first) and x.first.at <= claim.at - MARGIN and self.claimed_on(x).stopped_by(claim.at - 1)
            for x in [s, *heirs]
        )

    def _is_aborted(self, new: Stay, old: Stay) -> bool:
        """Whether the adopted copy was dropped, and a resize shows that the sandbox ran on where it was."""
        after = min(new.first.at + MARGIN, new.final.at)
        terms = {e: sized(self.terms[e], new.first.level) for e in old.events}
        resizes = (b for a, b in zip(old.events, old.events[1:]) if terms[a] != terms[b])
        return new.first.type == "adopt" and new.dropped_for(old) and any(renew.at > after for renew in resizes)

    def claimed_on(self, s: Stay) -> Stay:
        """The stay that a host went on with by claiming again, with no stop between, or else this one."""
        return next((self.claimed_on(x) for x in self.stays if x.follows is s and x.first.type == "claim"), s)

    def is_next_take(self, take: Event, after: Event, s: Stay) -> bool:
        """Whether a take is the first after an event, among those of other hosts that bear on a stay."""
        takes = (e for e in self.events if e.takes and e.order > after.order and e.host != s.first.host)
        return next((e for e in takes if self.bears_on(s, e)), None) is take

    def is_early(self, s: Stay, giver: Stay) -> bool:
        """Whether skew has placed a stay's adopt just before the take of the stay that it took the sandbox from."""
        adopt, take = s.first, giver.first
        if adopt.type != "adopt" or take.at >= adopt.at + SECOND or not self.is_next_take(take, adopt, s):
            return False
        if adopt.at <= take.at - MARGIN and self.claimed_on(s).stopped_by(take.at - 1):
            return False
        if take.type == "wake":
            return not s.ends_in("hibernate") or s.final.at >= take.at + SECOND
        took_back = s.follows is not None and self.is_next_take(take, s.follows.first, s)
        kept_it = giver.follows is None and (s.ends_in("hibernate") or s.last.at > take.at + SECOND)
        return take.type == "adopt" and (took_back or kept_it)
