# A log that nobody reads

With a full pipe on standard error, the next goroutine to log blocked, often while it held a lock. The biller
stopped closing, an agent never reconnected and the cell froze, with `/readyz` at 200. SIGTERM did not end them.

| Option | Why not |
| --- | --- |
| Log outside every lock | The goroutine that blocks is still the one with the work to do. |
| Make the descriptor non-blocking | The flag is shared with whatever else has that pipe or terminal, and a line can be cut in two. |
| **A bounded queue, and one goroutine that may block** | Chosen. What does not fit is dropped and counted, and the log says how much once it flows again. |

A command's lines are formatted before they are queued. An embedded journal has only its daemon's logger, so
there the records are queued. Only services do this: a command whose output is in a pager should wait for it.

The same test with the pipe's reader gone showed a second fault: Go ends a process that writes to a broken
standard error. A service now takes SIGPIPE and goes on. The price of the queue is that the last lines before a
panic or SIGKILL can be lost.
