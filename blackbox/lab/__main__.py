"""Records one run on this machine."""

import os
import signal
import sys

from blackbox.lab.fleet import Fleet
from blackbox.lab.options import SCENARIOS, parser


def main() -> None:
    p = parser()
    args = p.parse_args()
    if "join" in args.lanes and args.cells > 1:
        p.error("the lane join needs --cells 1")
    args.store_bytes = args.store_bytes or args.retain and "16MiB"
    os.environ["PLIMSOLL_INSECURE_LOOPBACK"] = "true"  # for the stand-ins, and the probe of a replica with no TLS
    fleet = Fleet(args)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    try:
        fleet.start()
        SCENARIOS[fleet.args.scenario](fleet)
        fleet.finish()
    finally:
        fleet.end = 0
        fleet.stop()


if __name__ == "__main__":
    main()
