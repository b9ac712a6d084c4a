# A CA that replaced one of 0.2 signed a revoked key

**How it showed.** The old CA had no `revoked/` to copy. The new one signed the stolen machine's request, and that key was served.

**Found by.** A tester, which is a model.

**Cause.** A list gives serial numbers and no keys, and the new CA was silent about a serial that it had no copy of.

**Fix.** The old CA's whole directory goes into the new one as `previous`, where its records and list are read. Without that, a CA that holds another Plimsoll CA's list, and no copy of some certificate in it, signs no request, and names the step.

**Cost.** A new step in replacing a CA. Copying `issued/` as well would have mended this input, but not bug 229.

**Tests.** `TestACAThatReplacesOneOfTheSecondReleaseSignsNoRevokedKey`.
