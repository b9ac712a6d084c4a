# Bug 109: a test looked before a copy had enrolled

**Showed.** `TestP1ACopyComparesWhatItSharesWithTheLog` failed once in five runs on a busy machine: an event that the copy had saved had not landed.

**Cause.** The test took a watermark past the present for proof that all had landed. That holds only for producers in the minimum. A copy saves at once, but has an epoch only after it has compared its events with the log, and meanwhile the original keeps the watermark going. The cell cannot wait for a copy that it has not heard from.

With the copy kept away, the old check failed in the same words. Once the copy was let in, the same event landed, moved, with its own time in `reported_time`. So the test was wrong, and the system was not.

**Fix.** The test first waits for the copy's epoch, and then makes every check that it made before. A second variant keeps the copy away until the watermark has passed its events, so the order that failed is now tried in every run.

**Who found it.** The review of release 0.2.0, by a model.
