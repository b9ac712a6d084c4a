# Bug 2202: an early reply ended a Node process

**Found by.** A model that tested the clients from outside.

**Showed.** The agent refused a large body before it was all sent, and the daemon died of an unhandled `EPIPE`.

**Cause.** Node takes its listener off a socket when the reply ends, although a write may still be under way.

**Fix.** The client keeps a listener of its own on each socket.

**Cost.** None.

**Tests.** `bug 2202` in units.test.ts.

**Area.** trackers
