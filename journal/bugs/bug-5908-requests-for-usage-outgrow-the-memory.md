# Bug 5908: requests for live usage outgrow the biller's memory

**Area.** biller

**Found by** a model that asked a real biller for usage from many clients. Release 0.6.0 has it too, at a third of the size.

**Showed.** 150 requests at once for a tenant of 9,000 lines took the biller from 80 MiB to 2.3 GiB or more, under `--memory 1GiB`.

**Cause.** The requests shared a preview, but each then summed and encoded it at once. Only the reading of closed windows took turns, and nothing bounded the replies that waited for slow clients.

**Fix.** A request keeps its turn until its reply is encoded, and one for a large open window takes a turn too. While 32 MiB of replies are unread, a further large one gets 503. The same case now peaks at 155 MiB, and answers every request.

**Cost.** Large replies are made two at a time. That was not timed.

**Test.** `TestBug5908OnlyALargeViewWaitsForATurn`, `TestBug5908UnreadRepliesAreBounded`.
