# The agent against the release

**Problem.** The agent seemed 15 to 30% slower than the release, and readers by a third. But the release's figures were from another machine. Taking turns on one, readers were level, and appends 10 to 25% slower.

We had blamed `noteSandboxes` for decoding blocks under the lock. It decodes only the runs that filled a record, which did not show in any profile. What did:

| Cause | Change | Kept |
| --- | --- | --- |
| A list of 16,000 sandboxes was saved under the lock after every segment: 0.27 s of CPU in one run | It waits until replaying would cost as much (`5922faa`) | Yes |
| The live heap had grown to within about 4 MiB of the memory limit, so the collector took twice the release's CPU. No benchmark inside a test process can show this | A limit of 40 MiB in place of 32 (`3781f5b`) | No |
| Ids and contents were hashed under the lock | Go appends hash first (`73c42b3`) | No |

| Medians of three, thousand a second | Before; the release beside it | With all three; the release beside it |
| --- | --- | --- |
| Go | 1,071; 1,251 | 1,061; 1,171 |
| HTTP, one client | 257; 293 | 234; 287 |
| HTTP, four clients | 460; 612 | 509; 561 |
| Single requests | 29; 33 | 27; 31 |

Only four clients gained. The higher limit also took the agent to 73 MiB with a day of ids, and to 75 under the largest requests. We had not run that test before landing it.
The filters now have 12 MiB in place of 16, and a merge drops its sources' filters before it reads the new one. Less must be live, or less garbage made: an event makes about 370 bytes.

The rest is the price of safety. A commit made two writes and now makes six, and a `stat`: two for the [log of ids](116-ids-for-a-day.md), two for the [witnesses](125-a-witness-for-journals.md), and the check that
the segment [still has its name](127-files-that-lose-their-names.md). One client waits for each of them in turn. [Performance](341-the-figures-of-three-releases.md#one-agent-and-one-reader) has the figures.
