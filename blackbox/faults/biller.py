"""Billers and their database fail."""

from __future__ import annotations

import contextlib
import itertools
import time
from collections.abc import Iterator

from blackbox.faults.lane import Lane
from blackbox.lab.proxy import Link
from blackbox.machine import note


class Biller(Lane):
    """Faults of PostgreSQL and its two billers. Those named commit_… strike as a biller sends the COMMIT that closes a window."""

    faults = [
        "kill",
        "kill_both",
        "pause",
        "cut_from_cell",
        "cut_from_database",
        "database_crash",
        "database_pause",
        "commit_lost",
        "commit_unanswered",
        "commit_late",
        "commit_crash",
        "commit_then_crash",
        "commit_pause",
        "commit_kill",
    ]
    rest = (0.5, 3)

    def deal(self) -> Iterator[str]:
        cards = super().deal()
        yield from itertools.islice(cards, len(self.faults))
        yield "commit_freeze"  # it takes 40 s, so only once
        yield from cards

    def biller(self) -> str:
        return self.rng.choice(["tally", "rival"])

    def kill(self) -> str:
        """The two billers of one database may then differ in --by-tenant or --close-at."""
        flags = self.fleet.closing_flags("pg")
        self.fleet.nodes["pg"].change("flags", flags * (bool(flags) and self.rng.random() < 0.8))
        return self.outage(["pg"], "kill", self.biller())

    def kill_both(self) -> str:
        return self.outage(["pg", "lite"], "kill", "tally", "rival")

    def pause(self) -> str:
        return self.freeze("pg", self.biller())

    def cut_from_cell(self) -> str:
        self.cell = self.rng.randrange(self.fleet.args.cells)
        return self.partition([self.biller(), "lite"], self.replicas())

    def cut_from_database(self) -> str:
        return self.partition([self.biller()], ["db"])

    def database_crash(self) -> str:
        self.on("db", "crash")
        time.sleep(self.seconds / 2)
        self.on("db", "up", "postgres")
        return "db"

    def database_pause(self) -> str:
        return self.freeze("db", "postgres")

    @contextlib.contextmanager
    def at_commit(self) -> Iterator[Link]:
        """Gives the link whose COMMIT is being held back."""
        links: list[Link] = []
        self.fleet.net.trap = links
        if not self.fleet.until("pg", "close a window", lambda: links, every=0.005):
            self.fleet.net.trap = None
            raise TimeoutError("no COMMIT came")
        try:
            yield links[0]
        finally:
            links[0].requests.stopped = links[0].replies.stopped = False

    def commit_lost(self) -> str:
        with self.at_commit() as link:
            link.drop(link.client, link.server)
        return link.biller

    def commit_unanswered(self) -> str:
        with self.at_commit() as link:
            link.replies.stopped = True
            link.commit()
            time.sleep(0.2)
            link.drop(link.client, link.server)
        return link.biller

    def commit_late(self) -> str:
        """The biller sees its connection break, and the server gets the COMMIT later."""
        with self.at_commit() as link:
            link.drop(link.client)
            time.sleep(1 + self.seconds / 2)
            link.commit()
            time.sleep(0.1)
        return link.biller

    def commit_crash(self, after: float = 0) -> str:
        with self.at_commit() as link:
            link.commit()
            time.sleep(after)
            self.database_crash()
        return link.biller

    def commit_then_crash(self) -> str:
        return self.commit_crash(after=0.05)

    def commit_pause(self) -> str:
        with self.at_commit() as link:
            self.on("db", "sig", "STOP", "postgres")
            link.commit()
        self.database_pause()
        return link.biller

    def commit_kill(self) -> str:
        with self.at_commit() as link:
            self.on("pg", "kill", link.biller)
            link.commit()
        self.on("pg", "up", link.biller)
        return link.biller

    def commit_freeze(self) -> str | None:
        """A biller freezes with its locks. The docs give the other one the database after 30 s."""
        if time.time() > self.fleet.end - 30:
            return None
        with self.at_commit() as link:
            start, self.seconds = time.time(), 40
            self.freeze("pg", link.biller)
            note(self.fleet.nodes["pg"], "frozen", biller="biller-a", t0=start, session_ended=link.replies.ended)
            link.commit()
        return link.biller
