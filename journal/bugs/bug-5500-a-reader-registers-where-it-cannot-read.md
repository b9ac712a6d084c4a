# Bug 5500: a reader could register at a cursor that cannot be read

**Area.** readers

**Found by** a model that read the code for other cases of [bug 5400](bug-5400-a-cursor-expired-after-its-opening.md). No release has this bug.

**Showed.** Just after retention had dropped a segment, `PUT /v1/readers` took cursors for which a read answered `cursor_expired`. The reader was told that its events were kept, and its position held retention.

**Cause.** A registration asked only whether the cursor's entry was retained, and not whether its definitions were.

**Fix.** It makes the same check as a read. An entry that is only damaged refuses no registration.

**Cost.** Each registration reads the head of one entry, once retention has dropped anything.

**Not a bug.** `plimsoll windows` also lists windows in that stretch. It lists each window whose seal is retained, as 0.6.0 does, and those manifests are right.

**Test.** `TestBug5500AReaderCannotRegisterWhereTheDefinitionsAreGone`
