# The transcript is abridged

**Problem.** At two million events a second the transcript was 70 MB/s of the cells' blocks. It filled the database ([bug 3660](bugs/bug-3660-transcripts-fill-the-database.md)), and when the database fell 7 s behind, the close waited for the whole state.

## What a committed bill relies on

| After | Later bills need | Who has it |
| --- | --- | --- |
| A restart, or a log that has expired | The events since the last save | The cell, which could keep them for the biller's position |
| A lost cell, or one recovered from an older archive | Every take, stop and change of terms in the closed windows. For each running sandbox, that its lease never lapsed, and its last renews. | Only the biller. If that is killed too, only its database. |

So the transcript is for the second row ([journal 621](621-a-checkpoint-with-every-close.md)). It need not give the closed windows' bills again, only the state after them. Ids, labels, the amounts of meters and the names of usage events can go.

## The options

Sizes are for a window of 30 s with ten million sandboxes. Those marked † are estimates.

| Option | MB | Verdict |
| --- | --- | --- |
| Blocks, as before | 2,100 | |
| None, and the cell keeps its log from the last save | 0 | It gives up bugs 2031 and 2032: a cell that is destroyed while the biller is down would change later bills. |
| The state at each close | 1,000 | 4 s to make and 9 s to send, before the commit. |
| A log of the changes to the state | 300† | Loads would be quick. But a standby's state differs in its steps and its archive, so it could not go on with the leader's log. |
| Numbered blocks, with their tables | 400† | It ties the database to the cells' format and generations, and does nothing for hosts that do not number. |
| Renews that link to a step in the saved state | 300† | The step may be in the archive, as for a host that renews after another's adopt. Finding it there takes the name. A link that fails would leave a database that cannot be loaded. |
| **Renews that link to an event of the same window** | **450** | Chosen. |
| The same, with links across the windows between two saves | 330† | A takeover would have to know where the leader's links may lead. |

A link counts seqs back, so a standby's events can link into the leader's stretch. The folder has each link already, for the trails. The price is to name every sandbox once in each window, which is half of the bytes.

## What else changed

- The state is saved after a close once the transcript is as large as the state is in memory: every third or fourth window here.
- A transcript that the database is slow to take waits in a scratch file. It is given up only when a save would be shorter.
- A backlog is abridged like any events, so a host's return needs no save unless it outweighs the state.
- Late events no longer need a save ([bug 3841](bugs/bug-3841-a-late-event-made-a-close-wait.md)).
- A large state's hour has its last 100 s in the transcript, in four legs, where it had 25. A save takes 14 s on a link of 1 Gbit/s, so the close had depended on one save going well, and on the leader outliving it. A standby that takes over, or a leader whose transcript has a gap, now begins again with the next leg.
- A load bills each window as soon as it has read it, and fetches pages meanwhile.

Abridging takes 0.10 µs an event, and compressing it 0.05. Copying and sending the blocks had taken about as much.

## What failed

- The first bound compared the transcript with the book alone. In a rush of new sandboxes the book is still empty, so the first window waited for a save. The open slices count now.
- The first seeded test compared the steps of two folders. They differ when one drops a track sooner, which changes no bill. It compares the events now.
- A set's number can be freed and given to another set between two renews, which would then look alike. Sets are now held to the window's end.

## What still waits for a save

Rows that close early by tenant; the first window after a recovery; and a backlog that outweighs the state.
