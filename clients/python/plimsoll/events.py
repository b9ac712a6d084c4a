"""The API's objects and times."""

from datetime import UTC, datetime, timedelta
from typing import Any, NamedTuple, NotRequired, TypedDict

_EPOCH = datetime(1970, 1, 1, tzinfo=UTC)
MICROSECOND = timedelta(microseconds=1)


class Name(NamedTuple):
    """Identifies a sandbox."""

    tenant: str
    sandbox: str


class Event(TypedDict):
    """An event as docs/reference/api.md describes it. The fields from boot on are for readers only."""

    type: str
    tenant: str
    sandbox: NotRequired[str]  # only the type "usage" may lack it
    id: NotRequired[str]
    time: NotRequired[str]
    uptime: NotRequired[dict[str, Any]]  # with time: Uptime._asdict(), which dates the event even if the wall clock was wrong
    values: NotRequired[dict[str, int]]
    labels: NotRequired[dict[str, str]]
    sizes: NotRequired[dict[str, int]]  # {} clears the sandbox's sizes, and leaving the field out keeps them
    dimensions: NotRequired[dict[str, str]]  # likewise
    boot: NotRequired[str]  # these four are a tracker's
    tracker: NotRequired[str]
    change: NotRequired[str]
    note: NotRequired[str]
    host: NotRequired[str]
    epoch: NotRequired[int]
    seq: NotRequired[int]
    reported_time: NotRequired[str]
    clock_fault: NotRequired[bool]
    guessed: NotRequired[bool]
    down: NotRequired[str]  # when the machine went down, on the first event after a reboot that ended the sandbox


class Sandbox(TypedDict):
    """One that the journal takes to be running."""

    tenant: str
    sandbox: str
    last_event: str
    time: str
    vcpu_milli: NotRequired[int]
    memory_mib: NotRequired[int]
    lease_ms: NotRequired[int]
    ended: NotRequired[str]


class Overtaken(TypedDict):
    """A sandbox's last renew, which is later than a stop that was saved after it. since is the time of its last event."""

    tenant: str
    sandbox: str
    since: str
    time: str
    lease_ms: int
    before_boot: NotRequired[bool]


class Outage(TypedDict):
    """Bounds a reboot: the machine was up until down, and again from up."""

    down: str
    up: str


class Listing(TypedDict):
    """The reply of GET /v1/sandboxes."""

    sandboxes: list[Sandbox]
    overtaken: NotRequired[list[Overtaken]]
    incomplete: NotRequired[bool]
    last_alive: NotRequired[str]
    time: NotRequired[str]
    down: NotRequired[str]
    up: NotRequired[str]
    earlier: NotRequired[list[Outage]]
    unchecked: NotRequired[bool]
    clock: NotRequired[str]
    behind: NotRequired[bool]
    last_event_time: NotRequired[str]
    max_late_ms: NotRequired[int]


class Found(NamedTuple):
    """What a lookup says of one event. Times are microseconds, and 0 is none."""

    known: bool = False
    too_old: bool = False
    time: int = 0
    moved_to: int = 0
    before_boot: bool = False
    state: str = ""  # of its sandbox: "running" or "stopped", if the journal can tell
    ended: int = 0
    now: int = 0  # as a listing's time and clock
    clock: str = ""

    @classmethod
    def of(cls, reply: dict[str, Any]) -> "Found":
        moved_to, ended, now = (micros(reply[key]) if key in reply else 0 for key in ("moved_to", "ended", "now"))
        return cls(
            reply["known"], reply["too_old"], micros(reply["time"]), moved_to, reply.get("before_boot", False), reply.get("state", ""), ended,
            now, reply.get("clock", ""),
        )


class Saved(NamedTuple):
    """What an append made of one event. The time is in microseconds."""

    time: int = 0
    moved: bool = False
    duplicate: bool = False


def micros(time: datetime | str) -> int:
    """Microseconds since 1970."""
    parsed = datetime.fromisoformat(time) if isinstance(time, str) else time
    if parsed.utcoffset() is None:
        raise ValueError(f"{time} has no time zone: use datetime.now(UTC)")
    return (parsed - _EPOCH) // MICROSECOND


def from_micros(time: int) -> datetime:
    return _EPOCH + time * MICROSECOND
