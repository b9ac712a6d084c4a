"""Hosts are killed, paused, cut off, adopted and retired."""

from __future__ import annotations

import subprocess
import time

from blackbox.faults.lane import Lane
from blackbox.lab.services import client_command


class Host(Lane):
    faults = [
        "kill",
        "kill_daemon_too",
        "restart",
        "pause",
        "cut_off",
        "cut_from_leader",
        "kill_while_cut_off",
        "adopt",
        "retire",
        "journal_full",
    ]
    rest = (4, 12)

    def kill(self) -> str:
        self.fleet.draw_flags(self.host())
        return self.outage([self.name], "kill", "agent")

    def kill_daemon_too(self) -> str:
        return self.outage([self.host()], "kill", "agent", "writer")

    def restart(self) -> str:
        self.fleet.draw_flags(self.host())
        return self.outage([self.name], "down", "agent")

    def pause(self) -> str:
        return self.freeze(self.host(), "agent")

    def cut_off(self) -> str:
        self.seconds += 5
        return self.partition([self.host()], self.replicas())

    def cut_from_leader(self) -> str:
        self.seconds += 5
        return self.partition([self.host()], [self.fleet.leader(self.cell)])

    def kill_while_cut_off(self) -> str:
        with self.cut_from_store(self.host()):
            time.sleep(4)
            self.kill_again()
            time.sleep(4)
        return self.name

    def journal_full(self) -> str:
        self.host()
        self.n.change(
            "flags", self.n.setting("flags") + ["--max-bytes", "4MiB"] * ("--max-bytes" not in self.n.setting("flags"))
        )
        self.on(self.name, "down", "agent")
        self.on(self.name, "up", "agent")
        self.epoch(self.name)
        with self.cut_from_store(self.name):
            subprocess.run(client_command(self.n, "flood", self.h, "5"))
            time.sleep(3 + self.seconds)
        return self.name

    def kill_again(self) -> None:
        self.seconds /= 4
        self.fleet.draw_flags(self.name)
        self.outage([self.name], "kill", "agent")

    def adopt(self) -> str:
        self.epoch(self.host())
        with self.cut_from_store(self.name):
            time.sleep(self.seconds)
            self.on(self.name, "kill")
        self.adopt_from(f"{self.n.data}/{self.h}")
        self.on(self.name, "rejoin", self.h)
        self.epoch(self.name)
        return self.name

    def retire(self) -> str:
        epoch = self.epoch(self.host())
        self.insist("host", "retire", self.h, "--epoch", str(epoch), "--force")
        self.on(self.name, "down", "agent")
        self.on(self.name, "rejoin", self.h)
        self.epoch(self.name, but=[epoch])
        return self.name
