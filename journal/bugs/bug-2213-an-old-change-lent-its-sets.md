# Bug 2213: an old change lent its sets to a new one

**Found by.** A model that tested these fixes from outside.

**Showed.** A saved resize with GPUs was given again in one request with a new resize, which was then saved with those GPUs. An old start lent its dimensions to a meter in the same way.

**Cause.** The new event was made before the journal had shown the other change to be old.

**Fix.** A resize leaves the sets that it keeps to the biller while any change of its sandbox may be old. A meter waits for the answer to a change that looks old, and gets its dimensions anew if that is taken back.

**Cost.** One more append for each such meter.

**Tests.** `TestBug2213…` in `host`.

**Area.** trackers
