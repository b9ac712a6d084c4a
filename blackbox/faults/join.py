"""Joined hosts and their signer fail, also for longer than a certificate lasts."""

import time
from collections.abc import Iterator

from blackbox.faults.lane import Lane
from blackbox.limits import JOINED_VALID
from blackbox.machine import note


class Join(Lane):
    faults = ["kill", "pause", "signer_killed", "restart_with_no_signer"]

    def deal(self) -> Iterator[str]:
        yield from self.deck.sample(["off_until_expiry", "signer_away_until_expiry"], 2)
        yield from super().deal()

    def host(self) -> str:
        return self.rng.choice(list(self.fleet.joined))

    def reconnect(self, *names: str) -> str:
        start = time.time()
        for name in names:
            self.epoch(name)
            note(self.fleet.nodes[name], "reconnected", t0=start, host=self.fleet.agent(name).get("host"))
        return ",".join(names)

    def kill(self) -> str:
        return self.reconnect(self.outage([self.host()], "kill", "agent"))

    def pause(self) -> str:
        return self.reconnect(self.freeze(self.host(), "agent"))

    def signer_killed(self) -> str:
        return self.outage(["signer"], "kill", "signer")

    def restart_with_no_signer(self) -> str:
        self.seconds = 0.2
        self.on("signer", "kill")
        name = self.kill()
        self.on("signer", "up", "signer")
        return name

    def off_until_expiry(self) -> str:
        self.seconds = JOINED_VALID + 2
        return self.kill()

    def signer_away_until_expiry(self) -> str:
        """Every joined host is cut off by its expiry, and must go on saving."""
        self.seconds, start = JOINED_VALID + 4, time.time()
        self.signer_killed()
        note(self.fleet.nodes["signer"], "signer away", t0=start)
        return self.reconnect(*self.fleet.joined)
