"""Bills' lines add up to their rows, and to what really ran."""

from __future__ import annotations

import collections
from collections.abc import Iterable, Mapping
from typing import Any

from blackbox import truth
from blackbox.judge.check import Check
from blackbox.records import Record, micros, page_hash, rfc3339, row_print
from blackbox.truth import Line

Amount = tuple[str, int, int | None, Line, str]  # see amounts()


def amounts(printed: Iterable[Record], by_line: bool) -> collections.Counter[Amount]:
    """{(tenant, window's start, the start of the window that it corrects or None, dimensions, amount's name): amount}, with no 0."""
    total: collections.Counter[Amount] = collections.Counter()
    for r in printed:
        at = (
            r["tenant"],
            micros(r["window_start"]),
            micros(r["for_window_start"]) if "for_window_start" in r else None,
            truth.line(by_line and r["dimensions"]),
        )
        for k in "running_us", "vcpu_milli_us", "memory_mib_us":
            total[(*at, k)] += int(r[k])
        for field in "values", "sizes_us":
            for k, v in (r.get(field) or {}).items():
                total[(*at, f"{field}.{k}")] += int(v)
    return total


def differences(a: Mapping[Any, int], b: Mapping[Any, int]) -> list[tuple[Any, int, int]]:
    return [(k, a.get(k, 0), b.get(k, 0)) for k in a.keys() | b.keys() if a.get(k, 0) != b.get(k, 0)]


def bill_lines(check: Check) -> None:
    bad, count, width, billed = check.bad, check.count, check.width, check.lines
    real = truth.usage_by_line([facts for c in check.cells for _, facts in c.named("truth-")], width)

    def compare(complaint: str, name: object, a: Mapping[Any, int], b: Mapping[Any, int]) -> None:
        for d in sorted(differences(a, b), key=str):
            bad["lines: " + complaint].append((name, *d))

    for name in check.billers:
        meters: collections.Counter[Amount] = collections.Counter()
        for e in check.events_of(name):
            for k in e.get("values", {}).keys() - {"vcpu_milli", "memory_mib", "lease_ms"}:
                meters[e["tenant"], e["t"] // width * width, None, truth.line(e.get("dimensions")), "values." + k] += int(
                    e["values"][k]
                )
        printed = {k: check.printed(name, k) for k in ("line", "adjustment line")}
        got, adjusted = (amounts(found, True) for found in printed.values())
        billed[name] = got
        count["lines printed"] += len(printed["line"])
        count["lines with negative time"] += sum(int(r["running_us"]) < 0 for r in printed["line"])
        count["lines of adjustments"] += len(printed["adjustment line"])
        for (k, found), whole, sums in zip(printed.items(), ("row", "adjustment"), (got, adjusted)):
            if len(
                {
                    (r["tenant"], r["window_start"], r.get("for_window_start"), truth.line(r["dimensions"]))
                    for r in found
                }
            ) != len(found):
                bad["lines: one is printed twice"].append((name, k))
            compare(
                f"they do not add up to their {whole}",
                name,
                amounts(found, False),
                amounts(check.printed(name, whole), False),
            )
            compare("SQL differs from what is printed", name, amounts(check.printed(name, "sql " + k), True), sums)
        compare(
            "a meter is not on its event's line",
            name,
            {k: v for k, v in got.items() if k[4].startswith("values.")},
            {k: v for k, v in meters.items() if k[1] < check.ends[name]},
        )

        exact = check.exact[name]
        settled: collections.Counter[tuple[str, int | None, Line, str]] = collections.Counter()
        for (tenant, start, _, dimensions, k), v in got.items():
            settled[tenant, start, dimensions, k] += v * (tenant in exact)
        for (tenant, start, corrected, dimensions, k), v in adjusted.items():
            settled[tenant, start, dimensions, k] -= v * (tenant in exact)
            settled[tenant, corrected, dimensions, k] += v * (tenant in exact)
        count["lines tenants compared with what really ran"] += len(exact)
        compare(
            "one differs from what really ran, once adjusted",
            name,
            settled,
            {(tenant, *k): v for tenant in exact for k, v in real[tenant].items()},
        )

        for r in (r for r in check.printed(name, "explained") if r["tenant"] in exact):
            said: collections.Counter[tuple[str, Line, str]] = collections.Counter()
            due: collections.Counter[tuple[str, Line, str]] = collections.Counter()
            for (*_, dimensions, k), v in amounts(
                (s | {"window_start": rfc3339(0), "dimensions": s.get("dimensions")} for s in r["stays"]), True
            ).items():
                said[r["tenant"], dimensions, k] += v
            for (_, dimensions, k), v in real[r["tenant"]].items():
                due[r["tenant"], dimensions, k] += v * (not k.startswith("values."))
            compare("--explain differs from what really ran", name, said, due)

        prints = collections.defaultdict(list)
        for r in printed["line"]:
            prints[r["window_start"]].append(row_print(r))
        for r in check.gathered("billwatch-" + name):
            if (
                r["k"] == "lines"
                and micros(r["start"]) < check.ends[name]
                and r["h"] != page_hash(sorted(prints[r["start"]]))
            ):
                bad["lines: those of a closed window changed"].append((name, r["start"]))
    for a, b in check.must_agree(billed):
        end = min(check.ends[a], check.ends[b])
        compare(
            "two billers differ",
            (a, b),
            *({k: v for k, v in billed[x].items() if k[1] < end and k[0] not in check.doubted} for x in (a, b)),
        )
