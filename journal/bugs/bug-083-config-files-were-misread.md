# Config files were misread in silence

**How it showed.** A second YAML document was ignored, and `max-bytes: 1,0MiB` meant 10 MiB.

**Found by.** The review of release 0.2.0.

**Cause.** Only the first document was decoded, and the parser of sizes drops commas. Likewise, `max_bytes` hid `max-bytes`, a list for a flag that takes one value was joined with commas, and `0.5` bytes meant none.

**Fix and cost.** All are refused. That includes `1,000MB`, as `1,500GiB` has two readings.

**Tests.** `TestFlagsComeFromLineVariableAndFile`.
