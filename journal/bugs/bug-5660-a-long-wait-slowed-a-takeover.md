# Bug 5660: the longer a standby had waited, the slower its first close

**Area.** biller

**Found by** a model-run `fleet-return` on 64 machines.

**Showed.** After the biller was killed, its successor's first commit logged 2.02 s of naming, and the window closed after 3.7 s. The cells had no part in that. The profile had 2 s of `memmove` under the writer's lock.

**Cause.** A standby tries to pour its transcript after each fold, gets nothing, and still queued an empty entry for its streams. Those start only at a takeover, and then deleted the entries from the front, one at a time. So the memory grew with the time on standby, and the takeover with its square: 2 s after three minutes of load. Release 0.6.0 has the same code.

**Fix.** An empty pour queues nothing, and taking an entry copies no other.

**Cost.** None.

**Test.** `TestBug5660AStandbyKeepsNothingOfItsEmptyPours`
