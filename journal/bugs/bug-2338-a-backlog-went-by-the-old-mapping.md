# Bug 2338: a backlog went to Stripe by the mapping from before an edit

**Found by** a model that tested delivery on real processes.

**Showed.** A tenant was made `unbilled` while `deliver` ran, and was charged 901 tokens 29 s later. An edit between two retries of an outage was missed too. Release 0.4.0 does the same.

**Cause.** The file was looked at only between steps, and one step sends a whole backlog. The first look at a change only noted it, so the next step still used the old mapping.

**Fix.** The file is looked at before each event. A change ends the batch, and nothing is converted or sent until the file has been read. Events that are already on their way, about a second's worth, still go.

**Cost.** One `stat` for each event, and a pause of a second for each edit. A file that changes every second stalls delivery, with an error that names it.

**Test.** `TestAnEditStopsABacklogThatIsBeingSent` and `TestTheFirstTryAfterAnEditFollowsIt`.
