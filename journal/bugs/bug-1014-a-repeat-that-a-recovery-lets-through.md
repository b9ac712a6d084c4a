# Bug 1014: a copy's retry is billed again after a recovery

Open. Seed 34000170 of `TestP11` fails at commits fa90e907 and 39b2a659.

One journal of a host landed a renew, which was billed. A copy saved a retry of that renew as a new event. A recovery then lost the first try, whose journal never sent it again, and the copy landed its retry in a later window.

This looks like the stated limit for a billed event that the survivor lacks, for which the checker has no excuse. It has not been traced further, and nothing has checked that the bill lists such a retry as `maybe_billed`.
