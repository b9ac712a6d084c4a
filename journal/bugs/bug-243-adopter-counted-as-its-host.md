# Bug 243: an adopter's hello counted as its dead host being up

**Showed.** With `rescue --max-away 2`, two hosts had been adopted, and the program was still run for a third.

**Found by** a full run of the tests on a busy machine: `TestRescueStopsAtMaxAwayThoughHostsGoOneAtATime` failed.

**Cause.** The leader gave `host_up` for any hello that waited for its welcome, an adopter's too. A survey during that commit, which took seconds on a slow disk, made the rescuer take the host for back and stop counting it.

**Fix and cost.** Only an agent's hello counts, as was already so for sessions and refusals. No format or protocol changes.

**Test.** `TestOnlyAnAgentThatWaitsForItsWelcomeShowsItsHostUp`.
