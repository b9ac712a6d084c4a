# Bug 3320: a replacement database lost the id prefix

**Showed.** A database began on a cell of level 3, and added one of level 2. After `--new-db`, its rows came again with no prefix, so a follower that charges each id once would charge them twice.

**Cause.** A cell of level 2 has only the position, which has no prefix. Whichever cell had last heard from the database decided.

**Fix.** The prefix comes from any cell that has it.

**Test.** `TestBug3320AReplacementKeepsThePrefixBesideACellOfLevel2`.
