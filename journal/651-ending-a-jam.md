# Ending a jam

**Problem.** A backlog drains through a small store because its windows seal as it lands. One that was moved to one instant (bug 2077), or that ends with a late event (bug 2076), seals none. The store fills, and stays full.

**Choice.** The leader tells the host, in a welcome, where the open windows end. The host takes a new epoch, which moves its late events there. An epoch's copy is already safe against crashes, clones and recoveries, and the welcome shows exactly what has landed. Rewriting segments in place would have had to allow for batches that might still land.

**When.** Only when the store is within its reserve, and the first event of an open window is older than `--retain`. Before that, waiting may bring room. With a `--retain` of over a day, as by default, none of this applies.

**Only what was never promised.** A new epoch renumbers every unlanded event, and can move any. So the host stays if one had a hold or a grant, or if a plain host confirmed one under a checked clock (bug 2421). The cell then stalls as `store_full` until it has more room.

**The reserve.** Healthy hosts have events for the same window, and need room to finish it. So a backlog that jams gets none of the reserve, until its host has been told and has stayed. It may therefore wait for up to `--retain` where the reserve would just have held it.

**Not chosen.**

| Option | Against |
| --- | --- |
| Drop the disposable host again | It marks the bill, and helps no other kind of host. |
| Let every host that holds the window move | Windows would close without events that healthy hosts saved on time. A named stall is better. |
| Spread each moved backlog over later windows | No event can be dated in the future, so every return would be slow. |

**What failed.** A first draft knew a moved backlog by its batches' flag, but a new epoch's copy counts as freshly saved. It also looked at the open windows only between entries, and one entry took the whole reserve.
