# Bug 1132: a recovery overlooked the space that it frees

**Showed.** `TestP1ASurvivorSalvagesWhatFollowsItsDamage` once failed: `cell recover` needed 13 MiB and had 11, under `--max-bytes 16MiB`.

**Cause.** A recovery copies the readable events aside, cuts the log, and lands those events again. It asked for twice their size, although the cut gives back every later segment before the second copy is made. So segments that still waited for a packed file counted against the survivor.

**Fix.** Those segments count as room, less a quarter of the reserve. In that test the survivor can now keep 7.1 MiB of events while its log holds up to 4.9 MiB. With a log of that size it could keep 5.6 MiB before.

**The test was wrong too.** It waited to see an unfinished volume on the survivor. A volume that is copied from a peer is unfinished for only a moment, so the test could miss several while its load went on. Two runs reached 16 MiB of events that way. The wait now takes a finished volume too.
