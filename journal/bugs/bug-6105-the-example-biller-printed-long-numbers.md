# Bug 6105: the example biller printed integers that a reader may round

**Area.** examples

**Found by** a model that read the example.

**Showed.** An amount beyond 2^53 − 1 was a JSON number, where `plimsoll bills --lines` prints a decimal string.

**Cause.** The example printed `big.Int` as it is.

**Fix.** It prints such an amount as a string.

**Cost.** None.

**Test.** `TestBug6105…`.
