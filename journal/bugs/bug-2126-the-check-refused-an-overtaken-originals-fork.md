# Bug 2126: the black-box check refused the fork of an original that its clone had overtaken

**Found by** the scenario `lines-sliced`, seed 743311, on commit 58fadce6 and a busy machine.

**Showed.** "P6 left or fenced with no operator": h4 had fenced its own epoch 1.

**Cause.** The check was wrong. The original was cut off and cloned. The clone landed epoch 1 up to event 1034, and the next 11 under epoch 2. The original came back and went on under epoch 3, as the manual's [Forks](../../docs/reference/journal.md#forks) says. It owned epoch 1, which then owed nothing, so the cell fenced and retired that in the host's name. The check allowed such a retirement, but not its fence.

**Fix.** A host may fence an epoch as it enrols a new one, if an event of the old one, sent before the journal was copied, has already landed under an epoch between the two.

**Tests.** The same record passes. A new planted fault is caught: a copy fences its original as it forks.

**Area.** checks
