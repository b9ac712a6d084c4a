"""Archivers are killed, paused and cut off."""

from __future__ import annotations

from blackbox.faults.lane import Lane


class Archive(Lane):
    faults = ["kill", "kill_both", "pause", "cut_off"]

    def kill(self) -> str:
        return self.outage([f"c{self.cell}arc"], "kill", self.rng.choice(["archive-a", "archive-b"]))

    def kill_both(self) -> str:
        self.seconds *= 3
        return self.outage([f"c{self.cell}arc"], "kill", "archive")

    def pause(self) -> str:
        self.seconds *= 3
        return self.freeze(f"c{self.cell}arc", self.rng.choice(["archive-a", "archive-b"]))

    def cut_off(self) -> str:
        return self.partition([f"c{self.cell}arc"], self.replicas())
