# Old images, and what the store can tell them

With no [witness](125-a-witness-for-journals.md), the only sign that an image is old is a landed bound above its ceiling. That sign was thrown away in four places.

| Where | Why | Now |
| --- | --- | --- |
| `host adopt` | It sealed before it compared, and sealed journals were exempt. It reported "All 1 of its events have landed" of a host that had saved 101. | It compares first. |
| `journal seal`, then adopt | Sealed copies give bounds of their own, so a high one seemed to prove nothing. | A sealed copy sends its seal with its last event. So if all has landed and the epoch has not left, the bound is not a sealed copy's. |
| An interrupted fork search | The ceiling rises while the image is connected, so the second handshake saw nothing. | The finding goes into `state`. |
| An image from before its epoch began, as a machine image often is | It has no mark, and journals with no mark were exempt. | It has given no bound at all, and is checked as it begins. |

Freezing the floor at the seal would make the second rule simpler, and exact for a snapshot that also has unlanded events. But a sealed backlog could then seal no
window until all of it had landed, and a full store would never make room for it.

**The simulation had excused all of this.** Any block-level image of a host excused every event that the host ever lost. The excuse is now decided when a disk is
destroyed: another copy must be able to go on under the same epoch, and if it has yet to start, the store must have no event or bound beyond it. After
`cell recover` the wide excuse stays, as the survivor may have forgotten all that told the two apart.
In 30,000 seeds the narrow excuse failed five times. Two were the witness's fault. Three were cases that the docs state and the checker had missed, and one of those
led to the last row above. Two later seeds showed one more stated case, and then 15,000 new ones passed.

**A state file from another time.** Opening deleted segments of a later epoch as unfinished work, and so 100 unlanded events when an old `state` was restored.
Comparing fingerprints would prove such a segment to be a copy, but fails when the original has since been damaged. A count is enough: a later epoch's segment is spare only
if the state has asked for that epoch, it ends within what was to be carried, and no mark names it. Anything else stops the journal from opening, before `state.copy`
is rewritten, since that may be the right one.

**Open.** Two clones that are connected at once could be made to part before either has saved an event. Until they differ, the loss of one that is cut off leaves no trace.
