# Bug 373: a recovery from a survivor overwrote the archive's later end

**Showed.** A retired host's events were archived, and the survivor lacked them. The archiver ran on through the recovery. When the operator turned to the archive, it gave the survivor's shorter life, and 0 to 500 of 1,000 events were billed.

**Found by** a tester, a model.

**Cause.** The archiver took any unconfirmed life that came from the archived one, wherever it parted from it. Four checkpoints later the earlier life's were pruned.

**Fix.** It reads the archived entries past the parting. If any has an event, it refuses that life until it is confirmed, and its log and `/readyz` advise the restore. Comparing only the indexes was considered and not built: an idle cell's last entries would stop it for nothing.

**Cost.** During such a recovery nothing is archived until it is confirmed.

**Test.** `TestAnUnconfirmedRecoveryLeavesTheArchiveItsLaterEvents` fails without the fix. The tester's script bills 1,000.
