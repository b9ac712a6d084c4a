"""A host's daemon. It records each append before sending it, and each reply."""

from __future__ import annotations

import base64
import collections
import heapq
import itertools
import json
import os
import pathlib
import queue
import random
import signal
import threading
import time
from collections.abc import Callable

from blackbox import truth
from blackbox.clients.unruly import LONGEST, SLOT, births
from blackbox.connection import NO_REPLY, NOT_SENT, Client
from blackbox.machine import Node
from blackbox.records import Log, Record, lines, micros, rfc3339, slim

BOOT_ID = pathlib.Path("/proc/sys/kernel/random/boot_id").read_text().strip()


def sender(n: Node, log: Log, stop: threading.Event) -> Callable[..., list[Record] | None]:
    def send(client: Client, rid: str, events: list[Record], insist: bool = True) -> list[Record] | None:
        """Tries until it has an answer. After no_grant it gives up, or insists as a daemon with a running sandbox would."""
        ungranted = False
        while True:
            t0 = n.now()
            log(k="try", r=rid, t=t0, u=ungranted)
            s, reply = client.call("POST", "/v1/events" + "?ungranted=save" * ungranted, events)
            if s == 200:
                log(
                    k="rep",
                    r=rid,
                    t0=t0,
                    t1=n.now(),
                    s=s,
                    saved=[
                        [x["epoch"], x["seq"], micros(x["time"]), int(x["moved"]), int(x["duplicate"])]
                        for x in reply["saved"]
                    ],
                )
                return list(reply["saved"])
            log(k="rep", r=rid, t0=t0, t1=n.now(), s=s, err=reply["error"])
            if reply["error"]["code"] == "no_grant" and insist and not ungranted:
                ungranted = True
            elif s not in (NOT_SENT, NO_REPLY, 410, 500, 503, 504, 507) or s == 504 and not insist or stop.wait(0.1):
                return None

    return send


def tagged(n: Node, e: Record) -> Record:
    return dict(e, labels=e.get("labels", {}) | {"k": e["id"]}) if n.tagged else e


def uptime(n: Node, true_us: int) -> Record:
    """The field that dates an event whatever the wall clock showed. Runs that step clocks test how bare times fare."""
    if n.clocks:
        return {}
    elapsed_ns = time.clock_gettime_ns(time.CLOCK_BOOTTIME) - int(1000 * (n.now() * 1e6 - true_us))
    return {"uptime": {"boot_id": BOOT_ID, "elapsed_ns": elapsed_ns}}


def writer(n: Node, host: str) -> None:
    """Sends two loads: life(), which is unruly so as to reach every billing rule, and truth.py's, which has one right bill."""
    name, here = "writer-" + host, (n.cell, host)
    run = os.urandom(3).hex()
    ids, rids = itertools.count(), itertools.count()
    stop = threading.Event()
    signal.signal(signal.SIGTERM, lambda *_: stop.set())

    def wall(t: float) -> int:
        """The daemon reads the host's clock, and so shares a gross error. It has a better one than an error within --max-skew."""
        off = n.offset(t) if n.clocks else 0
        return off if abs(off) > 5 else 0

    # After a crash: send again most of what had no answer, and the last answered requests, which must be duplicates.
    unanswered = {}
    answered: collections.deque[tuple[str, list[Record]]] = collections.deque(maxlen=20)
    mark = n.path(host + ".resume")
    if os.path.exists(mark) and os.path.exists(n.records(name)):
        with open(n.records(name), "rb") as f:
            f.seek(max(int(open(mark).read() or 0), os.fstat(f.fileno()).st_size - 2**20))
            for line in f:
                try:
                    r = json.loads(line)
                except ValueError:
                    continue
                if r["k"] == "req" and not r.get("flood") and not r.get("invalid"):
                    unanswered[r["r"]] = r["ev"]
                elif r["k"] == "rep" and r["s"] == 200 and r["r"] in unanswered:
                    answered.append((r["r"], unanswered.pop(r["r"])))
    owed = [(rid, unanswered.pop(rid)) for rid, events in list(unanswered.items()) if truth.kind(events[0]["tenant"])]
    log = n.log(name)
    send = sender(n, log, stop)
    with open(mark, "w") as marked:
        marked.write(str(os.path.getsize(n.records(name))))

    def request(client: Client, events: list[Record], insist: bool = True, **more: object) -> list[Record] | None:
        rid, events = f"{run}.{next(rids)}", [tagged(n, e) for e in events]
        log(k="req", r=rid, ev=events, **more)
        saved, x = send(client, rid, events, insist), random.random()
        if saved and x < 0.01:
            send(client, rid, events)
        elif saved and x < 0.02:  # a retry may add a time
            send(
                client,
                rid,
                [
                    e if "hold" in e or "time" in e else dict(e, time=rfc3339(int((n.now() + wall(n.now())) * 1e6)))
                    for e in events
                ],
            )
        elif saved and x < 0.03:
            s, reply = client.call(
                "POST", "/v1/events", {k: v for k, v in events[0].items() if k != "hold"} | {"sandbox": "other"}
            )
            log(k="conflict", t=n.now(), s=s, reply=reply)
        return saved

    def again() -> None:
        client = n.agent_client(host, 20)
        for rid, events in [x for x in unanswered.items() if random.random() < 0.7] + list(answered):
            send(client, rid, events)

    plain: queue.Queue[Record] = queue.Queue()
    held: queue.Queue[Record] = queue.Queue()

    def lane() -> None:
        client = n.agent_client(host, 20)
        while not stop.is_set():
            events = []
            try:
                events.append(plain.get(timeout=0.2))
                for _ in range(random.choice([0, 3, 20, 500, 500])):
                    events.append(plain.get_nowait())
            except queue.Empty:
                if not events:
                    continue
            now = n.now()
            wrong = wall(now)
            for e in events:
                x = random.random()
                if x < (0.16 if n.punctual else 0.2):  # the daemon's own clock: mostly fresh, sometimes old or ahead
                    off = (
                        -random.uniform(0, 0.1)
                        if x < 0.16
                        else -random.uniform(0.3, 8)
                        if x < 0.19
                        else random.uniform(0, 3)
                        if x < 0.197
                        else 90
                    )
                    e["time"] = rfc3339(int((now + wrong + off) * 1e6))
            if random.random() < 0.01:  # refused whole, so its ids are still free
                request(client, events + [dict(events[-1], id=f"{host}.{run}.{next(ids)}", type="bogus")], invalid=True)
            request(client, events, insist=random.random() < 0.5, wrong=[wrong] * len(events))
            if random.random() < 0.1:
                usage = {
                    "type": "usage",
                    "tenant": events[0]["tenant"],
                    "sandbox": events[0]["sandbox"],
                    "values": {"tokens": random.randrange(1, 1000)},
                }
                request(
                    client,
                    [
                        usage
                        | {"id": f"{host}.{run}.{next(ids)}", "dimensions": {"region": random.choice(["eu", "us"])}}
                    ],
                    insist=False,
                    wrong=[wrong],
                )
            time.sleep(random.uniform(0, 2 * n.pace))

    def hold_lane() -> None:
        client = n.agent_client(host, 20)
        while not stop.is_set():
            try:
                e = held.get(timeout=0.2)
            except queue.Empty:
                continue
            t0, ttl = n.now(), random.choice([2, 2, 20])
            granted = (
                {"tenant": e["tenant"]}
                if "--grants" in n.setting("flags", []) and random.random() < 0.7
                else {}
            )
            s, reply = client.call("POST", "/v1/holds", {"ttl": f"{ttl}s", **granted})
            if s != 200:
                plain.put(e)
                continue
            time.sleep(random.uniform(0, 0.1) if random.random() < 0.9 else 0.45 if random.random() < 0.9 else 1.5)
            request(
                client,
                [dict(e, hold=reply["hold"])],
                hold=micros(reply["time"]),
                hold_t=t0,
                ttl=ttl,
                granted=bool(granted),
            )

    def true_lane() -> None:
        """Records each step and then reports it, in order, with its true time. After a crash it catches up."""
        client = n.agent_client(host, 20)
        did = n.log("truth-" + host)
        last: dict[str, str] = {}
        steps = collections.deque(truth.steps(n, here)[sum(1 for _ in lines(n.records("truth-" + host))) :])
        disk = n.setting("disk")
        for rid, events in owed:
            send(client, rid, events)
        while steps and not stop.wait(0.005 + n.pace / 2):
            events, wrong = [], []
            if (
                n.late
                and (n.now() - n.origin) % 12 < 7
                and random.Random(f"{n.seed}/{here}/{(n.now() - n.origin) // 12}").random() < 0.3
                and n.now() < n.origin + n.truth - 12
            ):
                continue  # the daemon is stuck, while its agent lets windows close
            while steps and steps[0][0]["t"] <= n.now() * 1e6:
                fact, event = steps.popleft()
                did(**fact)
                if event:
                    wrong.append(wall(fact["t"] / 1e6))
                    events.append(event | {"time": rfc3339(fact["t"] + wrong[-1] * 10**6)} | uptime(n, fact["t"]))
            if events and request(client, events, wrong=wrong):
                if disk != (disk := n.setting("disk")):  # a new disk does not know the earlier sandboxes
                    last.clear()
                    continue
                # A restore may have lost the take
                last.update((e["sandbox"], e["type"]) for e in events if e["type"] != "renew" or e["sandbox"] in last)
                if random.random() < 0.03:
                    s, reply = client.call("GET", "/v1/sandboxes")
                    if s == 200 and not reply.get("incomplete") and disk == n.setting("disk"):
                        want = dict(list(last.items())[-30:])
                        log(
                            k="listed",
                            t=n.now(),
                            want=want,
                            got={x["sandbox"]: x["last_event"] for x in reply["sandboxes"] if x["sandbox"] in want},
                        )
            elif events:
                last.clear()

    threads = [threading.Thread(target=f) for f in (again, lane, lane, lane, hold_lane, true_lane)]
    for thread in threads:
        thread.start()
    begun = n.now() - n.origin
    slot = int((begun - LONGEST) / SLOT)
    due: list[tuple[float, str, Record]] = []
    while not stop.is_set():
        now = n.now() - n.origin
        while slot * SLOT <= now:
            roaming = births(n.seed, "roam", n.places(slot * SLOT, slot * SLOT), n.roaming, slot)
            for t, h, e in itertools.chain(births(n.seed, host, [here], n.agents[host], slot), roaming):
                if h == here and t >= begun:
                    e["id"] = f"{host}.{run}.{next(ids)}"
                    if e["type"] == "claim":
                        e["labels"] = {"template": random.choice(["py", "node", "göŋ"])}
                    elif n.store_bytes:  # to fill segments
                        e["labels"] = {"trace": os.urandom(80).hex()}
                    if n.lines and random.random() < 0.3:
                        e["dimensions"] = random.choice(
                            [{}, {"region": "eu"}, {"region": "us", "model": f"m{random.randrange(30)}"}]
                        )
                    if n.lines and e["type"] not in ("reap", "hibernate") and random.random() < 0.3:
                        e["sizes"] = random.choice([{}, {"gpu": random.randrange(9)}, {"gpu": 1, "disk_gib": 100}])
                    heapq.heappush(due, (t, e["id"], e))
            slot += 1
        while due and due[0][0] <= now:
            (held if random.random() < 0.03 and held.empty() else plain).put(heapq.heappop(due)[2])
        time.sleep(0.004 + n.pace / 2)
    for thread in threads:
        thread.join()


def flood(n: Node, host: str, mib: str) -> None:
    """Saves a backlog that is large in bytes, and will not compress."""
    log, client, run, left = n.log("writer-" + host), n.agent_client(host, 20), os.urandom(3).hex(), int(mib) << 20
    stop = threading.Event()
    stop.set()
    for i in itertools.count():
        events = [
            tagged(
                n,
                {
                    "id": f"{host}.{run}.{i}.{j}",
                    "type": "reap",
                    "tenant": "t0",
                    "sandbox": f"flood-{j}",
                    "values": {"net_bytes": j},
                    "labels": {"pad": base64.b64encode(os.urandom(random.choice([300, 6000, 30000]))).decode()},
                },
            )
            for j in range(random.choice([1, 20, 80]))
        ]
        log(k="req", r=f"{run}.{i}", ev=[slim(e) for e in events], flood=True)
        left -= sum(len(e["labels"]["pad"]) for e in events)
        if not sender(n, log, stop)(client, f"{run}.{i}", events) or left < 0:
            return
