# When two events have one name

**The problem.** [Names](150-one-name-for-each-event.md) fail for a snapshot of a running machine, and for any copy that release 0.1 made. Such events were given up, with a
declared loss, where the release had landed them. Worse, only the running checksum showed the fault, and that covers one epoch. If the other copy had landed its
events under a *new* epoch, this one took its own for landed, and nobody was told. We had noted that for two unfinished 0.1 forks. Reading it again showed that it also held for
any clone of a running process whose original had been declared lost.

| Option | Against it |
| --- | --- |
| Give up every such event, and declare it | Nothing is unseen, but an ordinary restored image would owe a loss for its last second. |
| Keep a checksum for each run in the ledger | It shows that two copies differ, and not where. The events before that point are shared. |
| Fresh names for the events that differ | A copy of the clone draws others, and they land twice. The seeds had found that once already. |
| The release's search | Copies had to wait for one another, and signal through the bound. That was most of its 1,100 lines. |
| **Compare with the log, and make the new names from the first event that differs** | Hosts read the log again, and retention matters again for these cases. |

What made the last one small is that nobody waits. The ledger already lets one copy land a name. Whoever loses compares, and every copy that holds the same
event derives the same new run from it, so they race for that name in the same way. `model/clones.pml` breaks if the new id is random. Only this option was built.

A branch of 0.1 has other names for events that a twin still holds. The twin finds them by content, takes the branch's names, and gives its later events the
branch's next ones, in case it is still carrying. If that guess is wrong, it is only two events with one name again.

The comparison is an attempt of its own, in place of a hello. So it needs no session, and also serves a journal whose epoch a recovered cell has given away.
It starts at the entry where the journal last saw an event land, and stops once it has passed the events in doubt. A host with no copy never makes one.

**Where no system could tell.** If the log no longer has the other copy's events, or the journal cannot read its own, nothing is left to compare. A checksum that differs, a
name from 0.1, or a run that has gone further elsewhere, then still ends in a declared loss. Any other name is trusted, since the state is exactly that of an ordinary image.

We weighed that again, as it is a loss with no notice:

| Option | Against it |
| --- | --- |
| Declare a loss whenever the log has expired | Nearly every image of a busy host has events that it did not see land. Each old one would stall its cell until an operator declared a loss that is false. |
| Do so only if the journal has more of the run than has landed | It gives up the events that could still land, whenever an image's original died while carrying them. |
| A checksum for each run | It can be checked only by a journal that has all of the run that landed, so it misses every clone that saved less. Replicas apply entries without decoding blocks, so entries would need a sum for each run. It would catch the rest, and is not built. |

**A wrong guess.** The random test failed one seed in 300, with two clones in one epoch. Its clones shared every later random number, and not only their run. That is also what a
machine does if its kernel is not told of the snapshot, until the kernel reseeds.

**A hole in the guess.** A 0.1 branch may have skipped damage, and then an intact twin numbers the events after the gap otherwise. As first written, both landed them. If the branch lands
first, the twin now finds that event later in its own journal, and falls back in step. If the twin does, the branch cannot tell which of its events are shared, and gives up
the rest of its run with a declared loss. The upgrade's first step, to end any fork, excludes both.
