# Bug 132: a hold of a lost spell landed in the future

**How it showed.** A host with a full disk took a hold by a clock an hour fast, and rebooted. The hold's event landed an hour in the future. The fix of bug 9 brought this in, so no release has it. Found by the author of the fix of bug 111, in fresh seeds of the simulation.

**Cause.** The token named its clock by the spell's name alone. That spell was never saved, and one of the next boot got the same name.

**Fix.** The token's tag covers the spell's offset too.

**Tests.** `TestP9AHoldOfALostSpellIsNotTakenForAnothers`.
