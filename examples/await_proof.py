#!/usr/bin/env python3
"""Says when the period that ends at a time is billed, whom it was billed without, and when it is proven.

    python3 examples/await_proof.py --biller 127.0.0.1:7405 2027-02-01T00:00:00Z
"""

import argparse
from datetime import datetime

from plimsoll import Biller


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--biller", default="127.0.0.1:7405")
    parser.add_argument("end", type=datetime.fromisoformat, help="the end of a window, with its time zone")
    args = parser.parse_args()

    reported: set[str] = set()
    for page in Biller(args.biller.split(",")).bills():  # a real follower starts from the cursor that it has saved
        for window in page.windows:
            if datetime.fromisoformat(window["window_end"]) == args.end:
                hosts = ", ".join(f"{host['cell']}: {host['host']}" for host in window["passed"])
                print(f"billed without {hosts}" if hosts else "billed", flush=True)
            for loss in window["losses"]:  # one that is declared later is listed in a later window
                warning = f"may lack the usage of {loss['cell']}: {loss['host']} from {loss['from']}, which was declared lost"
                if datetime.fromisoformat(loss["from"]) < args.end and warning not in reported:
                    reported.add(warning)
                    print(warning)
            if datetime.fromisoformat(window["complete_through"]) >= args.end:
                # The rows up to this window include every adjustment that passed hosts owed for the period.
                print(f"proven by the window at {window['window_start']}")
                return


if __name__ == "__main__":
    main()
