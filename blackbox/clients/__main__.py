"""Runs one client of one machine: RECORDS CLIENT [ARGUMENT...]."""

import sys
import threading
import traceback
from collections.abc import Callable

from blackbox.clients import archive, bills, daemon, final, readers, searches, stream, tracker, webhook, writer
from blackbox.machine import Node, note

CLIENTS: dict[str, Callable[..., None]] = {
    "writer": writer.writer,
    "flood": writer.flood,
    "reader": readers.reader,
    "laggard": readers.laggard,
    "poller": readers.poller,
    "searcher": searches.run,
    "verifier": archive.verifier,
    "billwatch": bills.billwatch,
    "final": final.final,
    "stream": stream.stream,
    "follow": stream.follow,
    "usage": stream.usage,
    "webhook": webhook.webhook,
    "tracker": tracker.tracker,
    "daemon": daemon.daemon,
}


def main(records: str, client: str, *args: str) -> None:
    n = Node(records)

    def died(thread: threading.ExceptHookArgs) -> None:
        """A thread that dies would otherwise leave its part untested, and the verdict green."""
        note(n, "stuck", name="client " + client, goal=repr(thread.exc_value))
        traceback.print_exception(thread.exc_value)

    threading.excepthook = died
    try:
        CLIENTS[client](n, *args)
    except Exception as error:
        note(n, "stuck", name="client " + client, goal=repr(error))
        raise


if __name__ == "__main__":
    main(*sys.argv[1:])
