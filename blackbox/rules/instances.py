"""Rule 7: which stays, in several cells, are of one sandbox."""

from __future__ import annotations

from blackbox.rules.stays import SECOND, Event, Stay, Stays, took_over


class Instance:
    """One of the sandboxes that have had a name."""

    def __init__(self) -> None:
        self.stays: list[Stay] = []  # so far

    def last_word(self) -> Event:
        """The final event of the stay that has the last take or renew. An adopt is later than a renew that raced it."""
        holder = self.stays[0]
        for s in self.stays[1:]:
            adopts = s.first.type == "adopt" and took_over(s.first, holder.first)
            raced = adopts and (holder.last.at < s.first.at + SECOND or s.outlasts(holder))
            if s.last.order > holder.last.order or raced and not holder.ends_in("hibernate") and not s.dropped_for(holder):
                holder = s
        return holder.final

    def claimed(self) -> int:
        return next((s for s in reversed(self.stays) if s.first.type == "claim"), self.stays[0]).first.at

    def is_in(self, cell: int) -> bool:
        return self.stays[-1].first.cell == cell

    def is_asleep(self, take: Event) -> bool:
        word = self.last_word()
        return take.type == "wake" and word.type == "hibernate" and word.at <= take.at


Residents = dict[int, Instance]  # by cell. The cell whose last stay began last comes first.


def is_there(instance: Instance, take: Event, residents: Residents) -> bool:
    word = instance.last_word()
    replaced = any(other.claimed() > max(instance.claimed(), word.at - SECOND) for other in residents.values())
    stopped = word.stops and word.at < take.at - SECOND
    return instance.is_asleep(take) or word.at >= take.at or not replaced and not stopped


def source_of(take: Event, residents: Residents) -> tuple[Instance | None, bool]:
    """The instance that an adopt or wake goes on with, and whether the take crosses."""
    own = residents.get(take.cell)
    if own and is_there(own, take, residents):
        return own, not own.is_in(take.cell)
    likeliest = min(residents.values(), key=lambda r: (not r.is_asleep(take), not is_there(r, take, residents)), default=None)
    return likeliest, True


class Instances(Stays):
    def __init__(self, events: list[Event]) -> None:
        super().__init__(events)
        self.instances: dict[Event, Instance | None] = {}
        self.imports: set[Event] = set()  # the takes whose instance had its stay before in another cell
        residents: Residents = {}
        crossed: Event | None = None
        begun = {s.first: s for s in self.stays}
        for e in self.events:
            instance = residents.get(e.cell)
            if e.stops:
                self.instances[e] = self.instances[self.began[e]] if e in self.began else instance
            elif e.type in ("adopt", "wake"):
                instance, crosses = source_of(e, self._living(residents, e))
                crossed = e if crosses else crossed
                if instance and not instance.is_in(e.cell):
                    self.imports.add(e)
            elif e.type == "claim" and crossed and e.at < crossed.at + SECOND:
                instance = self.instances[crossed]
            elif e.type == "claim" and instance and (not instance.is_in(e.cell) or instance.stays[-1].stopped_by(e.at)):
                instance = None
            if stay := begun.get(e):
                instance = instance or Instance()
                instance.stays.append(stay)
                self.instances.update(dict.fromkeys(stay.events, instance))
                residents = {e.cell: instance} | {cell: r for cell, r in residents.items() if cell != e.cell}

    def _living(self, residents: Residents, take: Event) -> Residents:
        """Leaves out the sleepers that have been reaped before a wake, if another sleeps."""

        def is_reaped(sleep: Event) -> bool:
            reaps = (e for e in self.events if e.type == "reap" and sleep.order < e.order < take.order)
            return any(e.host == sleep.host or e.cell == sleep.cell and e not in self.began for e in reaps)

        living = {cell: r for cell, r in residents.items() if not (r.is_asleep(take) and is_reaped(r.last_word()))}
        return living if any(r.is_asleep(take) for r in living.values()) else residents

    def related(self, a: Event, b: Event) -> bool:
        """Whether two events are of one cell or of one instance."""
        return a.cell == b.cell or self.instances.get(a) is self.instances.get(b)

    def bears_on(self, s: Stay, e: Event) -> bool:
        """Whether an event is a take or a stop that counts for a stay."""
        return e.type != "renew" and self.related(e, s.first)

    def hands_on(self, cut: Event, e: Event) -> bool:
        """Whether a cut is an adopt that can be of an event's sandbox."""
        return cut.type == "adopt" and (cut not in self.imports or self.instances[cut] is self.instances[e])
