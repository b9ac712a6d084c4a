"""Judges the records under a folder, and exits 1 if a promise was broken or there is no verdict."""

import argparse
import gc
import sys

from blackbox.judge.verdict import LINES, failed, judge, load, report

if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("records")
    parser.add_argument("--without", default="", help="lines to leave out of the verdict: " + ", ".join(LINES))
    args = parser.parse_args()
    gc.disable()
    check = judge(load(args.records), args.without.split(","))
    report(check)
    sys.exit(bool(failed(check)))
