# Bug 6063: a biller blamed a cell for its own loading

**Area.** biller

**Found by** a model-run `fleet-return` on 64 machines.

**Showed.** A restarted biller loaded for 100 s, and then warned that it was waiting for a cell's watermark of 1970.

**Cause.** The minute of quiet counted from the start of the process, and only a watermark above that of any earlier pass ended it.

**Fix.** It counts from the start of the folding, and by that pass's own watermark. The warning itself now [asks the cell](bug-5907-the-log-blamed-a-healthy-watermark.md).

**Cost.** None.

**Test.** `TestBug6063ABillerBlamesNoCellForItsOwnLoading`.
