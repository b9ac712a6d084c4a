# A boot of an ended life came back unnoticed

**How it showed.** Seed 117 of the scrambled histories billed 6 s less than the naive rules, with no mark.

**Cause.** A much reused name had boots A, C and A again on one host. The first A was in a life that had been put away. The biller took a change of boot that one journal had saved in order for a reboot, and did not read that life. By rule 12, boot A proves the time between its events.

**Fix and cost.** Any change of boot among a name's recent steps now reads its ended lives. So such a name costs its whole past for the few lives that follow a reboot.

**Test.** `TestP9TrackedBillsAreThoseOfTheNaiveRules`.
