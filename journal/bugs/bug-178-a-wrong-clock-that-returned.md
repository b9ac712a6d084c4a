# Bug 178: a tracker took a wrong clock's return for the right time

**How it showed.** A tracker began under a clock an hour fast, which was corrected. While the agent was down, the clock was an hour fast again, and was corrected again. 6.1 s were billed as 9.3. Found by the promise check.

**Cause.** When the wall clock comes back, the stretches in between are dated by it, as the journal may have missed them. The second step so relabelled the right stretch, and the second correction looked for a match among the labels.

**Fix.** In Go and Python, stretches match by what they showed, from the first that did. A stretch in which the journal has answered is never relabelled. It cost nothing.

**Test.** `TestP9AWrongClockThatReturnsDatesNoChange`, which also replays in Python.
