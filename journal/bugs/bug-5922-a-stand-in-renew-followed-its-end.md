# Bug 5922: the renew that stood in for an aged start came after its end

**Area.** trackers

**Found by** a model-run test on real processes. 0.6.0 has it too.

**Showed.** A Go daemon's journal was full for longer than `MaxLate`. Sandboxes that started and ended in that time were charged a lease after their ends: 30 s for 9.5, with no mark.

**Cause.** A renew stands in for a take that has grown too old, and is dated at the horizon when it is sent. By then the horizon could have passed the stop, and rule 11 took the renew for a wake.

**Fix.** Such a renew is left out if its time would not precede the sandbox's next change.

**Cost.** A run that lies wholly before the horizon is free, as the manual says of a take that ages in the queue.

**Test.** `TestBug5922…`.
