"""P1 and retries: each append against what landed."""

from __future__ import annotations

import collections
import itertools
import math

from blackbox.connection import NO_REPLY, NOT_SENT
from blackbox.judge.cell import Cell, Story
from blackbox.judge.events import FIRST, TAKES, content, place
from blackbox.judge.landing import may_land
from blackbox.judge.times import judge_saved, judge_unconfirmed
from blackbox.limits import CRASH_CEILING, MAX_SKEW
from blackbox.records import PROBE_TENANT, Record, clock, is_reboots_note, key, micros


def is_ahead_of_a_slow_clock(story: Story, given: float, sent: float, landed: float) -> bool:
    """Whether a right clock elsewhere can have given a time that was over --max-skew ahead of the host's slow clock."""
    return given <= landed + MAX_SKEW and any(
        -MAX_SKEW <= error < 0 and since < landed and sent < until + 0.1 and given > max(sent, since) + error + MAX_SKEW
        for (since, error), (until, _) in itertools.pairwise(story.clocks)
    )


def may_be_of_a_slow_absence(story: Story, given: float, sent: float, landed: float) -> bool:
    """Whether a time from over a second before an absence of the agent can have been saved in the five minutes after it."""
    return any(given < gone - 1 and gone < landed and sent <= back + 300 for gone, back in story.surely_unwatched)


def lacks_its_take_after_damage(cell: Cell, e: Record) -> bool:
    """A journal that may have lost its table cannot know of a reboot, so it marks a renew whose take it never saw."""
    damaged = any(r["t"] < micros(e["time"]) / 1e6 for r in cell.ops(e["host"], "damage_text"))
    own = (x for x in cell.stream if all(x.get(k) == e.get(k) for k in ("host", "tenant", "sandbox")))
    took = any(x["type"] in TAKES and (x["epoch"], x["seq"]) < (e["epoch"], e["seq"]) for x in own)
    return damaged and e["type"] == "renew" and not took


def is_end_of_a_boot(cell: Cell, host: str, t: float) -> bool:
    """Whether a time is the last sign of life of an agent that was stopped for a reboot."""
    kills = [r["t"] for r in cell.ops(host, "kill", "down")]
    boots = [r["t"] for r in cell.ops(host, "new_boot")]
    return any(max(kill for kill in kills if kill < boot) - CRASH_CEILING <= t <= boot for boot in boots)


def is_down_dated_ahead(cell: Cell, e: Record) -> bool:
    """Whether e's down is the time of an earlier event of its sandbox, which is dated after a reboot and may be from before it.

    Either it was sent before, or it is marked and dated in the outage, which a writer outlives since the reboot is pretended.
    """
    boots = [r["t"] for r in cell.ops(e["host"], "new_boot")]

    def may_precede(x: Record, boot: float) -> bool:
        back = min((t for t, _ in cell.stories[e["host"]].starts if t > boot), default=boot)
        return cell.sent.get(key(x), boot) < boot or bool(x.get("guessed")) and x["t"] / 1e6 < back

    own = (x for x in cell.stream if all(x.get(k) == e.get(k) for k in ("host", "epoch", "tenant", "sandbox")))
    return any(
        x["seq"] < e["seq"] and x["time"] == e["down"] and boot < x["t"] / 1e6 and may_precede(x, boot)
        for x in own
        for boot in boots
    )


def judge_appends(cell: Cell) -> None:
    bad = cell.bad
    count = cell.count
    landed: dict[str, Record] = {}
    for i, e in enumerate(cell.stream):
        if key(e) in landed:
            bad["P1 duplicate"].append((e, landed[key(e)]))
        landed[key(e)], e["at"] = e, i
    cell.last_saved, cell.last_time, cell.copied = {}, 0, set()
    cell.owed.update(landed)
    with_uptime: set[str] = set()
    undated_stops = {key(e) for e in cell.stream if e["tenant"] == PROBE_TENANT and e["type"] == "reap"}
    for name, records in cell.named("writer-"):
        host, requests, spans = name[7:], {}, collections.defaultdict(list)
        story = Story(cell, host)
        cell.copied |= {host} if story.copies else set()
        for r in records:
            if r["k"] == "req":
                requests[r["r"]] = dict(r, tries=[], replies=[])
            elif r["k"] == "conflict":
                count["ids reused with other content"] += r["s"] == 409
                if r["s"] == 200:
                    bad["ids: one was accepted with other content"].append((host, clock(r["t"]), r["reply"]))
            elif r["k"] == "listed" and story.near(story.gross, r["t"], r["t"], 10):
                pass  # the events' order is then in doubt, which the line time reports
            elif r["k"] == "listed":
                count["running sandboxes compared"] += len(r["want"])
                if r["got"] != {k: v for k, v in r["want"].items() if v not in ("reap", "hibernate")}:
                    bad["running: the list differs from the saved events"].append(
                        (
                            host,
                            clock(r["t"]),
                            {
                                k: (v, r["got"].get(k))
                                for k, v in r["want"].items()
                                if r["got"].get(k) != (None if v in ("reap", "hibernate") else v)
                            },
                        )
                    )
            else:
                requests[r["r"]]["tries" if r["k"] == "try" else "replies"].append(r)
        for q in requests.values():
            if q.get("invalid"):
                count["P1 invalid requests"] += 1
                if any(r["s"] == 200 for r in q["replies"]):
                    bad["P1 an invalid request was accepted"].append(q)
                continue
            oks = [r for r in q["replies"] if r["s"] == 200]
            refused = [r for r in q["replies"] if r["s"] not in (200, NO_REPLY, 500) and not may_land(cell, story, r)]
            doubt = len(q["tries"]) - len(oks) - len(refused)
            count["P1 requests"] += 1
            count["P1 attempts with no answer"] += doubt
            for r in refused:
                if r["s"] != NOT_SENT:
                    count[f"P1 appends refused {r['s']} {r['err']['code']}"] += 1
                    if r["err"]["code"] == "no_grant":
                        if (
                            oks
                            and oks[0]["t1"] < r["t0"]
                            or q.get("granted")
                            and r["t1"] - q["hold_t"] < q["ttl"]
                            and not story.near(story.breaks, q["hold_t"], r["t1"], 0)
                        ):
                            bad["P10 no_grant for a known id, or under a tenant's hold"].append(
                                (host, clock(r["t0"]), q)
                            )
                    elif r["err"]["code"] == "level":
                        bad["level: an append was refused"].append((host, clock(r["t0"]), r["err"]))
                    elif r["s"] < 500 and r["s"] != 410:
                        cell.notes["a valid append was refused"].append((host, clock(r["t0"]), r["err"]))
            got = [landed.get(e["id"], {}) for e in q["ev"]]
            cell.sent.update((e["id"], q["tries"][0]["t"] if q["tries"] else 0) for e in q["ev"])
            undated_stops.update(e["id"] for e in q["ev"] if e["type"] in ("reap", "hibernate") and "time" not in e)
            with_uptime.update(e["id"] for e in q["ev"] if "uptime" in e)
            for e, g in zip(q["ev"], got):
                if g and (content(e) != content(g) or g["host"] != host or g.get("id", e["id"]) != e["id"]):
                    bad["P1 content changed"].append((e, g))
                if (
                    g
                    and q["tries"]
                    and story.near(story.gross, min(q["tries"][0]["t"], place(g) / 1e6), q["tries"][-1]["t"], 1)
                ):
                    cell.inexact.add(e["id"])
            if not oks:
                for e, g in zip(q["ev"], got):
                    if g:
                        judge_unconfirmed(cell, story, q, e, g)
                if any(got) and not doubt:
                    bad["P1 a refused append landed"].append(q)
                elif any(got) and not all(got):
                    bad["P1 an append landed in part"].append(q)
                elif doubt:
                    count["P1 unanswered appends that landed " + ("whole" if any(got) else "not at all")] += 1
                continue
            first = oks[0]
            count["level usage events saved"] += q["ev"][0]["type"] == "usage"
            if len(first["saved"]) != len(q["ev"]) or len({s[4] for s in first["saved"]}) != 1:
                bad["P1 an append landed in part"].append(q)
            if first["saved"][0][4]:
                count["ids retries that found an unanswered append saved"] += 1
                if not doubt:
                    bad["P1 a refused append landed"].append(q)
            for r in oks[1:]:
                count["ids repeats of answered appends"] += 1
                if not all(s[4] for s in r["saved"]):
                    bad["ids: a repeat was saved again"].append((host, clock(r["t0"]), q))
                elif [s[:4] for s in r["saved"]] != [s[:4] for s in first["saved"]]:
                    bad["ids: a repeat gave another result"].append(
                        (host, clock(r["t0"]), first["saved"][:2], r["saved"][:2], got[0])
                    )
            t0, t1 = q["tries"][0]["t"], first["t1"]
            story.tries[t0] = [r["t"] for r in q["tries"]]
            if all(got):
                cell.confirmed.append((story, t0, t1, first["saved"][-1], got[-1]))
                spans[q["r"].split(".")[0] if story.copies else ""].append((t0, t1, got[0]["at"], got[-1]["at"]))
            if (
                any(b[:2] != [a[0], a[1] + 1] for a, b in zip(first["saved"], first["saved"][1:]))
                or all(got)
                and any(a["at"] > b["at"] for a, b in zip(got, got[1:]))
            ):
                bad["P2 a request's events are not consecutive"].append(q)
            for i, (e, g, saved) in enumerate(zip(q["ev"], got, first["saved"])):
                judge_saved(cell, story, q, e, g, saved, t0, t1, q.get("wrong", [0] * len(got))[i])
            cell.last_time = max(cell.last_time, t1)
        for of_one_journal in spans.values():
            done, high = sorted(((s[1], s[3]) for s in of_one_journal), reverse=True), -1
            for t0, _, first, _ in sorted(of_one_journal):
                while done and done[-1][0] < t0:
                    high = max(high, done.pop()[1])
                if first <= high:
                    bad["P2 a later append appeared earlier"].append(
                        (host, clock(t0), cell.stream[first], cell.stream[high])
                    )
    for page in cell.pages:
        for e in (e for e in page["ev"] if "down" in e):
            count["time events with down"] += 1
            if not is_end_of_a_boot(cell, e["host"], micros(e["down"]) / 1e6) and not is_down_dated_ahead(cell, e):
                bad["time: down is not when the host went down"].append(e)
            if e["type"] not in TAKES and not is_reboots_note(e) and not e.get("guessed"):
                bad["time: a renew or stop with a down is not marked"].append(e)
        for e in (e for e in page["ev"] if e.get("guessed")):
            count["time events marked guessed"] += 1
            story = cell.stories[e["host"]]
            given = micros(e.get("labels", {}).get(FIRST) or e.get("reported_time", e["time"])) / 1e6
            if any(at < page["t1"] and lo - 0.1 <= given <= hi + 0.1 for at, lo, hi in story.shown_twice):
                count["time of them with a time that a small step back showed twice"] += 1
            elif is_ahead_of_a_slow_clock(story, given, cell.sent.get(key(e), 0), page["t1"]):
                count["time of them with a time that only a slow clock took for the future"] += 1
            elif key(e) not in with_uptime and story.near(story.unwatched, given, given, 0):
                count["time of them with a bare time from the agent's absence"] += 1
            elif key(e) not in with_uptime and may_be_of_a_slow_absence(story, given, cell.sent.get(key(e), math.inf), page["t1"]):
                count["time of them with a bare time from before that absence"] += 1
            elif "down" in e or key(e) in undated_stops and is_end_of_a_boot(cell, e["host"], given):
                count["time of them resting on an agent's last sign of life"] += 1
            elif lacks_its_take_after_damage(cell, e):
                count["time of them a first renew with no take, after damage"] += 1
            elif not story.near(story.gross + story.copies + story.wipes, 0, page["t1"], 1):
                bad["time: an event is guessed on a host with one journal and a right clock"].append(e)
    for unsent in landed.keys() - cell.sent.keys():
        if unsent.startswith("reboot "):  # its down is judged above, and its effect by the line rules
            count["P1 notes that a reboot ended a sandbox"] += 1
        elif not unsent.startswith(("tracker ", "probe ")):  # the lines P9 and probes judge those
            bad["P1 never sent"].append(landed[unsent])
