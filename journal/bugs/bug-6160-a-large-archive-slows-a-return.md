# Bug 6160: a return slows once millions of sandboxes have ended during it

**Open.**

**Area.** biller

**Found by** a model's run of `big-fleet` on 142 machines, with `--memory 8GiB`.

**Showed.** The load ended while two fifths of a return were left, so ten million sandboxes lapsed. Each window of 30 s then took only 2 to 3 million late events, and closed 8 to 19 s late. A slice of 426,000 took 5.6 s. The biller's machine was 85% idle, and read 64 MB a second from the database. A dump of its goroutines showed it looking names up in the archive, which had over 1 GB. The run was ended, so its amounts were not checked.

**Cause.** A slice's late names are spread over most pages of the archive, so each slice that must look them up reads most of it. Why these had to be looked up is not known. One way is that the biller has let go of [departures](bug-6060-a-return-crowds-out-its-departures.md) since the late events' time, but at 8 GiB it keeps about 50 million, which this run should not have filled. Another is that the returning sandboxes had themselves been archived between their hosts' turns.

**Fix.** None has been tried. A filter of the names in each run of the archive would end the first way, at about ten bits a name.

**Test.** `TestBug6160ANewLateNameAsksNoArchiveHoweverManyHaveLeft` shows the first way, and is expected to fail.
