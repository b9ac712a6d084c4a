# Bug 5601: a restless sandbox kept every step

**Area.** biller

**Found by** model-run profiles of `fleet-return` on 64 machines. The general rules took 0.2 s of the first 15 s of load, and 7 s of each 15 s three minutes later. That was first put down to the return, but it went on rising as the late events fell.

**Showed.** The busiest hosts give each sandbox 10 to 45 events a second, so that it hibernates about every second, and one event in a hundred is overtaken. After four minutes such a host's 200 sandboxes had 170,000 steps in memory. An event cost 6.2 µs to bill, against 0.8 in the first minute.

**Cause.** Steps were put away only if the last one was two seconds old at a slice's end, and came after all the others. Here it hardly ever was. So each slice judged the sandbox's whole life twice, and each save wrote it.

**Fix.** A sandbox with 16 steps, all of one journal, is parted at an earlier step that would have passed that test had it been the last (`rules/parting.go`). The same host then keeps 4,000 to 6,000 steps, and an event costs 0.3 to 0.4 µs throughout. On the 64 machines, the general rules stayed at 0.5 to 1 s of each 15 s for the two minutes that were profiled.

**What remains.** Nothing is put away while another host's steps are among them, nor a tracker's, nor for one lease after a slice has ended on an overruled renew. Bug 67 has another cause, and is as it was.

**Tests.** `TestBug5601ARestlessSandboxKeepsOnlyItsLastFewSteps`, and `TestP9BillsOfRestlessNamesAreThoseOfTheNaiveRules`, which passed 4,300 histories with about 20 partings each. It catches the planted bug `parting:`. Its usual 300 histories do not need two of the conditions, on later seqs and on stays that renews began. Those are kept on reasoning alone.
