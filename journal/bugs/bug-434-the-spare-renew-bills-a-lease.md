# Bug 434: the spare renew of a repeated change landed at a wrong clock's time, and billed a lease

**Showed.** A resize was dated by a clock that was 600 s slow, and landed at its true time. A cut-off image was given it again. The recall left it out, but the renew that went with it landed, 600 s early. 7.6 s were billed as 37.6.

**Found by** a tester who read an attempt at the rest of [bug 304](bug-304-redated-change-lands-twice.md), which had brought it in. No release had it.

**Cause.** That renew had the change's uncorrected time and an id of its own, and nothing tied the two.

**Fix.** The attempt is undone, since the repeat that it prevented bills nothing. A recall could instead have left the renew out with its change, if the landed time differs. That was not built: it needs the landed time of every repeat, in both of the recall's walks.

**Cost.** Bug 304 is open as it was.

**Test.** `TestAResizeByAWrongClockThatIsGivenAgainToACutOffImageBillsNothingMore`.
