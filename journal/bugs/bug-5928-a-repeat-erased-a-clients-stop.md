# Bug 5928: a repeated start made a client forget the stop

**Area.** trackers

**Found by** a model-run test on real processes. 0.6.0 has it too.

**Showed.** A daemon with no `alive` gave an ended sandbox's start again twice, the second time while the agent restarted. The sandbox was renewed for as long as the daemon ran.

**Cause.** A client remembers a stopped sandbox's stop, to keep old takes out of its history. The first repeat took that memory out, and only a confirmed stop put it back.

**Fix.** A forgotten sandbox leaves the time of its last change that was in order, whatever came since. That also holds after a late stop of an earlier run, which used to set the memory back.

**Cost.** None.

**Tests.** Those of that number in both clients.
