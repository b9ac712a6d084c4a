"""The times that the manual allows, in seconds."""

from __future__ import annotations

FENCE_AFTER, ACK_TIMEOUT = 5, 5  # the agent's defaults, in seconds
SWAP_AFTER = 4  # what the lane spare gives the replicas
RESCUE_AFTER = 3  # what the lane aside gives the rescuer
DETOUR = 3  # "about two seconds", after which a host ships through a follower
TAKEOVER = 4  # the slowest close that a standby allows
COMMIT = 1.5  # allowed for a host's rest and one commit
ELECTION, GRACE = 3, 3  # allowed for a new leader, and its grace
PATIENCE = 90  # in which a replica must be ready again, or a command succeed


MAX_SKEW = 5  # how far ahead of its clock an agent accepts a time
CRASH_CEILING = 1.5  # how far ahead a crash can put the floor


REVOCATION = 3  # two seconds in which a process reads new certificates, and one more for a commit
JOINED_VALID = 30  # how long the certificates of joined hosts last here
RENEWAL = 45  # allowed for a host with an expired certificate to connect, once it and its signer are up
