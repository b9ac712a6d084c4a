"""The last cell is added to the bills and dropped again under load, as docs/operating/fleet.md says.

Sandboxes move into it and out of it. The biller on SQLite starts after the drop, and bills every cell from its start."""

import pathlib
import time

from blackbox.clients.bills import has_closed
from blackbox.lab.fleet import HOSTS
from blackbox.machine import note
from blackbox.probes.probe import Probe
from blackbox.records import rfc3339


class Visit(Probe):
    faults = ["come_and_go"]

    def is_over(self) -> bool:
        return self.dealt >= len(self.faults)

    def come_and_go(self) -> None:
        self.cell = self.fleet.args.cells - 1
        self.hosts = [f"c{self.cell}{h}" for h in HOSTS]
        arrival, departure = (self.fleet.origin + t for t in self.fleet.nodes["pg"].visit)
        self.restart_billers(self.cell + 1, f"--add-cell=cell-{self.cell}")
        self.fleet.until("pg", "add a cell", lambda: self.has_logged("added a cell"))
        added = time.time()
        time.sleep(max(0, arrival - time.time()))
        self.on(self.hosts, "up")
        time.sleep(max(0, departure - 10 - time.time()))
        self.restart_billers(self.cell + 1, f"--drop-cell=cell-{self.cell}")  # while its hosts still save events
        time.sleep(max(0, departure - time.time()))
        self.leave()
        note(self.fleet.nodes[f"c{self.cell}obs"], "billed", t0=added)
        self.fleet.until("pg", "drop a cell", lambda: self.has_logged("dropped a cell"))
        with self.cut_from_store("tally", "rival"):
            self.await_window()
            self.restart_billers(self.cell)
            self.await_window()
        self.on("lite", "up")

    def leave(self) -> None:
        """The first host dies with events that have not landed. The drop must wait until it is adopted."""
        began, (dead, *others) = time.time(), self.hosts
        with self.cut_from_store(dead):
            time.sleep(2)
            self.on(dead, "kill")
        for self.name in others:
            self.on(self.name, "down", "writer")
            self.n = self.fleet.nodes[self.name]
            self.insist("host", "retire", self.name[-2:], "--force")
            self.on(self.name, "down", "agent")
        time.sleep(3 * self.fleet.args.window)
        self.saw("dropping a cell with a dead host", dropped=self.has_logged("dropped a cell"))
        self.n = self.fleet.nodes[dead]
        self.adopt_from(f"{self.n.data}/{dead[-2:]}")
        note(self.fleet.nodes["db"], "fault", t0=began, label="host adopt", target=dead)

    def restart_billers(self, cells: int, *flags: str) -> None:
        """Each is killed again at about the time that it makes the change."""
        self.fleet.nodes["pg"].change("cells", cells)
        self.fleet.nodes["pg"].change("cell_flags", flags)
        self.seconds = 0
        for biller in "tally", "tally", "rival", "rival":
            self.outage(["pg"], "kill", biller)
            time.sleep(self.rng.random() / 2)

    def has_logged(self, text: str) -> bool:
        return any(text in pathlib.Path(self.fleet.nodes["pg"].path(b + ".log")).read_text() for b in ("tally", "rival"))

    def await_window(self) -> None:
        now = rfc3339(int(time.time()) * 10**6)
        self.fleet.until("pg", "close a window", lambda: has_closed(self.fleet.nodes["pg"], "--from", now))
