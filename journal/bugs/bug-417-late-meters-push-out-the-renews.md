# Bug 417: after about 128 late meters, a late stop or resize mended none of the renews that overtook it

**Showed.** A sandbox of 8 vCPUs had 140 meters and then ended, and its tracker heard of all that 20 s late. 44 vCPU-s were billed as 196, in Go and Python alike, with right clocks and no fault.

**Found by** a tester.

**Cause.** A tracker kept the 64 strides of a sandbox's times that had been added last. Every two late meters made one, and pushed out the stride of the overtaking renews, though its times were the latest.

**Fix.** It drops the stride that ends first, and beyond 64 only those that end over 5 minutes before the sandbox's latest change. So it also keeps meters that overtake a stop ([bug 418](bug-418-a-meter-overtakes-a-late-stop.md)).

**Cost.** Memory for 5 minutes of a sandbox's changes, up to 4,096 strides.

**Test.** `TestALateChangeMendsItsRenewsHoweverManyLateMetersGoBeforeIt`.
