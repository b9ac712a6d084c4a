# Bug 636: the list lost a late resize that an assumed reap had overtaken

**Showed.** One tracker assumed a sandbox's end. The next had it running, with a resize from before that reap. The list passed over the resize, so a third tracker with no history renewed the sandbox at its first size.

**Fix.** The list takes a late change's terms whether a renew or an assumed reap has overtaken the change.

**Test.** `TestBug636TheListKeepsAResizeThatAnAssumedReapOvertook`.
