# Bug 4021: A void missed a late meter that a recovery had lost

**Found by** a model that tried voids after a recovery from the archive. No release has it.

**Area.** biller

**Shows.** A late event with a meter was billed after the archive's end, and was then lost with its host. `--explain --meters-from`, `by=sandbox` and a void all left that meter out, and none said so. The void left it charged.

**Cause.** Meters are read from the cells, and were refused only if a window of the range was listed as `resealed`. A late event is stored in the window that it was moved to, so its own window was as before.

**Fix.** They are also refused if the tenant has an adjustment with meters for the range, between a later resealed window and the window that lists it. Refusing for every later resealed window would be simpler, but would take the meters of all earlier time from every tenant.

The biller lists a resealed window with its first close after the recovery. Until then the database shows nothing, even for a meter that was on time. So meters are refused as well while the last billed window is one that the cell has resealed.

**Test.** `TestBug4021AVoidIsRefusedIfARecoveryMayHaveLostALateMeter`
