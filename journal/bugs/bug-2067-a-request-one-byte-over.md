# Bug 2067: a webhook request was one byte over its limit

**Found by** a model that tested release 0.4.0 from outside.

**Showed.** A request of several rows had 98,305 bytes. It was also reported as bug 1182.

**Cause.** The opening bracket was not counted.

**Fix.** It is counted.

**Cost.** None.

**Test.** `TestNoBatchPassesItsLimit`.
