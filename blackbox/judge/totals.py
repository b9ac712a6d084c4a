"""P9: each tenant's bills against what really ran."""

from __future__ import annotations

import collections

from blackbox import truth
from blackbox.judge.check import Check
from blackbox.judge.events import AMOUNTS
from blackbox.records import micros


def judge_totals(check: Check) -> None:
    """A tenant is judged if its sandboxes' lives were recorded to the end, and the product was given every event."""
    hosts = [facts for c in check.cells for _, facts in c.named("truth-")]
    steps = collections.Counter(f["sandbox"] for facts in hosts for f in facts)
    facts = [(c, f) for c in check.cells for _, fs in c.named("truth-") for f in fs]
    excused = {f["tenant"] for c, f in facts if steps[f["sandbox"]] != f["steps"] or f["id"] and f["id"] not in c.owed}
    check.count["P9 tenants left out, as an event was never saved or was destroyed"] = len(excused)
    # truth.py runs its sandboxes through a pretended reboot, which no real one outlives. rules/ still judges them.
    rebooted = {e["tenant"] for c in check.cells for e in c.stream if "down" in e and truth.kind(e["tenant"])}
    check.count["P9 tenants left out, as their host rebooted"] = len(rebooted)
    inexact = {f["tenant"] for c, f in facts if f["id"] in c.inexact}
    moved = {e["tenant"] for c in check.cells for e in c.stream if "rt" in e}
    check.count["P9 sandboxes"] = len(steps)
    real, cleared_up_late = truth.usage(hosts, check.width), truth.cleared_up_late(hosts)
    for name, rows in check.rows.items():
        billed: dict[str, dict[int, collections.Counter[str]]] = collections.defaultdict(
            lambda: collections.defaultdict(collections.Counter)
        )
        for (start, tenant), (_, *times, values) in rows.items():
            if truth.kind(tenant):
                billed[tenant][start].update(dict(zip(AMOUNTS, times)) | values)
        for r in check.printed(name, "adjustment"):
            if truth.kind(r["tenant"]):
                check.count["P9 adjustments"] += 1
                amounts = {k: int(r[k]) for k in AMOUNTS} | {k: int(v) for k, v in (r["values"] or {}).items()}
                billed[r["tenant"]][micros(r["window_start"])].subtract(amounts)
                billed[r["tenant"]][micros(r["for_window_start"])].update(amounts)
        unresolved = {r["tenant"] for r in check.printed(name, "unresolved")}
        for tenant in sorted((real.keys() | billed.keys()) - excused - rebooted):
            got: collections.Counter[str] = collections.Counter()
            due: collections.Counter[str] = collections.Counter()
            for total, windows in (got, billed[tenant]), (due, real[tenant]):
                for of_window in windows.values():
                    total.update(of_window)
            found = (
                name,
                tenant,
                {k: f"billed {got[k]}, used {due[k]}" for k in sorted(got.keys() | due.keys()) if got[k] != due[k]},
            )
            if tenant in inexact:
                check.count["P9 totals compared to within a second, as a clock was wrong"] += 1
                if abs(got["running_us"] - due["running_us"]) > 10**6:
                    check.bad["P9 wrong total, with a wrong clock"].append(
                        (
                            name,
                            tenant,
                            f"billed {got['running_us'] / 1e6} s, ran {due['running_us'] / 1e6}",
                            "unresolved" * (tenant in unresolved),
                        )
                    )
            elif tenant in unresolved:
                if found[2]:
                    check.notes["a total differs, and is unresolved"].append(found)
            elif tenant in cleared_up_late:
                check.count["cleanup totals compared"] += 1
                check.exact[name].add(tenant)
                if found[2]:
                    check.bad[
                        "cleanup: charged after the sandbox had stopped"
                        if 0 < got["running_us"] - due["running_us"] < 2 * 10**6
                        else "P9 wrong total"
                    ].append(found)
            else:
                check.exact[name].add(tenant)
                late = "with a moved event" if tenant in moved else "with no moved event"
                check.count[f"P9 totals compared, {late}"] += 1
                if found[2]:
                    check.bad[f"P9 wrong total, {late}"].append(found)
                elif any(billed[tenant][w] != real[tenant][w] for w in billed[tenant].keys() | real[tenant].keys()):
                    check.bad["P9 a window's usage is wrong, once adjusted"].append((name, tenant))
        for r in check.printed(name, "explained"):
            if r["tenant"] not in unresolved and r["tenant"] not in excused:
                check.count["P9 tenants explained"] += 1
                if any(
                    sum(int(s[k]) for s in r["stays"]) != sum(w[k] for w in billed[r["tenant"]].values())
                    for k in AMOUNTS
                ):
                    check.bad["P9 --explain does not add up to the rows"].append((name, r))
