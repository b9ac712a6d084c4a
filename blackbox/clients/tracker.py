"""A daemon that reports its sandboxes through the agent's tracker, as docs/reference/agent.md tells a client to."""

import collections
import itertools
import random
import time
import uuid

from blackbox import truth
from blackbox.connection import NO_REPLY, NOT_SENT
from blackbox.machine import Node
from blackbox.records import Record, rfc3339

LEASE_MS = 30000  # longer than any outage of an agent in its scenario, so bills must be exact
STEPS = {"claim": "start", "wake": "wake", "renew": "resize", "hibernate": "hibernate", "reap": "end"}


def plan(n: Node, host: str) -> list[tuple[Record, Record]]:
    """Each (fact, change), in order of time. Some lives are slowed down, so that only renews keep their leases."""
    rng, here = random.Random(f"{n.seed}/tracker/{n.cell}/{host}"), (n.cell, host)
    steps: list[tuple[Record, Record]] = []
    for i in range(int(n.truth)):
        story, slowness = truth.story(rng, "still", [here]), rng.choice([1, 1, 20])
        if i + story[-1][0] * slowness > n.truth - 12:
            continue
        name = {"tenant": f"{truth.TRACKED}-{i}", "sandbox": f"tracked-{n.cell}-{host}-{i}"}
        for (after, _, verb, size, _), (terms, _) in zip(story, truth.priced(rng, story)):
            t = int((n.origin + i + after * slowness) * 1e6)
            used = {"net_bytes": rng.randrange(1, 1000)}
            fact = {
                "t": t,
                **name,
                "steps": len(story),
                "size": size,
                "used": used,
                "id": None,
                **terms,
                "used_by": terms["dimensions"],
            }
            change = {
                **name,
                "step": STEPS[str(verb)],
                "at": rfc3339(t),
                "meters": used,
                **(size | terms if size else {}),
            }
            steps.append((fact, change))
    return sorted(steps, key=lambda step: int(step[0]["t"]))


class Daemon:
    def __init__(self, n: Node, host: str) -> None:
        self.n, self.client, self.log = n, n.agent_client(host, 10), n.log("tracker-" + host)
        self.path, self.seqs = f"/v1/trackers/{uuid.uuid4()}", itertools.count(1)
        self.queued: list[Record] = []  # the unconfirmed changes
        self.history: dict[str, list[Record]] = {}  # each running sandbox's confirmed take and resizes
        self.alive: dict[str, Record] = {}  # each running sandbox's name
        self.started = False  # whether the agent is known to have this tracker
        self.renewed = 0.0

    def call(self, method: str, path: str, **body: object) -> bool:
        s, reply = self.client.call(method, self.path + path, body)
        self.log(k="call", t=self.n.now(), method=method, s=s, reply=reply)
        if s not in (NO_REPLY, NOT_SENT):
            self.started = s == 200 or self.started and s != 404
        return s == 200

    def change(self, change: Record) -> None:
        self.queued.append(change)
        if change["step"] in ("hibernate", "end"):
            del self.alive[change["sandbox"]]
        else:
            self.alive[change["sandbox"]] = {k: change[k] for k in ("tenant", "sandbox")}

    def report(self, now: float) -> None:
        """Makes the next request that is due, given every change up to that time."""
        alive = list(self.alive.values())
        if not self.started:
            history = sorted(itertools.chain(*self.history.values(), self.queued), key=lambda c: str(c["at"]))
            self.call("PUT", "", history=history, alive=alive, lease_ms=LEASE_MS)
            self.renewed = 0
        elif self.queued:
            if self.call("POST", "/changes", seq=next(self.seqs), changes=self.queued):
                for change in self.queued:
                    self.history.setdefault(change["sandbox"], []).append(change)
                    if change["step"] in ("hibernate", "end"):
                        del self.history[change["sandbox"]]
                self.queued = []
        elif now > self.renewed + LEASE_MS / 3000:
            if self.call("POST", "/alive", seq=next(self.seqs), time=rfc3339(int(now * 1e6)), alive=alive):
                self.renewed = now


def tracker(n: Node, host: str) -> None:
    daemon, did, steps = Daemon(n, host), n.log("truth-tracked-" + host), collections.deque(plan(n, host))
    while True:
        time.sleep(0.05)
        now = n.now()
        while steps and steps[0][0]["t"] <= now * 1e6:
            fact, change = steps.popleft()
            did(**fact)
            daemon.change(change)
        daemon.report(now)
