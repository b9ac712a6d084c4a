# Bug 6065: a return's first window had no quota of late events

**Area.** biller

**Found by** a model that read [journal 2221](../2221-a-quota-of-late-events.md).

**Showed.** In the simulation of the pacing, with a slow database, that window was committed 10.3 s after its end, and later ones about 3.6 s.

**Cause.** The quota comes from timing the last close that had many late events, and there was none.

**Fix.** Until there is one, the biller estimates the open window's adjustments: one for each tenant that can have had a late event in each missed window. Once those would take over 3 s at 1 µs each, backlogs get only the time that they always have. That window then took 5.4 s. Counting what the ledger is given was rejected, since it gets each adjustment many times.

**Cost.** That simulated return took 100 s, and no longer 84. The estimate is high where few of many tenants are on the passed hosts, which pauses backlogs for up to 8 s, once. It has not run at full size, where the first window had about the 3 million adjustments at which it begins.

**Test.** `TestBug6065AReturnsFirstWindowTakesNoMoreThanItMustOnceItHasManyAdjustments`.
