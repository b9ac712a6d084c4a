# A record for partly closed windows

**The problem.** `cell recover --bills` was refused while `--by-tenant` had closed a window for only some tenants, which is whenever a host is absent.
The fallback was an operator's word, one `seq` for an epoch, and that gave up a held tenant's events if they lay between billed ones. It had also
[grown a case for each fault](185-billed-for-some-tenants.md).

| What the biller keeps for such a window | Against it |
| --- | --- |
| The names of the events in the early rows | Tenants alternate, so it is a range for nearly every event. |
| Only how far each tenant is closed | A copy may have landed the event in another window, so a journal's own times do not say which window billed it. |
| **The names of all that it has read of the window, and how far each tenant is closed** | The host must look up each event's tenant, and the welcome carries the held tenants. |

An event was billed if it is among a window's names and its tenant is closed past that window. The names are as few ranges as those of a whole window.
The held tenants go only to a journal that has something to land in those windows. These were weighed on paper; only the last was built.

Names are asked for beside the commit, so a kill can lose those of the last part. Each row therefore says how many events the window's parts had
when it was read, and a recovery takes it only if that is all of them. A restart comes to the part again, and writes the row.

An event with no grant, in a window that is closed for its tenant, needs no new epoch: the grant moves it past the recovery's watermark. Without
that exception the absent host would fork, and its granted events would be moved too. So "closed" goes by the time at which an event would ship.

## The question that stays

A biller other than ours may keep no record. We meant to delete the operator's word with the rest, and looked at what could replace it:

| With no record and no word, an event in doubt on a host that has forked | Against it |
| --- | --- |
| Is left out, with a declared loss | With a generous `--watermark` that is the whole backlog of an intact disk, which the first release landed. |
| Lands in its sealed window | If that closed without it, it is never billed, and a final window has changed. |
| Is moved to an open window | If it was billed, it is billed twice. |

Only the biller's owner has the missing fact, so one question stays, for that recovery alone. Its answer is turned into a record, which the same table
judges. The three cases became one rule: what may have been billed lands in its sealed window, or waits.

We also gave the question one meaning and one ticket (1ca95e7), and took that back. In one seed of 3,000 with a recovery, an unbilled event with an unchecked stamp lay
before two billed ones. The true `seq` then gave it up, where the answer "no image has run" lands all three. That answer must not outlast a fork, so the ticket still says whether there was one.
