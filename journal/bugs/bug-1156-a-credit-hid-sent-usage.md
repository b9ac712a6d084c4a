# Bug 1156: a credit hid usage that a lost state had sent

**Found by** a model that was testing delivery after release 0.4.0.

**Showed.** Usage and a credit cancelled in a summary, so a new state took the total for agreement, and sent the usage again.

**Cause.** A total was taken as evidence about single events.

**Fix.** The state stops with `state_lost`, and totals are compared after a person has answered; see [entry 630](../630-a-stripe-state-cannot-be-rebuilt.md).

**What failed.** Distrusting totals with both signs still left events that cancel within a minute.

**Cost.** A lost state needs a person.

**Test.** `TestInvoicesEqualTheBillsWhateverFails`, whose stories now have both credits and losses. In case the witness is lost too, the first minute must also agree: `TestACreditHidesNoUsageThatWasSentByAStateLostWithItsWitness`.
