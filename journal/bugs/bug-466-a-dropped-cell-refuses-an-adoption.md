# Bug 466: a recovered dropped cell refused the adoption that its `--confirm` asked for

**Showed.** The survivor had never heard of a host whose events were billed before the drop. After `--bills`, its adoption was refused, and `--confirm` asked for that adoption.

**Found by** a tester, who was trying the fix of [bug 441](bug-441-a-restored-cell-forgot-its-drop.md). That fix caused it.

**Cause.** `--bills` marks the cell as dropped again, and a dropped cell enrols nobody.

**What changed.** Only the manual, which now has the way through: let hosts in, adopt, give `--bills` again, and confirm. The tester ran those steps, and every event landed. No bill changes and nothing is lost, so the code is as it was, and there is no test.

**Area.** store
