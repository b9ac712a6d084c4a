# Bug 925: a time that was corrected to after its append had no mark

A host's clock was 9 s slow, and was then set right. A daemon sent a true time from 4.8 s before. That time was also within `--max-skew` of the slow clock's last reading, so the journal added 9 s, and billed the event 4.4 s after its own append. Seed 875001 of `TestP7AndP9` found it.

[The rule for bare times](../370-one-rule-for-callers-times.md) should have marked the event. But the rule capped the billed time at the time of the append before comparing, and so saw a difference of 4.8 s instead of 9 s. The rule now compares the time that is really billed. The choice of clock is unchanged, so the event is listed and not corrected, and level 1 still has no mark.

`TestP9ATimeThatIsCorrectedToAfterItsAppendIsMarked` fails without the fix.
