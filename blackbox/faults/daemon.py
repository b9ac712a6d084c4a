"""Trackers' daemons crash and pause, while their sandboxes go on."""

import time

from blackbox.faults.lane import Lane


class Daemon(Lane):
    faults = ["crash", "crash_with_agent", "crash_while_replaying", "crash_cut_off", "crash_unanswered", "hang"]
    rest = (0.5, 3)

    def crash(self) -> str:
        return self.outage([self.host()], "kill", "daemon")

    def crash_with_agent(self) -> str:
        return self.outage([self.host()], "kill", "daemon", "agent")

    def crash_while_replaying(self) -> str:
        self.crash()
        for _ in range(4):
            time.sleep(self.rng.uniform(0.1, 0.8))
            self.seconds = 0
            self.outage([self.name], "kill", "daemon")
        return self.name

    def crash_cut_off(self) -> str:
        with self.cut_from_store(self.host()):
            self.outage([self.name], "kill", "daemon")
            time.sleep(2)
        return self.name

    def crash_unanswered(self) -> str:
        """The agent wakes to the requests of both the dead daemon and the next."""
        self.on(self.host(), "sig", "STOP", "agent")
        time.sleep(1)
        self.outage([self.name], "kill", "daemon")
        time.sleep(1)
        self.on(self.name, "sig", "CONT", "agent")
        return self.name

    def hang(self) -> str:
        return self.freeze(self.host(), "daemon")
