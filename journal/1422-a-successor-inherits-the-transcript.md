# A successor inherits the leader's transcript

**Problem.** A close needs a checkpoint at its window's end. A standby's recorder holds only a few seconds of a large fleet's events, so its first close waited for the whole book to be made and written. With ten million sandboxes, release 0.4.0 closed 9.2 s late after a kill. The goal is 3.5 s.

| Option | Verdict |
| --- | --- |
| The standby writes a transcript too | It doubles the database's load, and a standby could then block the leader. |
| The standby keeps the window's transcript in a scratch file | Up to 2.3 GB to write at the takeover, which is more than the book. |
| The leader commits a checkpoint each second | Each is a commit that a window may wait for. |
| **The leader's streams say how far its transcript is whole** | Chosen. It costs one more column in an update that each stream makes anyway. |

The successor's first checkpoint then has two stretches, which meet in the middle of a window. A standby's recorder now lets go of its oldest pages, and not of all, so it has the seconds since the leader fell silent. A restart inherits too, and so does not write again what it reads again.

**What failed.**

- A replay joined grains across the point where the stretches meet. The seeded test found that beyond its first nine seeds.
- At the worst moment, between a window's end and its commit, the streams had already gone on to the next window. They now tell of a window until it is committed.
- A new standby poured its transcript into a queue that nobody served, and so found that queue too long at the takeover. Only the benchmark showed these last two.
- On 18 machines with ten million sandboxes, the takeover still closed after 17 s, and the next window after 25. The standby had flagged late events ([bug 3520](bugs/bug-3520-a-standby-went-by-its-own-last-save.md)), probably in windows that the leader had closed, and it wrote no transcript during the save that followed. It now forgets the closed windows, and pours during a save. That run was not repeated. A late event that reaches back from the open window still makes any close wait for the state.

**Figures.** `BenchmarkFleet`, one run each, on four cores of a busy machine, which held both billers and PostgreSQL.

| Case | Sandboxes | Close, s | Parts |
| --- | --- | --- | --- |
| `frozen-distant`, with no inheritance in effect | 1.6 million | 8.5 | 2.5 s to make a checkpoint |
| `frozen-distant` | 1.6 million | 4.8 | About 1 s to bill the last slice, 1 s until the leader froze, 1.7 s to take over, and 1.1 s to commit |
| `killed-distant`, with no standby | 2 million | 9.9 | 1.1 s to load, 7.5 s to read and bill 30 s of events again, and 0.6 s to commit |

So with a standby the close is the usual one, plus one more commit and 1.7 s. Neither goal has been shown at ten million sandboxes. With no standby, reading again is what must get faster.
