# Bug 770: a time that a daemon works out from a wrong clock can go by another clock

**Showed.** The black-box check, with the lanes `clock` and `copy` and seed 91102, found five events placed far from the truth. Its daemons give some events a bare time that is a little before or after their clock's reading.

- A clock stepped back an hour. In the next 2 s, two claims were dated 6 and 8 s before its reading, and so before the step. They were taken for true and an hour late.
- A clock was an hour fast, was set right, and was 10 minutes fast after a reboot. Three events were dated 90 s ahead of it. They were corrected by an hour, and so placed 3,000 s early.

None has `clock_fault`. The check's reboots keep the uptime, which stretches the range of the hour-fast clock. A host that really ran for an hour on that clock has the same range.

**Cause.** `walls.showed` takes a bare time for a reading, and looks for a clock that showed it to within `--max-skew`. The present clock had shown neither time. An earlier clock had, about an hour before, so that clock is chosen. The rule for a time within five minutes of a wrong clock applies only if no clock showed the time.

Release 0.3.0 has the same rule, and both tests give the same errors on its source. Bug 403 is another matter: here the journal saw every clock.

**Why it is open.** The first case looks exactly like a true event that is sent an hour late, so preferring the present clock would misdate that event. The journal could mark both as uncertain, and does not. In the second case a daemon that dates ahead is likelier than an event that outlived a reboot by 48 minutes, but both are possible. Either change needs a design and many seeds.

**Tests.** The two in `internal/agent/shipper/unshowntimes_test.go` are marked as known bugs. The black-box check has no excuse for either case, so its lane `clock` can fail by them.

## Closed

Both cases are placed as before, and are now marked `guessed` at level 2, so the bill lists them. The two tests require that. See [370](../370-one-rule-for-callers-times.md).

**Area.** agent
