# Bug 2352: in a container, a rolled-back journal lost events in silence

**Found by** a model that read the limits of release 0.4.0.

**Showed.** With default settings, both witnesses are among a container's own files, and a new container has neither. A volume that was rolled back while its host was cut off then passed for the original.

**Cause.** A missing witness stopped nothing.

**Fix.** A journal with default places does not open once those have shown that they keep no witness: both are gone, and either the kernel's boot is the same, or no place is on a lasting file system. The first start warns of such places. `plimsoll up` then keeps the witness in its own directory.

**Not chosen.** Refusing the first start would rest on a guess, since an overlay can last, and would stop a container that never restarts. Going on as a copy would need a declared loss after every restart.

**Cost.** An agent in a container needs `--witness-dir`, or its next container exits. So does one that is given to another user with no reboot.

**Test.** `TestP1AJournalWhoseDefaultWitnessesDoNotLastIsRefused`.
