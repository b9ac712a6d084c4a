# Bug 5113: an edit of a mapping took minutes

**Area.** delivery

**Found by** a model-run test of 0.6.0 on real processes.

**Showed.** One entry listed 20 values for each of six dimensions. After any edit, `deliver` used a whole core and sent nothing.

**Cause.** The check of an edit tried every combination of values, 64 million.

**Fix.** Of the values that the same entries allow, it tries one. That mapping takes seven tries.

**Test.** `TestBug5113ValuesThatActAlikeAreTriedOnce`
