# Bug 5020: a stop that was dated just before its start cost a lease

**Area.** trackers

**Found by** a model-run test of 0.6.0 on real processes.

**Showed.** A process exited at once. Its end was dated 20 ms before its start, or in whole seconds, and 30 s were charged.

**Cause.** The tracker kept the order in which it was given the changes. The biller goes by their times.

**Fix.** The tracker says which changes follow their sandbox's last, and the journal gives such a change that one's time if it is up to a second before it. See [the design](../2110-the-order-and-evidence-of-changes.md).

**Cost.** A time can move by up to a second. The event then has `clock_fault`, and its first time in `reported_time`.

**Tests.** `TestBug5020…`, and the seeded `TestBug5022RoundedHistories…`.
