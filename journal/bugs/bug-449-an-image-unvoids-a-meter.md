# Bug 449: a cut-off image gave a voided meter its lease back

**Showed.** Two meters overtook a hibernate, and the original took their leases back. A cut-off image was then given the same history. 36.0 vCPU-s were billed as 71.2.

**Found by** a tester. The fixes of [378](bug-378-a-late-change-on-an-image.md) and 418 brought it in together.

**Cause.** The journal says a late change again with a lease if its tracker took that back for want of knowing what followed. Since 418 a stop takes back meters' leases too, and the journal mistook the one for the other.

**Fix.** A meter is not said again if the latest other change up to its time is a stop. That holds in whichever order the two were saved.

**Cost.** None.

**Test.** `TestAnImageGivesNoLeaseToAMeterThatOvertookAStop`.
