# Bug 5320: a late take ran free if its answer was lost twice

**Area.** trackers

**Found by** a model, in reasoning about its own fix. Only a test in simulated time has shown it.

**Showed.** As in bug 5024, but the agent died again between the client's resumption and its answer to the take.

**Cause.** The first resumption assumed the run's end, so the second found the run unlisted. The take then looked like an old one that is given again.

**Fix.** A resumption is no word of the daemon's. So if it leaves out a run that has had no renew since its last change, the assumed reap has the label text `resume`, and the journal keeps that run listed. Billing treats it as any assumed reap. No request or stored format changes, and 0.6.0 reads the label as it does any other.

**Cost.** A restored journal can list such a run that has since stopped. It is charged nothing more, and stays listed until the daemon's next start.

**Rejected.** Counting any take whose run has only an assumed end would wake dead sandboxes. A new field in the request would mend only new clients.

**Tests.** `TestBug5320…`.
