"""Builds Plimsoll, runs each scenario, judges its records, and plants faults in them. It exits 1 unless all pass."""

import argparse
import concurrent.futures
import os
import pathlib
import queue
import random
import re
import shutil
import subprocess
import sys
import tempfile
import time

from blackbox.build import build, build_released
from blackbox.judge.verdict import NO_VERDICT
from blackbox.lab.services import POSTGRES
from blackbox.selftest.plants import PLANTS
from blackbox.suite import SCENARIOS, Scenario

CORES_EACH, PORTS_EACH = 6, 100


def step(module: str, *args: object, output: pathlib.Path, nice: int = 0) -> bool:
    """Runs a module of this package, and says whether it succeeded."""
    command = ["nice", "-n", nice, sys.executable, "-B", "-m", "blackbox." + module, *args]
    with output.open("w") as f:
        return subprocess.run([str(word) for word in command], stdout=f, stderr=f).returncode == 0


def record(scenario: Scenario, seed: int, out: pathlib.Path, ports: queue.Queue[int]) -> bool:
    options = ["--local-ids", *scenario.options.split(), f"--seconds={scenario.seconds}", f"--seed={seed}"]
    if scenario.grants:
        options.append("--grants")
    if scenario.from_release:
        options.append(f"--released={out}/released")
    port = ports.get()
    try:
        return step(
            "lab",
            out / "plimsoll",
            out / scenario.name,
            port,
            scenario.kind,
            *options,
            output=out / f"{scenario.name}.log",
        )
    finally:
        ports.put(port)


def assess(name: str, seed: int, out: pathlib.Path, recorded: bool, jobs: int) -> bool:
    """Prints one scenario's verdict. It yields the cores to the scenarios that are still running, since those are timed."""
    records, verdict, selftest = out / name / "rec", out / f"{name}.verdict", out / f"{name}.selftest"
    if not recorded:
        print(f"{name:24} FAILED  seed {seed}, did not finish: see {out}/{name}.log", flush=True)
        return False
    passed = step("judge", records, output=verdict, nice=10)
    said = verdict.read_text()
    facts = [f"seed {seed}", *re.findall(r"[\d,]+ events landed", said)]
    if said.endswith(NO_VERDICT + "\n"):
        print(f"{name:24} {NO_VERDICT}  seed {seed}, the checker's own proxy was short of a core: see {verdict}", flush=True)
        return False
    if planted := sum(plant[0] == name for plant in PLANTS):
        passed &= step("selftest", records, name, f"--jobs={jobs}", output=selftest, nice=10)
        said += selftest.read_text()
        facts.append(f"{len(re.findall('^caught ', said, re.M))} of {planted} planted faults caught")
    complaints = re.findall(r"^ *((?:VIOLATION|MISSED|\w*Error).*)", said, re.M)
    print("\n    ".join([f"{name:24} {'PASSED' if passed else 'FAILED'}  {', '.join(facts)}", *complaints]), flush=True)
    if passed:
        shutil.rmtree(out / name / "data")
    return passed


def arguments() -> argparse.Namespace:
    names = [s.name for s in SCENARIOS]
    parser = argparse.ArgumentParser("python3 -m blackbox", description=__doc__)
    parser.add_argument("names", nargs="*", default=names, help="the scenarios to run, of: " + ", ".join(names))
    parser.add_argument(
        "--seed", type=int, default=random.randrange(10**4) * 100, help="the first seed; random by default"
    )
    parser.add_argument("--out", type=pathlib.Path, help="a new folder for the records; a temporary one by default")
    parser.add_argument("--binary", help="check this program, and not a build of the checkout")
    parser.add_argument(
        "--jobs", type=int, default=max(1, len(os.sched_getaffinity(0)) // CORES_EACH), help="scenarios at a time"
    )
    parser.add_argument("--port", type=int, default=27000, help=f"the first loopback port; each job takes {PORTS_EACH}")
    args = parser.parse_args()
    if unknown := set(args.names) - set(names):
        parser.error("no such scenario: " + ", ".join(unknown))
    if not POSTGRES:
        parser.error("postgres is not on PATH")
    return args


def main() -> int:
    args, began = arguments(), time.monotonic()
    out = (args.out or pathlib.Path(tempfile.mkdtemp(prefix="blackbox-", dir="/var/tmp"))).resolve()
    out.mkdir(parents=True, exist_ok=True)
    out.chmod(0o755)  # PostgreSQL may run as another user
    seeds = {s: args.seed + i for i, s in enumerate(SCENARIOS) if s.name in args.names}
    print(f"Running {len(seeds)} scenarios with --seed {args.seed}, {args.jobs} at a time, in {out}", flush=True)
    if not shutil.which("duckdb"):
        print("duckdb is not on PATH, so Parquet files are not compared.")
    if args.binary:
        shutil.copy(args.binary, out / "plimsoll")
    else:
        build("./cmd/plimsoll", out / "plimsoll")
    if any("--consumers" in s.options for s in seeds):
        if not shutil.which("kcat"):
            sys.exit("kcat is not on PATH")
        build("./blackbox/standin", out / "standin")
    if any(s.from_release for s in seeds):
        build_released(out / "released")

    ports: queue.Queue[int] = queue.Queue()
    for job in range(args.jobs):
        ports.put(args.port + job * PORTS_EACH)
    with (
        concurrent.futures.ThreadPoolExecutor(args.jobs) as labs,
        concurrent.futures.ThreadPoolExecutor(args.jobs) as judges,
    ):
        runs = {labs.submit(record, s, seeds[s], out, ports): s for s in sorted(seeds, key=lambda s: -s.seconds)}
        try:
            verdicts = [
                judges.submit(assess, runs[run].name, seeds[runs[run]], out, run.result(), args.jobs + 2)
                for run in concurrent.futures.as_completed(runs)
            ]
        finally:
            labs.shutdown(cancel_futures=True)
    failures = sum(not verdict.result() for verdict in verdicts)
    print(
        f"{'NOT PASSED' if failures else 'PASSED'}: {len(seeds) - failures} of {len(seeds)} scenarios passed, in {time.monotonic() - began:.0f} s"
    )
    return int(failures > 0)


if __name__ == "__main__":
    sys.exit(main())
