# Bug 2201: an `Alive` that always says yes revived the dead

**Found by.** A model that read the changelog's warnings as faults.

**Showed.** Release 0.3 asked `Alive` only about sandboxes that the daemon had started, so a default of yes was harmless. After an upgrade, a dead sandbox that the history left out was renewed for ever.

**Cause.** The tracker believed any yes.

**Fix.** After a yes for a sandbox that the history leaves out, each tracker asks about a made-up name. A second yes fails the start.

**What failed.** The first fix only warned a daemon with no history. But a history is empty if all its sandboxes have died, and those were then renewed for ever.

**Cost.** A daemon whose `Alive` always says yes, against the manual, cannot start beside listed sandboxes that its history leaves out.

**Tests.** `TestBug2201…` in `host`, and one in each client.

**An outside check.** One of bug 2018's checks has such an `alive`, and is now refused. A copy whose `alive` says no to unknown names passes.

**Area.** trackers
