"""A daemon that reports its sandboxes through the agent's tracker, as docs/reference/agent.md tells a client to."""

import collections
import itertools
import math
import random
import time
import uuid
from collections.abc import Iterator

from blackbox import truth
from blackbox.connection import NO_REPLY, NOT_SENT
from blackbox.machine import Node
from blackbox.records import Record, rfc3339

LEASE_MS = 30000  # longer than any outage of an agent in its scenario, so bills must be exact
STEPS = {"claim": "start", "wake": "wake", "renew": "resize", "hibernate": "hibernate", "reap": "end"}


def life(rng: random.Random, name: Record, born: float) -> Iterator[tuple[Record, Record]]:
    """One name's (fact, change). Some lives are slowed down, so that only renews keep their leases.

    Some are dated in whole seconds, so that only ids tell their changes apart. Equal meters follow some changes."""
    story, ids = truth.story(rng, rng.choice(["still", "reused"]), [(0, "")]), map(str, itertools.count())
    slowness, is_coarse = rng.choice([(1, True), (0.2, True), (1, False), (20, False)])
    for (after, _, verb, size, _), (terms, _) in zip(story, truth.priced(rng, story)):
        t = math.ceil(born + after * slowness) * 10**6 if is_coarse else int((born + after * slowness) * 1e6)
        used = {"net_bytes": rng.randrange(1, 1000)} if rng.random() < 0.6 else {}
        fact = {"t": t, **name, "size": size, "used": used, "id": None, **terms, "used_by": terms["dimensions"]}
        metered = {"meters": used, "dimensions": terms["dimensions"]} if used else {}
        change = {**name, "at": rfc3339(t), **metered}
        own_id = {"id": next(ids)} if used or is_coarse else {}
        yield fact, change | {"step": STEPS[str(verb)], **own_id, **(size | terms if size else {})}
        for _ in range(rng.choice([0, 0, 2, 3]) if used else 0):
            yield fact, change | {"step": "meter", "id": next(ids)}


def plan(n: Node, host: str) -> list[tuple[Record, Record]]:
    """Each (fact, change), in order of time."""
    rng, steps = random.Random(f"{n.seed}/tracker/{n.cell}/{host}"), []
    for i in range(int(n.truth)):
        name = {"tenant": f"{truth.TRACKED}-{i}", "sandbox": f"tracked-{n.cell}-{host}-{i}"}
        lived = list(life(rng, name, n.origin + i + rng.random()))
        if lived[-1][0]["t"] / 1e6 < n.origin + n.truth - 12:
            steps += [(fact | {"steps": len(lived)}, change) for fact, change in lived]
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
        elif change["step"] != "meter":
            self.alive[change["sandbox"]] = {k: change[k] for k in ("tenant", "sandbox")}

    def report(self, now: float) -> None:
        """Makes the next request that is due, given every change up to that time."""
        alive = list(self.alive.values())
        if not self.started:
            history = list(itertools.chain(*self.history.values(), self.queued))
            self.call("PUT", "", history=history, running=alive, lease_ms=LEASE_MS)
            self.renewed = 0
        elif self.queued:
            if self.call("POST", "/changes", seq=next(self.seqs), changes=self.queued):
                for change in (change for change in self.queued if change["step"] != "meter"):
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
