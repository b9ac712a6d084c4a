"""Plants one fault at a time in a scenario's records, and exits 1 unless each brings the matching complaint."""

import argparse
import gc
import multiprocessing
import sys

from blackbox.judge.check import Check
from blackbox.judge.verdict import failed, judge, judge_across_cells, line_of, load
from blackbox.records import Run
from blackbox.selftest.plants import PLANTS, STILL_PASSING

SLOW_LINES = {"rows", "rules", "P9", "lines"}  # left out, unless a plant needs them
# The plants of these lines change no event, so the cells need not be judged again.
ACROSS_CELLS = {"P9", "cleanup", "lines", "stream", "follow", "usage", "webhook", "kafka", "stripe"}
ACROSS_CELLS |= {"probes", "daemons", "history", "rules", "cutoff"}
NEEDS = {"cleanup": {"P9"}, "lines": {"rows", "P9", "lines"}, "rules": {"rows", "rules"}}
NEEDS["cutoff"] = NEEDS["lines"]

# The forked processes inherit these, which are too large to send.
records: Run
unspoiled: Check


def complaints(result: Check, prefix: str) -> int:
    return sum(len(found) for k, found in result.bad.items() if k.startswith(prefix))


def try_plant(i: int) -> tuple[bool, str]:
    """Runs in a process of its own, so it may spoil the records."""
    _, name, complaint, plant = PLANTS[i]
    try:
        plant(records)
    except StopIteration:  # which would otherwise end the caller's loop, as if all had passed
        return False, name + ": the record has no place for it"
    line, passing = line_of(complaint), STILL_PASSING.get(name, set())
    without = SLOW_LINES - NEEDS.get(line, {line}) - passing
    result = judge_across_cells(unspoiled.cells, without) if line in ACROSS_CELLS else judge(records, without)
    return complaints(result, complaint) > complaints(unspoiled, complaint) and not failed(result) & passing, name


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("records")
    parser.add_argument("scenario")
    parser.add_argument("--jobs", type=int, default=4)
    parser.add_argument("--only", default="", help="plant only the faults whose names contain this")
    args = parser.parse_args()
    gc.disable()
    records = load(args.records)
    unspoiled = judge(records)
    chosen = [i for i, (scenario, name, _, _) in enumerate(PLANTS) if scenario == args.scenario and args.only in name]
    missed = 0
    with multiprocessing.get_context("fork").Pool(args.jobs, maxtasksperchild=1) as pool:
        for caught, fault in pool.imap(try_plant, chosen):
            missed += not caught
            print("caught" if caught else "MISSED", fault, flush=True)
    sys.exit(bool(missed) or not chosen)
