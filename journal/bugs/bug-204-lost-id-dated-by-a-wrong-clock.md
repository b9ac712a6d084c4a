# Bug 204: a lost id that a wrong clock had dated let a retry through

**Showed.** Seeds 49100124 of `TestP9` and 48200137 of `TestP10` saved a dated retry again, after damage had taken its id. Its time was an hour slow in one, and an hour fast in the other.

**Found by** the author of another fix, with fresh seeds.

**Cause.** The exemption for a slow clock assumed that lost ids had right times, so that this clock could not have shown them. A time from a fast clock whose record was gone was later than all that was lost.

**Fix.** While the lost ids reach to within 5 min of the floor, only times that the clock has shown since the journal was opened are exempt. A future time that no known clock explains is refused then too.

**Cost.** After such damage, an unsaved event that a wrong clock dated before the agent's start gets a 400, as one from a right clock does. The floor stands while the host is cut off, so that can last longer than 5 min.

**Tests.** `TestP1AnIDThatAWrongClockDatedAndDamageTookLetsNoRetryThrough` fails without the fix for the slow clock. Only the seed showed the fast one.
