"""What happens to a sandbox."""

from collections.abc import Mapping
from dataclasses import dataclass, field
from datetime import datetime
from typing import Any, Literal, NamedTuple, get_args

from . import kernel
from .events import Name, from_micros, micros
from .transport import Error

Step = Literal["start", "adopt", "wake", "resize", "meter", "hibernate", "end"]

_TERMS = ("lease_ms", "vcpu_milli", "memory_mib")
_FIRST_TIME_LABEL = "plimsoll.first_time"
_TRACKER_BYTES = 36 + 8 + 12  # an event's id, boot and change, which the agent adds
_MAX_ID_BYTES = 128


class Size(NamedTuple):
    """What a sandbox is charged for while it runs."""

    vcpu_milli: int = 0
    memory_mib: int = 0


class Uptime(NamedTuple):
    """A moment on Linux's boot-time clock, which dates a change even if the wall clock was wrong."""

    boot_id: str
    elapsed_ns: int


def now() -> tuple[datetime, Uptime]:
    """Reads a change's at and uptime together."""
    wall, uptime = kernel.read()
    return from_micros(wall // 1000), Uptime(*uptime)


@dataclass(frozen=True)
class Change:
    """Something that has happened to a sandbox. It is saved once, however often it is given.

    A start, adopt, wake or resize needs the size. meters are amounts used since they were last reported.
    sizes are further sizes, such as {"gpu": 8}, and dimensions are strings to bill by, such as {"region": "eu"}.
    Each of the two replaces the sandbox's earlier set whole: {} clears the set, and None keeps it.

    id tells the change from every other of its tenant and sandbox name, at any time. Keep it for the history too.
    A change with meters needs an id and dimensions. A change with no id is known by its sandbox, step and time.
    """

    name: Name
    step: Step
    at: datetime
    size: Size = Size()
    meters: Mapping[str, int] = field(default_factory=dict)
    labels: Mapping[str, str] = field(default_factory=dict)
    sizes: Mapping[str, int] | None = None
    dimensions: Mapping[str, str] | None = None
    uptime: Uptime | None = None
    uptime_deduced: bool = False  # set by Tracker, when it has worked the uptime out from at
    id: str = ""

    def __post_init__(self) -> None:
        micros(self.at)  # refuses a time with no zone
        if self.step not in get_args(Step):
            raise ValueError(f"{self.step!r} is not a step")
        if len(self.name) != 2 or not all(self.name):
            raise ValueError("a change needs a tenant and a sandbox")
        if self.has_size and (self.size == Size() and not self.sizes or any(type(n) is not int or n < 0 for n in self.size)):
            raise ValueError(f"a {self.step} needs the sandbox's size, in whole numbers")
        if self.meters.keys() & set(_TERMS):
            raise ValueError("a size or a lease is not a meter")

    def check(self, *, in_history: bool = False) -> None:
        """Raises Error if no journal would take the change. Call it before keeping a change for the history.

        A history may have meters with no id or dimensions, as release 0.5.0 recorded them.
        """
        if self.meters and not in_history and (not self.id or self.dimensions is None):
            raise Error(
                "invalid",
                "a change with meters needs an id that no other change of its sandbox has, and dimensions ({} for none). "
                "Keep both for the history, and add no id to a change that was recorded without one",
            )
        sizes, dimensions = self.sizes or {}, self.dimensions or {}
        term_bytes = [_text_bytes(text) for text in (*sizes, *dimensions, *dimensions.values())]
        text_bytes = sum(map(_text_bytes, (*self.name, *self.meters, *self.labels, *self.labels.values()))) + sum(term_bytes)
        amounts = [*self.meters.values(), *sizes.values(), *(self.size if self.has_size else ())]
        if not all(type(amount) is int and -(2**63) <= amount < 2**63 for amount in amounts):
            raise Error("invalid", "a meter or a size must be a whole number of 64 bits")
        if any(amount < 0 for amount in sizes.values()) or sizes.keys() & set(_TERMS):
            raise Error("invalid", f"sizes must not be negative, or have any of the names {_TERMS}")
        if "" in (*self.meters, *self.labels, *sizes, *dimensions):
            raise Error("invalid", "a meter, label, size or dimension needs a name")
        if micros(self.at) <= 0 or _FIRST_TIME_LABEL in self.labels:
            raise Error("invalid", f"a change must be dated after 1970, and have no label {_FIRST_TIME_LABEL!r}")
        if _text_bytes(self.id) > _MAX_ID_BYTES:
            raise Error("invalid", f"an id can have {_MAX_ID_BYTES} bytes")
        if max(len(sizes), len(dimensions)) > 8 or max(term_bytes, default=0) > 64:
            raise Error("too_large", "a change can have 8 sizes and 8 dimensions, with names and texts of 64 bytes")
        values = [*self.meters, *(_TERMS if self.has_size else ())]
        text_bytes += sum(map(len, _TERMS)) * self.has_size + 8 * (len(values) + len(sizes)) + _TRACKER_BYTES
        if max(len(values), len(self.labels)) > 256 or text_bytes > 64 << 10:
            raise Error("too_large", "an event can have 64 KiB, 256 values and 256 labels")

    def as_json(self) -> dict[str, Any]:
        """A copy of the change in the form that the agent takes."""
        tenant, sandbox = self.name
        fields: dict[str, Any] = {"tenant": tenant, "sandbox": sandbox, "step": self.step, "at": from_micros(micros(self.at)).isoformat()}
        if self.has_size:
            fields |= zip(Size._fields, self.size)
        fields |= {key: dict(given) for key, given in (("meters", self.meters), ("labels", self.labels)) if given}
        fields |= {key: dict(given) for key, given in (("sizes", self.sizes), ("dimensions", self.dimensions)) if given is not None}
        if self.id:
            fields["id"] = self.id
        if self.uptime:
            fields["uptime"] = {"boot_id": self.uptime[0], "elapsed_ns": round(self.uptime[1])}  # a history may keep a float
        if self.uptime_deduced:
            fields["uptime_deduced"] = True
        return fields

    @property
    def takes(self) -> bool:
        return self.step in ("start", "adopt", "wake")

    @property
    def stops(self) -> bool:
        return self.step in ("hibernate", "end")

    @property
    def has_size(self) -> bool:
        return self.takes or self.step == "resize"


def _text_bytes(text: object) -> int:
    if not isinstance(text, str):
        raise Error("invalid", f"{text!r} must be text, as names, labels and dimensions are")
    try:
        return len(text.encode())
    except UnicodeEncodeError:
        raise Error("invalid", f"{text!r} is not valid UTF-8") from None
