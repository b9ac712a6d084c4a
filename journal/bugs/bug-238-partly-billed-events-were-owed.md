# Bug 238: a lost host that returned owed events that were billed for some tenants

**Showed.** Under `--by-tenant`, a host's events were billed while another tenant was held. The cell was recovered without them, the host was declared lost, and its disk turned up. A new epoch stalled as `damaged`, and no window closed until a second loss was declared.

**Found by** a tester.

**Cause.** The host leaves out all that was billed. The leader excused a lost epoch only for windows that were closed for every tenant.

**Fix.** It excuses the events of every window that was closed for any tenant, in any earlier life (`Bills.All`). The host still lands those of tenants that were held.

**Cost.** The leader does not know an event's tenant. If the returned journal cannot read a held tenant's event of such a window, only the declared loss records it.

**Test.** `TestP6ALostEpochOwesNothingForWindowsThatWerePartlyBilled` fails without the fix, for the last life and for an earlier one.
