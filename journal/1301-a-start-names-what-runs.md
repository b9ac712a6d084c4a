# A start names what runs

**Problem.** The history, the journal's list and `Alive` each said what ran at a tracker's start, and a wait of one second picked the winner. A slow no charged a dead sandbox, a passing no freed a live one, and a restored journal had no name to ask about.

**Choice.** The start takes the names of the running sandboxes as a value. It renews those, assumes the end of the rest, and fails on a name that nothing knows. `Alive` only paces renews. The timer, the made-up name and `may_lack_sandboxes` are gone.

- A sandbox that the history has running, and that is not named, gets an assumed reap. A later yes, resize or dated stop overrules that however late it comes. With no `Alive`, only a change does.
- A sandbox that is named, and that the history has stopped, stays stopped. Its daemon may have read the two lists a moment apart.
- A named sandbox that no tracker began is taken over.

**Names.** Each event of a tracker has its name, and the journal keeps that with the sandbox. A tracker leaves other names' sandboxes out of its list. The journal refuses a change of another's sandbox, since only it sees both trackers' appends in order. In the agent, each name has its own service and its own files of tokens, so no format changed.

**Memory.** The tracker had its own limit and a packed table, to hold 100,000 sandboxes in the agent's 64 MiB. The journal now has the only limit, and the 64 MiB are for 16,000 sandboxes, so both went.
