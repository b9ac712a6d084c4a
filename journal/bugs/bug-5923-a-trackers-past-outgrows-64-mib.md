# Bug 5923: a tracker's past takes the agent over 64 MiB

**Open.**

**Area.** trackers

**Found by** a model-run test on real processes. 0.6.0 has it too.

**Showed.** The agent's peak with 16,000 tracked sandboxes, in single runs on a shared machine:

| Each sandbox has had | Before | Now |
| --- | --- | --- |
| 35 renews | 43 MiB | |
| 35 resizes among four sizes | 81 MiB | 70 MiB |
| 8 dimensions of its own | 81 MiB | 67 MiB |
| 35 resizes, all to sizes of its own | 247 MiB | 244 MiB |

**Cause.** A tracker keeps each sandbox's last 32 changes, to put a late one in order. Each takes 24 bytes, and about 190 more if no other change has its terms.

**Mended in part.** A sandbox's changes have no spare room, the tags of older resizes are a list in place of a map, and a set's texts are kept once.

**Considered, and not built.** Keeping fewer changes on a crowded host would meet the limit, but could misplace a late change, and so trade an amount for memory. Packing the older changes would not, and needs a new form of the tracker's table.

**Test.** `TestBug5923…` is expected to fail.
