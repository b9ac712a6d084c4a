# How far behind a reader is

With the biller stopped for 90 s the page said "Keeping up", and no alert fired. A biller that had been tried
on a throwaway database pinned retention until the cell stalled, and nothing named it.

The cell knows one thing of a reader: its cursor. A healthy biller's cursor waits at the first event of the
open window, so with hourly windows it is up to an hour old.

| Measure | Fault |
| --- | --- |
| The cursor's age | Any threshold under an hour alerts on a healthy biller. It also grows in a stall of the cell, for which the biller is not to blame. |
| The watermark less the watermark at the cursor | After a stall, the open window's first event landed under a much older watermark. A biller that has closed everything looks hours behind. |
| The reader reports `closed_through` | Exact. But it changes a stored entry, and every outside biller would show nothing until it was changed too. |
| **How far the watermark is past the end of the window that the cursor's time is in** | Chosen. It needs nothing new, and is zero for any reader that has closed all that is sealed. |

The last was built first. The cursor's time comes from the marks that retention already keeps. It is rounded
up, and 10 s is added because an event can land that far ahead of its time. So the measure errs low, which
suits an alert. With one-second windows a stopped biller shows after 11 s, and the page's headline turns
after 21. With hourly windows it shows once a window has sealed, which is when a bill is first late.

That was not enough. The reference biller came to register its last checkpoint, which with a large state can be four
minutes before a window that it has closed, so it would have alerted every hour. A reader may therefore also say how
far it has closed. The leader keeps that in memory and not in the log: it decides nothing, and is repeated every 5 s.

The biller serves its own metrics as well, since it alone knows that it has read a window and cannot commit
it. That needed a reader's certificate to be usable by a server, which `--addr` now allows. A client checks
the server's role, so such a certificate cannot pose as a replica.

## The page

The page was drawn by one chain of requests, so the first failure left the rest as it had last been: the
dead replica stayed the green leader. Now each part asks by itself, and the headline is computed only from
parts that are fresh. A part is stale when its request has failed or has been outstanding for 3 s. The age
of the last answer would be simpler, but a browser runs a hidden tab's timers once a minute, and the tab's
title would call a healthy cell stale.
