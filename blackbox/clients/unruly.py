"""Sandboxes that break every convention, so that their events reach every billing rule."""

from __future__ import annotations

import math
import random
import zlib
from collections.abc import Iterator

from blackbox.records import Record
from blackbox.truth import Place

SLOT = 0.1  # sandboxes are born in slots, from seeds, so hosts agree on a migration without talking
LONGEST = 60  # no life lasts longer


def life(rng: random.Random, hosts: list[Place], reborn: bool) -> list[tuple[float, Place, str, Record]]:
    """One sandbox's steps: (seconds from birth, host, type, values)."""
    host = rng.choice(hosts)
    lease = rng.choice([800, 2000, 3000, 5000, 12000])
    size: Record = {}

    def resize() -> None:
        size.update(vcpu_milli=rng.choice([250, 1000, 2000, 16000]), memory_mib=rng.choice([128, 512, 4096]))

    def values(p_size: float, p_lease: float) -> Record:
        v = {}
        if rng.random() < p_size:
            v.update(size)
            if rng.random() < 0.1:
                del v[rng.choice(list(size))]
        if rng.random() < p_lease:
            v["lease_ms"] = lease if rng.random() < 0.97 else rng.choice([0, 1, 30000])
        if rng.random() < 0.5:
            v["net_bytes"] = rng.randrange(1000) if rng.random() < 0.998 else str(2**63 - 1 - rng.randrange(9))
        if rng.random() < 0.05:
            v["credit"] = -rng.randrange(100)
        return v

    resize()
    t, end = 0.0, min(LONGEST - 15, rng.expovariate(1 / 12))
    steps = [
        (0.0, host, rng.choice(["wake", "claim"]), values(0.3, 0.3))
        if reborn
        else (0, host, "claim", values(0.97, 0.995))
    ]
    while t < end:
        t += min(4, lease / 1000 * (rng.uniform(0.2, 0.7) if rng.random() < 0.93 else rng.uniform(1, 1.6)))
        x = rng.random()
        if x < 0.08:
            steps.append((t, host, "hibernate", values(0.1, 0.1)))
            t += rng.uniform(0.05, 5)
            host = rng.choice(hosts)
            steps.append((t, host, "wake", values(0.6, 0.6 if len(hosts) == 1 else 0.97)))
        elif x < 0.25 and len(hosts) > 1:
            old, host = host, rng.choice([h for h in hosts if h != host])
            y = rng.random()
            if y < 0.3:  # handed over
                steps.append((max(0, t + rng.uniform(-0.3, 0.3)), old, "reap", values(0, 0)))
            elif y < 0.6:  # the old host does not know, and goes on
                steps += [
                    (t + rng.uniform(0, 2), old, "renew", values(0.6, 0.5)),
                    (t + rng.uniform(2, 5), old, rng.choice(["renew", "reap"]), values(0.5, 0.5)),
                ]
            if rng.random() < 0.4:
                resize()
            steps.append((t, host, "adopt", values(0.7, 0.97)))
        else:
            if rng.random() < 0.08:
                resize()
            steps.append((t, host, "renew", values(0.5, 0.6)))
    if rng.random() < 0.9:
        steps.append((t + rng.uniform(0, 1), host, "reap", values(0.1, 0.1)))
    return steps


def births(seed: str, owner: str, hosts: list[Place], rate: float, slot: int) -> Iterator[tuple[float, Place, Record]]:
    """The lives that begin in a slot, at about `rate` events a second, with waves, bursts and silences."""
    rng = random.Random(f"{seed}/{hosts}/{slot}")
    mood = random.Random(f"{seed}/{hosts}/mood/{slot // 30}").random()
    mean = rate / 12 * SLOT * (6 if mood < 0.06 else 0 if mood < 0.25 else 0.9) * (1 + 0.5 * math.sin(slot / 170))
    for i in range(int(mean + rng.random())):
        reborn = rng.random() < 0.06
        name = f"{owner}-{(slot - rng.randrange(100, 2000)) % 10**6}-0" if reborn else f"{owner}-{slot % 10**6}-{i}"
        tenant = "t%d" % int(40 * (zlib.crc32(name.encode()) / 2**32) ** 3)
        for dt, host, kind, values in life(rng, hosts, reborn):
            yield (
                (slot + 0.5) * SLOT + dt,
                host,
                {"type": kind, "tenant": tenant, "sandbox": name, **({"values": values} if values else {})},
            )
