# Bug 5921: a dated stop just before a power cut was listed as `unwatched`

**Area.** agent

**Found by** a model-run test on real processes. 0.6.0 has it too.

**Showed.** After a power cut, a history gave a stop with the old boot's uptime. The amount was exact, and the bill listed the sandbox.

**Cause.** The journal's last sign of life is up to a second old when the power fails, and any later time had no boot.

**Fix.** A time keeps its boot for up to `--max-skew` after that sign, if its uptime names the boot and shows no step of the wall clock.

**Cost.** A suspension of under `--max-skew` in just that time would be charged with no mark.

**What is left.** A later change is still listed. Its agent died well before its machine, and an uptime counts a suspension as it does running time.

**Test.** `TestBug5921…`.
