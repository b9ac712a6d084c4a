# Bug 3980: a changed label charged a pod after its end

**Area.** collect

**Found by** a model that used the collector with a real API server.

**Showed.** A pod's label or its node's changed while the collector was away, and the pod ended. It had run for 11 s and was billed 25. The collector dated the new dimension when it saw it, and an end cannot come before the last change. So the charge ran until the collector's return, however late. A kubelet's late status did the same under a running collector: 23 s for 7.

**Fix.** A pod keeps the dimensions with which it was first billed, as it keeps its tenant. So a new `--dimension` applies only to later pods.

**Not chosen.** `managedFields` dates a pod's new label, but not its node's, and the late status would still be overcharged. A saved resize cannot be taken back, since a stop stands only up to the next change.

**What is left.** A resize of a pod that has no `managedFields` is still dated when the collector sees it.

**Test.** `TestALabelThatChangesAddsNoTime`.
