# Bug 5444: the black-box scenario `joined` stopped its hosts too soon

**Area.** checks

**Found by** a model that ran the black-box check. The product was right.

**Showed.** The scenario said that a biller did not close its first window, and that a host with one journal had guessed a time.

**Cause.** The lab stopped the joined agents, and then waited for a close. They held the watermark, so that passed only if a window had sealed before. It also recorded the stop under a placeholder for the host's name. So the judge did not know of the absence, in which the mark was due.

**Fix.** The lab stops them after the first close, and records that under each host's real name. No limit has changed.

**Test.** `python3 -m blackbox --seed 90417 joined`
