# Bug 2002: a clock that was put right freed the time since the last renew

**Found by** a model that tested release 0.4.0 from outside.

**Showed.** A host's clock was an hour slow for a second. A sandbox that ran for 8 s was billed 1 s, and nothing was listed.

**Cause.** The step forward ended the journal's boot, as any sign of a pause does. The time up to such a break is charged only if the tracker signs for it. But the tracker asked for new breaks only when it had itself seen the wall clock jump. Both steps came between two of its looks, so it saw none. A pause that only the cell's clock shows was missed in the same way, until the wall clock followed.

**Fix.** The producer publishes the boot of the journal's last look, and the tracker reads the breaks whenever that changes. It does so before it takes the answer to an append, so a sandbox whose stop first shows the break gets its sign too.

**Not chosen.** A step back to the kept time could have ended no boot. That would have mended this input, and left the tracker blind to the other breaks.

**Cost.** One atomic load for each call of the tracker.

**Test.** `TestP9AClockThatIsPutRightFreesNoTime`.
