# A second meter with the same time was confirmed and dropped

**How it showed.** Two meters of one sample were both confirmed, and the second was billed 0. Found by the review of release 0.2.0.

**Cause.** They had one id. The tracker took `id_conflict` for "saved under another lease".

**Fix.** The first change with a sandbox, step and time keeps the id that 0.2.0 gave it. A later meter or resize with other amounts gets an id that covers them. The history and
the last 32,768 changes say which is first. A conflict that they do not explain is tried under the listed lease, and is then an error. So is a second take or stop with other amounts.

**Cost.** A few megabytes. A daemon that gives a meter again with other amounts is charged for both, and one that reorders two such meters in its history has one charged twice.
In the history a conflict still means "saved", since the journal does not say under which lease.

**Tests.** "two meters of one time", "a meter that the history left out" and "a second end" in `TestATrackerSavesOnlyWhatRan`. `TestAChangesIDIsFixed` is unchanged.
