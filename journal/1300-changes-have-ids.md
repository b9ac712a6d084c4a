# Changes have ids

**Problem.** The tracker told meters apart by their times, their amounts and 15 bits of an uptime, and took their dimensions from the host's past. Fourteen bugs came of that, and five stayed open, since [no evidence decides them](613-what-a-tracker-cannot-know.md).

**Choice.** A change with meters needs an id and dimensions. Any change may have an id. The stored id is a hash of the tenant, the sandbox and that id, and the journal's ordinary rule applies: another time or other amounts are a conflict. No client makes an id up, since a rebuilt history would get another.

| Question | Options | Choice |
| --- | --- | --- |
| A history rounds the time of a named change | Ignore times, or compare them | Compare, with a second of slack in a history. Ignoring them would take a reused id for a retry in silence. |
| A history has a change that is refused | Log it, or fail the start | Fail, unless it is only too old. A log line would lose its meters. |
| A, B, A at one time, with no ids | Count the third, ignore it, or refuse it | Refuse, unless B is given again after it, as in a request that is sent twice. Both readings then agree. |
| A meter of 0.5.0 in a history, with no id | Only recognise it, or save it too | Save it by its time and content, with the dimensions that the history gives. If it gives none, the meter must be known already, or the start fails. |
| A client of 0.5.0 | Serve it, or refuse it | It gets 503, which it retries. Any refusal of a change would make it drop that change. |

Release 0.5.0 could have saved one change under any of several ids. The tracker lists them with the event, and the journal looks each up. A heard note then also goes to the old id's tag. All of that is in `tracker/former.go` and `trackerid/former.go`, and can go once no history has changes from 0.5.0.

**What failed.** The first list let any later equal meter match the exact id, so a third one that was never saved was lost. The test that runs 0.5.0's binary found that in one of 300 lives. A named start also matched the plain id of an earlier, unnamed start of that second. It no longer does once a stop has undone that one.

**Left.** Two equal meters of 0.5.0 with no id, and the same time and uptime, are one meter, as they were. [Bug 3403](bugs/bug-3403-reordered-meters-doubled-in-an-upgrade.md) has equal ones in another order.
