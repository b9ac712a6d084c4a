# Bug 3016: the manual said that history cannot be loaded, and part of it was charged

**Found by** a model that tried release 0.5.0 as a user.

**Showed.** With `--max-late 40d`, an agent took 30 days of events. Six days of time and all the meters went onto that day's bill, and the rest was listed.

**Cause.** To the product those are late events, like a returning host's. The biller adjusts running time as far back as a week before its database's first window, and lists earlier time as `before_history`. A run of real processes confirmed it: a run from 3 days ago was charged in full, and one from 20 days ago was listed, with its meter charged.

**Fix.** [The limits](../../docs/reference/limits.md#old-events) now say so. The behaviour stays. Refusing events of over a week would lose the queue of a daemon whose agent was away for that long, which is what a long `--max-late` is for. A host cannot know when its biller's database began.

**Area.** biller
