# Bug 701: a rerun whose input ended early saved its events again

**Showed.** The second run's input ended before the place that the first run had reached, as a failed download does. It was taken for new events.

**Fix.** An input that ends among the sent events, with none known to differ, saves nothing and exits 1.

**Test.** `TestAnInputThatEndsWithinAnInterruptedOneIsNotSavedAgain`.
