# Bug 6034: retention missed a pass that began after the biller's position

**Area.** store

**Found by** a model that traced bug 5108.

**Showed.** Only in a test. A host left just before a window's end, and the window was cut without it. When the host's return sealed the window, retention could drop it before the biller had billed the late events. With a `--retain` shorter than a window, an adjustment could then be listed as `not_retained`.

**Cause.** The cell kept the windows that were unsealed at the biller's position, if a host was passed there. That position is the first event of the next window, which lands 2.5 s before the host is passed.

**Fix.** Each mark says in which window late events fall due. The cell keeps the unsealed windows of the first mark whose late events the biller has not closed. A mark of release 0.6, or a reader that does not say how far it has closed, goes by the position as before.

**Cost.** Two optional fields in a mark, which release 0.6.0 ignores. Retention looks through all the marks, a few thousand at most.

**Tests.** `TestBug6034RetentionKeepsAWindowThatWasCutAfterTheBillersPosition`, and the simulation's check of bug 6030.
