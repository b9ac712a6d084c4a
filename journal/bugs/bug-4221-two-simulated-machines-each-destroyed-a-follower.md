# Bug 4221: two of the simulator's machines each destroyed a follower

**Area.** simulator

**Showed.** On busy cores, `TestSeveralMachinesRunSparesAStandbyAndChurn` lost two of its three voters to a fault that was meant for one, and the cell rightly stopped.

**Cause.** Each machine looks for the victim 100 ms before the fault, and prefers followers that answer. One machine's look was late, found the first victim already silent, and chose the other follower.

**Fix.** A look that ends after the fault's time no longer replaces the one from two seconds earlier. That alone failed again at once, probably because a follower had missed the early look's limit of 0.5 s. So the early look now waits until the last one is due. Machines can still differ if a follower gives one of them no answer for all that time.

**Test.** `TestBug4221ALookThatEndsAfterTheStrikeChoosesNoSecondVictim`.
