# The advice after `read --from` dropped that flag

**How it showed.** A host returned with 40 events from before the range, and going on as advised gave 50 for a range of 10.

**Found by.** A tester, which is a model.

**Cause.** The advice took the cursor to stand for `--from`. Earlier events can land after it while the watermark is below that time.

**Fix.** Advice with a cursor always repeats `--from`.

**Cost.** None.

**Tests.** `TestGoingOnAsAReadAdvisesGivesNothingFromBeforeItsRange`.
