# Bug 751: five owners displaced each other for ever

**Showed.** In one fresh seed, five copies of one sealed journal were connected to a recovered cell, and none landed its last three events. Release 0.3.0 has this bug.

**Cause.** A sealed copy begins no run, so each copy is welcomed as the owner. A producer may have four sessions, and a fifth owner displaced the oldest. That copy connected again and displaced the next. Each session lasted about 0.1 s, and with no limit the first needed 0.25 s to land the events.

**Fix.** A new owner displaces a silent session, or else the newest owner. Copies that are not owners already displaced the newest.

**Test.** `TestMoreOwnersThanMayConnectLeaveTheFirstOneToFinish` failed before the fix.
