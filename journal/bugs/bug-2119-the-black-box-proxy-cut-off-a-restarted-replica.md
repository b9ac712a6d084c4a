# Bug 2119: the black-box check's proxy cut off a restarted replica

**Found by** the black-box check, on a busy machine.

**Showed.** In `spares`, restarted replicas heard no leader for 98 and 236 s, while a leader served. The kernel counted 2,178 overflows of a listener's queue. An earlier run had no leader for 150 s after all replicas were killed. Its record is gone, and this is its likely cause.

**Cause.** The check was at fault. Its proxy accepted one connection in each pass, and a pass was slow. Dials came faster than that, so the queue filled, and each dial had been given up before its turn.

**Fix.** A pass accepts all that wait. No limit or workload has changed, and the product is untouched.

**Area.** checks
