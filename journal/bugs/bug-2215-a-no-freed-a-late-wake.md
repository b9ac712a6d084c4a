# Bug 2215: a no about an earlier run freed a late wake

**Found by.** A model that tested these fixes from outside.

**Showed.** A daemon heard late of a hibernate and a wake, and `Alive` said no between hearing of the two. The woken run was free until that no.

**Cause.** The `missing` note lay inside the new run, over a lease after its wake.

**Fix.** At the first yes after such a take, the tracker renews the sandbox on either side of the note.

**Cost.** None.

**What is left.** The time is still free if the tracker restarts, or the sandbox changes again, before that yes.

**Tests.** `TestBug2215…` in `host`.

**Area.** trackers
