# Waits for grants held the watermark

**How it showed.** The first windows of `big-cell` closed up to 27 s late, and those of `big-bill` waited 33 s, with an idle leader. One busy host at a time was named, with the reason `hold`.

**Cause.** A call that waits for a grant keeps the floor where it found it, so that its events keep their times. If another call was waiting, it found that call's floor. So a host that always had some call waiting never raised its bound. It took a round trip longer than the gap between claims, which no run on one machine had.

**Fix.** A call keeps only the floor that its own events need.

**Test.** `TestCallsThatWaitForGrantsInTurnDoNotHoldTheBoundForEver`.
