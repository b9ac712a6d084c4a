# Departures from Raft's contract

[Driving the library](21-driving-raft.md) left six places where we rely on more than it promises, spread over
five files and tested only through a whole cluster. An upgrade would have failed somewhere far from the cause.

Keeping to the contract means reading the disk on the loop, a snapshot that replaces the log, and a restart of
the node for each change of term. We kept the departures, and moved them to `consensus/departures.go`. Each has
a test of the bare library, with no Core, that states what we rely on.

Writing those confirmed two things that we had only read in its source: a made-up answer to a heartbeat confirms
no query, and a candidate does win before its own term is saved.

We did not measure again whether applying ahead of the leader's disk is worth its place.
