# What a tracker cannot know

Some open bugs have two histories that give a tracker the same calls at the same times, and need different bills. No change to the tracker bills both rightly.

| One history | The other | Bug |
| --- | --- | --- |
| A meter with a coarse time and no id is retried after a failed call or a restart. | An equal meter is new. | 1085 |
| A sandbox is restored just after its host's boot. | It is restored just before its daemon returns. | 2224 |
| A sandbox dies just after its last renew, and its host then reboots. | It runs until the reboot. | 2207, 2224 |
| A bare time was read from a wrong clock that nothing saw. | It was read from a right clock, and reported late. | 2207 |
| `Alive` wrongly says no for longer than the lease, and then yes. | The sandbox died, and the yes is about a run whose take has yet to be recorded. | The manual says that this time is free. |

Refusing the first row would refuse honest retries, or [every coarse meter](610-which-meters-are-the-same.md). Listing the others would mark every healthy reboot and every late change.

For these bugs the evidence could be kept. Each design was weighed, and none was built.

| Bug | Design | Obstacle |
| --- | --- | --- |
| 2001 | A meter's id always covers its uptime, and the journal also indexes the plain id. | After a restore, a history with less exact uptimes would be billed twice, which is likelier than the bug. |
| 2001 | The reading lands as a label. | Readers see it, and copies that got two meters in different orders must match them by it. |
| 2208 | The biller gives a meter its sandbox's dimensions. | It sums meters before it knows any sandbox's terms. |
| 2209 | A copy lists the sandboxes that it reads from the cell. | A clone must not end its original's sandboxes. |
| 2210 | The list keeps the last renew of a run whose end was assumed. | It forgets a stopped sandbox after five minutes. |
