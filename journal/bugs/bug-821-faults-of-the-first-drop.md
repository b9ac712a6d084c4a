# Bug 821: faults of the first version of the drop

None was released. `TestP11` in the seeded simulation found all but the last two.

| Fault | Fix |
| --- | --- |
| A recovered cell enrolled a forgotten epoch and named it in one entry, which no replica could apply. | The enrolment itself says that the epoch may be dropped. |
| A requested epoch could be dropped while its local parent was still confirming appends. | The hello says that the number of such events is unknown. |
| After a recovery without the bills that forgot a drop, unconfirmed events landed in windows that had closed without them. | Such an epoch counts as forked, and waits for an operator's word. |
| A retry of a forsaken event landed twice if a copy had landed the first. | The recall remembers the copy's id. |
| An append returned a wrong clock's time, and not the corrected time that landed. | The journal reads such events back. |
| A restored backup owed a loss for events that had landed, and a copy's request for an epoch could never be dropped. | Neither needs an operator now. |
| A restart in the middle of a change of mode let appends into the old epoch. | Appends pause for a requested change too. |
| `plimsoll append` took `not_landed` for a refusal, so a second run saved the events again. | It resumes, as after no answer. |
