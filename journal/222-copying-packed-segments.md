# A replica copies packed segments as files

## The problem

Raft sends entries. An emptied replica therefore had each entry rebuilt by the leader, at a million events a second, stored
it at four times the packed size, and packed it again later. With 136 MiB of packed log on its peers it filled a 280 MiB
disk and never recovered, and it ignored `--max-bytes`. Five weeks at peak would have taken 42 hours.

## Options

| Option | Verdict |
| --- | --- |
| Slow the follower to the pace of its packer | Not built. It mends the disk, and makes the copy slower still. |
| Vote from a recent checkpoint, and fill in old segments behind | Not built. A voter would lack confirmed events for hours, and the log would have a hole that the gate, retention and `cell recover` must all know of. |
| Put files under a running Raft | Not possible: the library remembers where its storage ends. |
| **Stop Raft, append committed segments, start it again** | Chosen. The log stays one run, and at every step it is a log that Raft could have made. |

The new rules are few, and each came from asking what a crash in the middle would leave.

- **The checkpoint comes first.** The first plan took it last, when it is freshest. But the copied entries include changes
  of members, and Raft is safe only if the members are at most one change behind the log. With the checkpoint first, they are ahead of it.
- **A packed entry is committed.** So a restart need not read packed entries that its checkpoint covers, and knows their
  changes of members to be committed. That needs no new state on the disk.
- **Only a log that is wholly committed fetches.** One with a suffix in doubt is left to Raft until it has none.
- **Only a replica that the majority can spare fetches**, since it answers no heartbeat meanwhile. That lets a voter which
  was long away do it too.
- **Only a replica with no vote refuses entries for its budget.** A full cell frees space by committing, so a voter that
  refused could stop it for good.

Replicas end their segments at different entries. An empty one starts at the leader's base, so all its segments line up. Any
other takes the rest of one segment as entries.

## Figures

[Performance](341-the-figures-of-three-releases.md#history) has them. `TestP3RandomFaultsWithPackedSegments` runs the consensus faults with
packing on, and the deterministic simulation packs in a share of its seeds.

A copy still comes from the leader alone, and backlog that lies after the last packed segment still comes through Raft.
