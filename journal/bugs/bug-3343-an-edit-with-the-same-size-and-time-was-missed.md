# Bug 3343: an edit that kept the mapping's size and time was missed

**Showed.** With `unit: 10` changed to `unit: 20` and the time kept, usage was sent in the old unit until a restart.

**Cause.** Only the file's size and time were compared.

**Fix.** The text is compared too, before each page.

**Test.** `TestAnEditThatKeepsTheFilesSizeAndTimeIsFollowed`.
