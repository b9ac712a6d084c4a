# Bug 2226: one fine time hid the next equal coarse meters

**Found by** a model that tested the fix of bug 1085 from outside. No release has the bug.

**Showed.** A daemon dated some meters in microseconds, and others in milliseconds. Of 20 confirmed meters of the second kind, 10 were billed.

**Cause.** After any meter with a fine time, a time in whole milliseconds was taken for chance, and not checked for a twin.

**Fix.** That guess is gone, in all three languages.

**Cost.** One time in a thousand from a clock of microseconds is in whole milliseconds. If such a meter is built again after it was confirmed, it is refused, and the bill stays right.

**Tests.** `TestBug2226…` in `host`, and one in each client.

**Area.** trackers
