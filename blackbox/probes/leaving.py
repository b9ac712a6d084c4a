"""Hosts that must not leave, or must go on, and what the cell then says of them. No other lane may fail the cell."""

import json
import time

from blackbox.probes.probe import Probe, event, new_sandbox
from blackbox.records import Record, micros

LEASED = {"vcpu_milli": 1000, "memory_mib": 128, "lease_ms": 60000}


class Leaving(Probe):
    faults = ["refusals", "sealed", "rebooted", "landed_damage", "empty_directory", "store_down", "leader_cut_off"]

    def watermark(self) -> float:
        return micros(self.ask("GET", "/v1/watermark")["watermark"]) / 1e6

    def settle(self) -> None:
        now = time.time()
        self.fleet.until(self.name, "pass the present time", lambda: self.watermark() > now)

    def journal(self) -> str:
        return f"{self.n.data}/{self.h}"

    def list_hosts(self) -> None:
        before = self.ask("GET", "/v1/watermark")["watermark"]
        self.saw("the list of hosts", self.ask("GET", "/v1/hosts"), before=before, after=self.n.now())
        stores = [self.store(c) for c in range(self.fleet.args.cells)]
        status = self.command("status", "--json", *stores, self.tls("ops"))
        self.saw("the fleet's status", json.loads(status["out"]), rc=status["rc"])

    def refusals(self) -> None:
        epoch, sandbox = self.epoch(self.host()), new_sandbox()
        copy, witness = self.n.data + "/backup", f"--witness-dir={self.n.data}/witness"
        self.append(event(sandbox, type="claim", values=LEASED))
        self.settle()
        self.saw("retiring a busy host", self.operate("host", "retire", self.h))
        self.on(self.name, "copy_journal", self.h, copy)
        for folder in self.journal(), copy:
            self.saw("sealing a live journal or its copy", self.command("journal", "seal", "--dir", folder, witness))
            self.saw("adopting a live journal or its copy", self.operate("host", "adopt", "--from", folder, witness))
        lose = ["host", "declare-lost", "--reason=a test", "--yes"]
        self.saw("losing a connected host", self.operate(*lose, f"{self.h}/{epoch}"))
        names = self.operate("host", "list", "--state=live", "--names")["out"]
        retire = ["host", "retire", "--force", "--from=-"]
        self.saw("many hosts, with no --yes", self.operate(*retire, stdin=names), self.still_live(names))
        self.saw(
            "many hosts, one unfit", self.operate(*retire, "--yes", stdin=names + "nobody\n"), self.still_live(names)
        )
        self.saw("many hosts, one unfit", self.operate(*lose, "--from=-", stdin=names), self.still_live(names))
        self.append(event(sandbox, 1))

    def still_live(self, names: str) -> Record:
        return {"before": names, "after": self.operate("host", "list", "--state=live", "--names")["out"]}

    def sealed(self) -> str:
        epoch, sandbox = self.epoch(self.host()), new_sandbox()
        self.insist("host", "retire", self.h, "--epoch", str(epoch), "--force")
        self.saw("an append to a sealed journal", self.append(event(sandbox)), sandbox=sandbox)
        self.on(self.name, "down", "agent")
        self.on(self.name, "rejoin", self.h)
        self.epoch(self.name, but=[epoch])
        self.list_hosts()
        return self.name

    def rebooted(self) -> str:
        self.epoch(self.host())
        sandbox = new_sandbox()
        self.append(event(sandbox, type="claim", values=LEASED))
        time.sleep(3)
        alive = self.n.now()
        self.append(event(new_sandbox()))
        self.on(self.name, "kill", "agent")
        dead = self.n.now()
        self.on(self.name, "new_boot", self.h)
        time.sleep(5)
        self.on(self.name, "up", "agent")
        self.epoch(self.name)
        self.saw("a stop after a reboot", self.append(event(sandbox, 1)), sandbox=sandbox, alive=alive, dead=dead)
        return self.name

    def landed_damage(self) -> str | None:
        epoch, sandbox = self.epoch(self.host()), new_sandbox()
        if self.n.setting("damaged"):  # so it no longer verifies
            return None
        self.n.change("damaged", True)
        first = self.append(event(sandbox))
        self.settle()
        self.on(self.name, "kill", "agent")
        sound = self.command("journal", "verify", "--dir", self.journal())["rc"]
        self.on(self.name, "damage_text", self.h, sandbox)
        damaged = [self.command("journal", verb, "--dir", self.journal())["rc"] for verb in ("verify", "dump")]
        self.on(self.name, "up", "agent")
        epochs, again = [epoch, self.epoch(self.name)], self.append(event(sandbox))
        self.settle()
        self.saw(
            "damage to a landed record", sandbox=sandbox, rcs=[sound, *damaged], epochs=epochs, replies=[first, again]
        )
        return self.name

    def empty_directory(self) -> str:
        epoch = self.epoch(self.host())
        self.on(self.name, "down", "writer")
        self.on(self.name, "kill", "agent")
        dead, aside = self.n.now(), f"{self.journal()}.{epoch}"
        self.on(self.name, "set_aside", self.h, aside)
        self.on(self.name, "up", "agent", "writer")
        new = self.epoch(self.name, but=[epoch])
        time.sleep(7)
        self.saw("an empty directory", self.ask("GET", "/v1/watermark"), host=self.h, epochs=[epoch, new], dead=dead)
        self.adopt_from(aside)
        self.list_hosts()
        return self.name

    def store_down(self) -> str:
        self.epoch(self.host())
        members, sandbox = self.fleet.members[self.cell], new_sandbox()
        self.on(members, "kill", "store")
        # After damage and a reboot, a journal refuses a stop with no time unless it knows the sandbox.
        first = event(sandbox, type="claim", values=LEASED) if self.n.setting("damaged") else event(sandbox)
        replies = [self.append(first)]
        self.seconds = 1
        self.outage([self.name], "kill", "agent")
        self.fleet.until(self.name, "start with no store", lambda: self.fleet.agent(self.name))
        replies.append(self.append(event(sandbox, 1)))
        self.on(members, "up", "store")
        self.saw("appends with no store", sandbox=sandbox, replies=replies)
        self.settle()
        return ",".join([*members, *(name for name in self.fleet.hosts if name.startswith(f"c{self.cell}"))])

    def leader_cut_off(self) -> str:
        self.epoch(self.host())
        self.settle()
        leader, start = self.fleet.leader(self.cell), time.time()
        with self.fleet.net.cut([(self.name, leader), (leader, self.name)]):
            self.settle()
            self.saw("a host cut off from the leader", seconds=time.time() - start)
        return self.name
