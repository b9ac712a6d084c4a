# Bug 2113: a saturated biller made no provisional rows

**Open.** Found by CI, in a test that froze the leading biller in each of its transactions.

**Showed.** The test "gave up waiting for new provisional rows" under the race detector.

**What was fixed.** Bugs 2035 and 2036 each gave that symptom. Their own tests freeze and cut off a leader as it stores provisional rows, and held 20 times under the race detector.

**What is left.** With those fixes the test passed four runs. It failed a fifth, on saturated cores, before anything had been frozen. The likely cause is that a biller makes provisional rows only when it is idle, and that one never was. That is not proven. No closed window was late or wrong.

**Test.** None. The test was never part of a release, and it fails too rarely to be marked as an expected failure.
