# Bug 3581: a follower on a slow link was sent the log three times

**Showed.** With 1,000 hosts and links of 80 Mbit/s, closes after a leader's return took 9 s, and one replica took in 508 MB where the others took 270.

**Cause.** Until a follower has accepted an append, Raft repeats that append at each heartbeat, 20 times a second, with up to 4 MiB of entries. On a link that needs longer than a heartbeat for it, the copies queue ahead of all that follows.

**Fix.** Such a probe goes without its entries if they are over 16 KiB, which costs one round trip. The same closes take 1.7 and 2.5 s, and each replica takes in about 300 MB.

**Test.** `TestAFollowerOnASlowLinkIsSentTheLogAboutOnce`: 3.25 times the log and level after 7 s before, and 1.02 times after 0.7 s now.
