# Bug 2201: an `Alive` that always says yes revived the dead

**Found by.** A model that read the changelog's warnings as faults.

**Showed.** Release 0.3 asked `Alive` only about sandboxes that the daemon had started, so a default of yes was harmless. After an upgrade, a dead sandbox that the history left out was renewed for ever.

**Cause.** The tracker believed any yes.

**Fix.** After a yes for a sandbox that the history leaves out, each tracker asks about a made-up name. A second yes fails the start if the daemon gave a history, or the sandbox is from release 0.3.

**What failed.** Refusing every such `Alive` was rejected. A daemon with no history, whose sandboxes stop only when it says so, is billed rightly with it. That daemon gets a warning.

**Cost.** None.

**What is left.** A daemon that keeps a history, and has an empty one because all its sandboxes died, gets only the warning.

**Tests.** `TestBug2201…` in `host`, and one in each client.
