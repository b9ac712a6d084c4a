# Bug 353: a renew just ahead of a slow clock can still go before its take (open)

**Shows.** Two hosts' wall clocks were 600 s slow. Four renews that were dated 8 s or 90 s ahead of those clocks were placed 510 to 592 s early, before the claim or wake that they followed.

**Found by** the promise check, in its run of clock faults with seed 41300, after the fixes of bugs 291 and 334.

**Cause.** Not traced. The symptom is that of bugs 232, 262, 291 and 334.

**Why it is open.** No fix was tried, and no test shows it yet.
