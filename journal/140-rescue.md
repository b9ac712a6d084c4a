# Rescuing a dead host

Adoption took a twentieth of a second, but the first alert came after six minutes, and then a person had
to attach a disk and type a command while every bill waited. The longest stalls were the ones that waited
for someone.

## Who acts

| Option | Why not |
| --- | --- |
| The leader drops a host after a timeout | It breaks P6: a host that is only cut off still has events. |
| The leader runs the operator's program | A replica would need cloud credentials and mounts, and a hung program would share its process. It also sees one cell, and a partition shows best across all. |
| Drivers for each cloud | Every fleet has its own inventory, and none could be tested here. |
| **A separate command that calls the operator's program** | Chosen. Time decides only when to ask. What removes a host is still its seal, or a declared loss. |

Only the last was built. It keeps no state and takes no lock: adoption and declaring a loss can both be
repeated, and two adopters of one disk meet at the journal's lock.

## What counts as two minutes

The obvious rule is "disconnected at every look for `--after`". It has two faults, both found on paper:

- When a partition of 300 heals, the count of hosts away falls through `--max-away` while the last 100
  are still reconnecting. All are long overdue, so the first eight are powered off.
- Starting every wait again after a restraint mends that. But each election disconnects every host for a
  moment, so a cell that changes leader each minute would never rescue anyone.

So time is added up, and only between two looks that both allowed a rescue. A bound that has risen
between two looks shows that the host was connected, and begins its wait again.

`connected: false` turned out to include a host whose welcome waits for a slow commit. A slow disk on the
replicas would then have had healthy machines powered off, so the cause `store_slow` counts as connected.
A host with an expired certificate does not: the leader learns of that from a handshake that failed, which
proves nothing.

## The wrong disk

Adopting seals whatever journal it is given, so a program that mixed up two disks would retire a living
host. The rescuer reads the journal's host, epoch and cell id first, without its lock. A machine can die
between being given an epoch and hearing its number, so a journal of that host that is still enrolling is
taken too, and the rescuer checks afterwards that the producer has left.

## Measured

`workloads/dead-hosts.yaml` with TLS, seeds 911 to 913, on a 32-core machine that was busy with other work:
40 of 333 hosts die at once, at 50,000 events a second. The overdue windows were billed 0.73, 0.81 and 1.39 s
after `--after`. The rescuer looks once a second, which is most of that spread. The program was a shell
script that printed a file, and the journals were on tmpfs.
