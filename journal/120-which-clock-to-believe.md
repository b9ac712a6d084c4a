# Which clock to believe

The first release believed the median of the replicas' wall clocks over a host that had just booted, and a
host's boot-time clock over its wall clock. Neither choice had evidence behind it. On real processes:

| Fault | What the release did |
| --- | --- |
| Two of three replicas an hour ahead for some seconds, while the hosts reboot | Closed an hour of future windows, and billed 12 s as 3,600. `status` then said "0s behind", with every host healthy |
| Every clock steps 25 s ahead and back | Closed 25 s of windows early |
| A host reboots an hour wrong while cut off | Billed 4 s as 0 |
| A virtual machine is paused for ten minutes, and its wall clock is set right | Landed an event 600 s early, unmarked |
| An agent is killed, with a sound clock | Stamps stood at the ceiling, unmarked, so 1 s was billed as 0 to 0.75 s |

## What counts as evidence

A wall clock can be wrong by any amount, and many at once: they share a time server or an image. A
boot-time clock cannot be set. It can leave out a pause, so a time that it carries is **never too high**.
That asymmetry is the whole design.

- Each replica keeps the agreed time on its boot-time clock (`internal/store/celltime`), in an unsynced
  file that outlives the process. While most wall clocks agree with it, the cell clock is their median, as
  before. When they leave it, the cell clock stays, and is *contested*.
- It moves to the wall clocks when a host that has not stepped agrees with them, which shows that the
  replicas were paused, or on `cell accept-clocks`.
- A host with an anchor needs one of its own two clocks to agree with the cell. Only one that has just
  booted takes the cell's word alone, and only if that is *proven*: all replicas and hosts once agreed on
  it, and no steady clock differs now. At first one host was enough, and a majority could go on after a blackout.
  [Both were wrong](190-no-clock-is-outvoted.md).
- Until then the host stamps by a boot-time offset, in a *spell*, and sends nothing. At the welcome it
  shifts each spell by the difference of the offsets.

## Options

| Option | Against it |
| --- | --- |
| Only stall a booted host that disagrees with the median | One host with a dead battery stalls the fleet's bills. A cell with no producers still closes early, and so does a step of every clock |
| Take the lowest clock | One slow clock stalls the cell, and hosts that borrow it stamp early |
| Believe a step of all wall clocks once it has lasted some minutes | A bad time server lasts. Waiting is not evidence |
| Go on by the boot-time clocks when all wall clocks step | Closes nothing early, but if it was a pause, every event is early for good |
| Require all replicas' wall clocks to agree after a blackout | One bad clock would stall the cell. We [took it after all](190-no-clock-is-outvoted.md) |
| A boot id and boot time in every record | A new record format, for what one offset a spell says as well. Records already had a field that every rewrite keeps, the floor of an unchecked stamp, so that names the spell |
| Keep stamps after a crash unmarked, by lowering the ceiling's lead | Each halving doubles the syncs of an idle host. Marking costs nothing, and the biller uses the true time |

These were settled by argument and by the simulation, not by building each.

The price is one case that needs an operator: every machine paused at once, or all wrong alike and then
corrected. It cannot be told from a step of every clock, except by waiting to see whether they step back.

## Wrong guesses

- **That the anchor could follow the cell's readings.** Each is low by its delay, so a host with a wrong wall
  clock drifted 29 ms early in 10 s. Within a second above the reading, the host's own clocks now decide.
- **That a host which had been told its wall clock was wrong could go on whatever the cell said next.** On
  real processes the host asked 7 ms after the step, before the leader had heard of its peers' steps, and
  never stalled. A contested cell now stops such a host too.
- **That every unchecked event should be shifted.** Those that a copy has landed must keep their stamps, or
  the [question after a recovery](90-stamps-that-a-copy-corrected.md) is never asked. They then had to be
  looked for from the store's position and not the journal's: a recovered cell took one that was 1,000 hours ahead.
- **That a spell's name could come from its file alone.** With the file damaged, a new spell took the name of
  a lost one, and an event landed an hour ahead. Names now also pass those in the records.
- **That a hold needed only its time shifted.** One taken an hour ahead and restored after a restart then held
  the floor for five minutes, because its end was still an hour ahead.
- **That a reply which seems to arrive before it was sent is noise.** It is how a paused replica first learns
  of its pause.

## How it is checked

The deterministic simulation steps most or all clocks, reboots hosts with wrong ones, and freezes hosts and
replicas. By true time, no watermark may be early and no stamp misplaced, beyond
[what nothing can detect](191-excuses-by-the-event.md). `internal/testing/e2e/clocktest`
runs each fault above on real processes.
