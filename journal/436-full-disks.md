# A full disk is forecast, and billed history can give way

**Problem.** When traffic outgrew the disk, billing stopped although the biller had read everything. The only warning came six hours ahead, from the slope of the free space.

**The forecast** compares `--retain` of the last day's traffic with what the disk can hold. The ledger's marks say which entry is a day old, and the segments' sizes say what has been written since. So it keeps no state, and a restart loses no warning. Two other ways were considered, and not built:

- A longer slope of the free space warns falsely throughout a cell's first 35 days, when nothing expires yet.
- The average over the whole log takes weeks to notice growth.

In the seeded test a disk fits 42 days, and traffic then doubles. The warning comes at least 5 days before the disk is full. A forecast by the last hour alone, which is the planted bug, warns at the daily peak.

**`--retain-min`.** Each replica decides for its own disk, as it does for `--retain`, so nothing new is replicated. History begins to give way at 1.5 reserves of free space, before events are turned away at 1, and stops at 2. Dropping all that is older than `--retain-min` would be simpler, and would throw away a month to gain a gigabyte. The first version dropped too much on a busy machine. It rounded up to the end of an unpacked segment, and could act twice on one reading of the free space. Both were changed, and which was the cause is not known.

With no registered reader nothing gives way, since nothing shows that the history was billed. The flag is off by default, because it deletes what `--retain` promised.

**Left.** The horizon for events that are ahead of the watermark still goes by `--retain`. A stall that outlasts the disk's room fills it with unsealed windows, as it does without the flag.
