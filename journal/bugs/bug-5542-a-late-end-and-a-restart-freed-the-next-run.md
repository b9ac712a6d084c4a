# Bug 5542: a late end and an agent's restart made the next run free

**Area.** trackers

**Found by** a model that tried to break the fixes of bugs 5020 to 5032 on real processes.

**Showed.** A daemon recorded a run's end just after the next start. Its agent later restarted, and 1.1 s were charged for 12.7. The fix of bug 5032 had caused that.

**Cause.** The clients took any confirmed stop to mean that the sandbox no longer ran, and left it out when they resumed. The agent then took that for the daemon's word, and let the real end prove nothing.

**Fix.** A late stop changes nothing in a client unless the agent says that the sandbox has stopped. For the clients of 0.6.0, a stop still counts if a resumption left out a run that the journal listed.

**Cost.** None that was measured.

**Rejected, and what is left.** With a client of 0.6.0 and no `alive`, a second restart of the agent still makes that run free. It is listed as `unwatched`.

**Tests.** `TestBug5542…`, and the tests of that number in both clients.
