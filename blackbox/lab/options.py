"""The options of one run."""

import argparse

from blackbox.lab.scenarios import calm, losses, random_faults, recover, rolling

SCENARIOS = {"calm": calm, "random": random_faults, "losses": losses, "rolling": rolling, "recover": recover}


def parser() -> argparse.ArgumentParser:
    p = argparse.ArgumentParser(description="Records one run on this machine. It uses 100 loopback ports from the given one.")
    p.add_argument("binary")
    p.add_argument("run", help="a new folder")
    p.add_argument("port", type=int)
    p.add_argument("scenario", choices=SCENARIOS)
    p.add_argument("--seed", default="1")
    p.add_argument("--seconds", type=int, default=60)
    p.add_argument("--cells", type=int, default=2, choices=range(1, 5))
    p.add_argument("--retain", type=int, default=0, help="the replicas' --retain in seconds; give the run at least 120")
    p.add_argument("--window", type=int, default=2, help="in seconds; from about 10 the biller works in slices")
    p.add_argument("--lag", type=int, default=45, help="how many seconds the slow registered reader stays behind")
    p.add_argument(
        "--lanes",
        default="replica,disk,host,biller,archive",
        help="which kinds of random fault or probe; README.md lists them",
    )
    p.add_argument("--only", default="", help="keeps to these faults, in each lane that has any of them")
    p.add_argument(
        "--grants",
        action="store_true",
        help="agents run with --grants, and the billers of PostgreSQL with --by-tenant, at most starts",
    )
    p.add_argument("--cutoff", default="", help="the billers that close at the cutoff: pg, lite or pg,lite")
    p.add_argument("--local-ids", action="store_true", help="agents run with --local-ids at about half of their starts")
    p.add_argument(
        "--store-bytes", help="the replicas' --max-bytes, which sets the size of a segment; 16MiB with --retain"
    )
    p.add_argument("--floods", type=int, default=4, help="how many mass returns the lane flood makes")
    p.add_argument("--flood-mib", type=int, default=40, help="each host's backlog in one")
    p.add_argument("--lines", action="store_true", help="events have sizes and dimensions")
    p.add_argument("--late", action="store_true", help="daemons sometimes hold their changes back while windows close")
    p.add_argument("--landed", action="store_true", help="most hosts have --ack landed, which the lane spot needs")
    p.add_argument("--crowd", type=int, default=0, help="idle hosts in the first cell; over 64 make it ship lazily")
    p.add_argument("--released", help="for rolling and recover: the binary to begin with")
    p.add_argument("--from-archive", action="store_true", help="for recover: no disk is left")
    p.add_argument("--history", type=int, default=0, help="the --history of the billers of PostgreSQL, in seconds")
    p.add_argument("--relay", action="store_true", help="replicas run with --relay-from 1")
    p.add_argument("--trackers", action="store_true", help="each host also has a daemon that uses the agent's tracker")
    p.add_argument(
        "--consumers",
        action="store_true",
        help="follow and deliver the bills; it needs kcat, and the program standin beside the binary",
    )
    return p
