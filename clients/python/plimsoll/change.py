"""What happens to a sandbox, and the events for it. Times are microseconds."""

import hashlib
import uuid
from collections.abc import Mapping
from dataclasses import dataclass, field
from datetime import datetime
from typing import Literal, NamedTuple

from .events import Event, Name, from_micros, micros
from .transport import Error

Step = Literal["start", "adopt", "wake", "resize", "meter", "hibernate", "end"]

_EVENT_TYPES = {
    "start": "claim", "adopt": "adopt", "wake": "wake", "resize": "renew", "meter": "renew", "hibernate": "hibernate", "end": "reap",
}
_TERMS = ("lease_ms", "vcpu_milli", "memory_mib")
_FIRST_TIME_LABEL = "plimsoll.first_time"
_ID_BYTES = 36


class Size(NamedTuple):
    """What a sandbox is charged for while it runs."""

    vcpu_milli: int = 0
    memory_mib: int = 0


@dataclass(frozen=True)
class Change:
    """Something that has happened to a sandbox. Its name, step, time and amounts identify it, so it is saved once.

    A start, adopt, wake or resize needs the size. meters are amounts used since they were last reported.
    """

    name: Name
    step: Step
    at: datetime
    size: Size = Size()
    meters: Mapping[str, int] = field(default_factory=dict)
    labels: Mapping[str, str] = field(default_factory=dict)

    def __post_init__(self) -> None:
        micros(self.at)  # refuses a time with no zone
        if self.step not in _EVENT_TYPES:
            raise ValueError(f"{self.step!r} is not a step")
        if len(self.name) != 2 or not all(self.name):
            raise ValueError("a change needs a tenant and a sandbox")
        if self.sizes and (self.size == Size() or any(type(amount) is not int or amount < 0 for amount in self.size)):
            raise ValueError(f"a {self.step} needs the sandbox's size, in whole numbers")
        if self.meters.keys() & set(_TERMS):
            raise ValueError("a size or a lease is not a meter")

    def check(self) -> None:
        """Raises Error if no journal would take it. Call it before keeping one for the history."""
        texts = [*self.name, *self.meters, *self.labels, *self.labels.values()]
        if not all(isinstance(text, str) for text in texts):
            raise Error("invalid", "a tenant, a sandbox, a meter's name and a label must be text")
        try:
            size = sum(len(text.encode()) for text in texts)
        except UnicodeEncodeError as failure:
            raise Error("invalid", f"{failure.object!r} is not valid UTF-8") from None
        amounts = [*self.meters.values(), *(self.size if self.sizes else ())]
        if not all(type(amount) is int and -(2**63) <= amount < 2**63 for amount in amounts):
            raise Error("invalid", "a meter or a size must be a whole number of 64 bits")
        if micros(self.at) <= 0 or _FIRST_TIME_LABEL in self.labels:
            raise Error("invalid", f"a change must be dated after 1970, and have no label {_FIRST_TIME_LABEL!r}")
        self._check_limits(size)

    def _check_limits(self, text_bytes: int) -> None:
        terms = () if self.stops else _TERMS
        values = len(self.meters) + len(terms)
        if max(values, len(self.labels)) > 256 or _ID_BYTES + text_bytes + sum(map(len, terms)) + 8 * values > 64 << 10:
            raise Error("too_large", "an event can have 64 KiB, 256 values and 256 labels")

    def event(self, size: Size, lease: int) -> Event:
        event = new_event(self.name, _EVENT_TYPES[self.step], micros(self.at), self.step)
        event["values"], event["labels"] = dict(self.meters) | ({} if self.stops else terms(size, lease)), dict(self.labels)
        return event

    @property
    def takes(self) -> bool:
        return self.step in ("start", "adopt", "wake")

    @property
    def stops(self) -> bool:
        return self.step in ("hibernate", "end")

    @property
    def sizes(self) -> bool:
        return self.takes or self.step == "resize"


def terms(size: Size, lease: int) -> dict[str, int]:
    return dict(zip(_TERMS, (lease // 1000, *size)))


def event_id(name: Name, at: int, reason: str) -> str:
    """One that any later process works out again."""
    identity = f"{at} {reason} {len(name.tenant.encode())} {name.tenant}{name.sandbox}"
    return str(uuid.UUID(bytes=hashlib.sha256(identity.encode()).digest()[:16]))


def new_event(name: Name, kind: str, at: int, reason: str) -> Event:
    return {"id": event_id(name, at, reason), "type": kind, "tenant": name.tenant, "sandbox": name.sandbox, "time": from_micros(at).isoformat()}
