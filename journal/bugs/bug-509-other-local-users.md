# Bug 509: any local user could run a loopback cell

**Showed.** With the packaged `store.yaml`, the user `nobody` read every event and declared a loss.

**Fix.** A loopback port with no TLS asks the kernel which user has connected. See [the decision](../330-loopback-and-other-users.md).

**Tests.** `TestALoopbackPortWithNoTLSIsClosedToOtherUsers`, which needs root, and `TestASocketHasAnOwnerOnlyWhileItIsOpen`.
