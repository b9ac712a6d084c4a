"""Runs one service of one machine: supervise RECORDS SERVICE."""

import sys

from blackbox.lab.processes import supervise
from blackbox.machine import Node

if __name__ == "__main__":
    supervise(Node(sys.argv[1]), sys.argv[2])
