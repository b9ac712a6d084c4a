# Bug 2381: the rescuer advised a flag that it lacks

**Found by** a model that tried other fixes from outside. It was never released.

**Showed.** A container's agent had no `--witness-dir`, and was killed. The rescuer refused its sound journal at every try, and said to give `--witness-dir`.

**Cause.** The fix of bug 2369 passed on the agent's message.

**Fix.** The rescuer's message has the `host adopt` command, and says when it is safe.

**Cost.** The watermark still waits for a person. A rolled-back volume looks the same, and adopting that would lose events with no mark.

**Test.** `TestAJournalThatHasLostItsWitnessesIsRefusedWithACommandThatAdoptsIt`.
