# Bug 2452: an exported range named no losses or drops

**Found by** a model that tested the readers, as a lead.

**Showed.** `read --window` said that a lost host's events may be missing. `read --from --to` over the same times said nothing.

**Cause.** The command took losses only from the manifest of `--window`.

**Fix.** A range gathers them from the manifests that it already lists at its start, and from the notices and seals that it then reads. It names those that overlap its times and match its `--host`. A read from `--cursor` lists no manifests, so it names a loss that was declared before the cursor only when it reads the seal of one of its windows.

**Cost.** None to measure.

**Test.** `TestARangeNamesItsLossesAndDrops`.
