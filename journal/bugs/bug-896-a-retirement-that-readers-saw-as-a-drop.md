# Bug 896: a retirement that readers saw only as a drop

A host sealed its journal, and was dropped before the seal landed. All its events had landed, so `Retire` succeeded. Readers saw only `dropped`, which says that usage may be missing. The simulator's check of P6 found it.

Such a journal now enrols an empty epoch and retires that, as it already did if it had events to carry. An error from `Retire` would have made a wipeable disk look unsafe. `TestP6AHostThatIsDroppedWhileItRetiresIsSeenToRetire` fails without the fix.
