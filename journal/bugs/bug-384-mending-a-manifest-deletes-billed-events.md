# Bug 384: mending a manifest deleted the archive's only copy of billed events

**Showed.** A recovery had lost a billed window's events. The manifest of the billed version was damaged, and was deleted as the manual says. The archiver then deleted the intact events beside it, and `verify` passed.

**Found by** a tester, a model.

**Cause.** Events with no manifest were taken for a stray, whether or not they may have been billed.

**Fix.** If an earlier life may have billed the window, they get a manifest, with the count and digest that the file itself gives. That also covers an archiver that was killed between the two files. A file that cannot be read, or that differs from its name, stops the windows with an error that names it.

**Cost.** That manifest has the cursors and losses of the window's second version, since the first's are gone.

**Test.** `TestMendingAManifestKeepsTheEventsThatARecoveryLost` fails without the fix. The tester's script passes. Nothing else was tried.
