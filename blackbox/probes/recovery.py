"""What a recovery must refuse, and what it does to the earlier life's cursors and windows."""

import itertools
import time

from blackbox.clients.readers import digest
from blackbox.connection import LEVEL
from blackbox.probes.probe import Probe
from blackbox.records import lines, rfc3339


class Recovery(Probe):
    """The scenario calls these at its own steps."""

    faults = []

    def recover(self, case: str, ahead: int) -> None:
        addr, at = self.fleet.addrs[0][0], rfc3339(int(time.time() + ahead) * 10**6)
        flags = ["--store", addr, "--replica", addr, "--watermark", at, self.tls("ops")]
        self.saw(case, self.command("cell", "recover", *flags))

    def remember(self) -> None:
        n = self.fleet.nodes["c0obs"]
        pages = [r for r in lines(n.records("reader-0")) if r["k"] == "page"]
        self.pages = list(itertools.pairwise(pages))[:: -max(1, len(pages) // 40)]
        self.manifests = {r["m"]["start"]: r["m"] for r in lines(n.records("poller")) if r.get("m", {}).get("sealed")}

    def replay(self) -> None:
        for before, page in self.pages:
            r = self.ask("GET", f"/v1/events?level={LEVEL}&cursor={before['c']}&until={page['c']}")
            events = r.get("events") or []
            while r["s"] == 200 and not r.get("done"):
                r = self.ask("GET", f"/v1/events?level={LEVEL}&cursor={r['cursor']}&until={page['c']}")
                events += r.get("events") or []
            self.saw(
                "an old cursor",
                s=r["s"],
                code=r.get("code"),
                was=digest({"events": page["ev"]}),
                now=digest({"events": events}),
            )
        for start, manifest in self.manifests.items():
            self.saw("an old window", self.ask("GET", "/v1/windows/" + start), was=manifest)
