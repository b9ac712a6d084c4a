"""Reads bills and live usage from a biller."""

import ssl
import time
import urllib.parse
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field
from typing import Any, NotRequired, TypedDict

from .transport import RETRY_PAUSE, Error, Rotation, call

_POLL_SECONDS = 10
_ANSWER_SECONDS = 30  # that a biller has, beyond the wait that was asked for


class PassedHost(TypedDict):
    """A host that a window was closed without, under `tally --close-at cutoff`. It may have events after landed_seq, from bound on."""

    cell: str
    host: str
    epoch: int
    bound: str
    landed_seq: int


class BillWindow(TypedDict):
    """A window that is closed for every tenant. Its times are in RFC 3339, all of one length, so they compare as text."""

    window_start: str
    window_end: str
    # The bills are proven before this time. If it is before window_end, amounts may be too high or too low until adjustments follow.
    complete_through: str
    passed: list[PassedHost]  # lowest bound first
    passed_omitted: NotRequired[int]  # counts those after the first 1,000
    events: int
    moved: int
    digest: str
    losses: list[dict[str, Any]]
    drops: list[dict[str, Any]]
    unresolved: int
    adjustments: int
    lapsed: int
    ignored: int
    unsized: int
    closed_at: str


# The database was found to lack windows that it had closed, as after a restore. See docs/reference/bills.md.
Setback = TypedDict("Setback", {"from": NotRequired[str], "through": str, "heard_at": str, "noticed_at": str, "unproven": NotRequired[bool]})


@dataclass(frozen=True)
class BillsPage:
    """Rows, and then the windows whose rows have all come. Charge each row's "id" once, and save the cursor."""

    rows: list[dict[str, Any]]
    windows: list[BillWindow]
    cursor: str
    more: bool  # the next page is ready
    behind: bool  # the page is empty, since the database has yet to close again what the caller already has
    # Every setback so far. If the cursor was restored with the database, the caller may have charged those windows already.
    setbacks: list[Setback] = field(default_factory=list)


def _make_exact(amounts: dict[str, Any]) -> None:
    """Turns the sums of a row or a line into int. Large sums come as strings."""
    for name in "running_us", "vcpu_milli_us", "memory_mib_us":
        amounts[name] = int(amounts[name])
    for name in "values", "sizes_us":
        amounts[name] = {key: int(amount) for key, amount in amounts[name].items()}


class Biller:
    """Tries each address in turn for patience seconds. They are the --metrics-listen of a biller and its standbys."""

    def __init__(self, addresses: Sequence[str], tls: ssl.SSLContext | None = None, patience: float = 60) -> None:
        if isinstance(addresses, str) or not addresses:
            raise ValueError("addresses must be a list of host:port")
        self._addresses = Rotation(addresses)
        self._tls = tls
        self._patience = patience

    def _get(self, path: str, query: dict[str, str], wait: float = 0) -> Any:
        path += "?" + urllib.parse.urlencode(query)
        deadline: float | None = None
        while True:
            address = self._addresses.current
            try:
                return call(address, self._tls, "GET", path, timeout=wait + _ANSWER_SECONDS)[0]
            except Error as failure:
                deadline = deadline or time.monotonic() + self._patience
                if failure.code not in ("unavailable", "internal"):
                    raise
                self._addresses.pass_over(address)
                if time.monotonic() >= deadline:
                    raise
            time.sleep(RETRY_PAUSE)

    def bills_page(self, cursor: str | None = None, *, limit: int = 10_000, wait: float = 0) -> BillsPage:
        """Returns the page after a cursor, or the first. It waits up to wait seconds for one that is not empty.

        It fails with cursor_diverged if rows before the cursor may have changed.
        """
        reply = self._get("/v1/bills", {"cursor": cursor or "", "limit": str(limit), "wait": f"{wait:.3f}s"}, wait)
        for row in reply["rows"]:
            for amounts in row, *row["lines"]:
                _make_exact(amounts)
        for window in reply["windows"]:
            window.setdefault("complete_through", window["window_end"])  # a biller of release 0.5 always waits for every host
            for host in window.setdefault("passed", []):
                host["landed_seq"] = int(host["landed_seq"])
        return BillsPage(reply["rows"], reply["windows"], reply["cursor"], reply["more"], reply["behind"], reply.get("setbacks", []))

    def bills(self, cursor: str | None = None) -> Iterator[BillsPage]:
        """Follows the bills for ever, and yields each page that is not empty."""
        while True:
            page = self.bills_page(cursor, wait=_POLL_SECONDS)
            cursor = page.cursor
            if page.rows or page.windows:
                yield page

    def usage(self, tenant: str, *, start: str = "", end: str = "", by: str = "", cursor: str = "", limit: int | None = None) -> dict[str, Any]:
        """Returns the reply of GET /v1/usage, with every sum as an int. Its "open" part is an estimate.

        start and end are ends of windows, in RFC 3339. By default it gives the open windows. by is "window" or "sandbox".
        "complete_through" and "passed" are as in the BillWindow that ends at "closed_through".
        """
        query = {"tenant": tenant, "from": start, "to": end, "by": by, "cursor": cursor, "limit": "" if limit is None else str(limit)}
        reply: dict[str, Any] = self._get("/v1/usage", query)
        for total in reply["closed"], reply["open"]:
            for amounts in total, *total["lines"]:
                _make_exact(amounts)
        for amounts in *reply.get("windows", ()), *reply.get("sandboxes", ()):
            _make_exact(amounts)
        for host in reply.get("passed", ()):
            host["landed_seq"] = int(host["landed_seq"])
        return reply
