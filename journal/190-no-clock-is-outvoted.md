# No clock is outvoted

[The first design](120-which-clock-to-believe.md) let most replicas and one host found the time when no machine had carried
it. After a reboot of everything, two replicas and a host that were an hour ahead closed an hour of windows, in sight of a third
replica that was right. Three replicas and one host did the same to a second host: their time counted as proven, so it took
theirs. Both were a vote, and clocks that share a time server or an image do not vote independently.

## The rule

There are two kinds of time, and only one of them is evidence.

| | How it arises | What it outweighs |
| --- | --- | --- |
| Kept | Every replica's wall clock agreed | Nothing. Any replica that differs makes the time unknown, and a host that differs holds the watermark |
| Proven | So did every host in the minimum, or an operator spoke | Any wall clock, for as long as some machine carries it on its boot-time clock |

A host's anchor records which kind it is. Without that, a host that had agreed with a wrong majority came back as a
"steady" witness for it. The rule replaced the three cases in which a host that had just booted could move the cell clock.

## Options

| Option | Against it |
| --- | --- |
| Stall only while a dissenter is heard | Its reading lapses 10 s after it dies or is cut off, and the majority then goes on. Silence is not evidence |
| Go on by the lower of two camps | Closes nothing early, but if the higher is right, every event is billed an hour early |
| Wait some seconds for a missing replica | Only moves the race |
| Prove the time once the watermark has reached it | It is there already if the clocks were restored to the time of the shutdown |
| Never lend the time to a host | One dead battery would stall the fleet at every reboot of that host |

These were settled by argument. The price of the rule is paid only when every replica and every host has rebooted, or at an upgrade from 0.1:
a wrong clock or a dead replica then needs correcting, or `cell accept-clocks`. Three replicas already wait for each other
after a power cut. Five used to ride out a dead one, and then did so only if some host stayed up, until [bug 3021](bugs/bug-3021-power-returns-without-a-replica.md).

## What the seeds added

With the rule in place, a seed still landed an event an hour ahead. The one right replica had been wiped, and a
[replaced disk leaves at once](136-a-replaced-disk-leaves-at-once.md), so the two wrong ones were "every replica". Until a time is
kept, a replica that is copying or only waiting to be admitted now counts too.

## A replica at the edge

A replica whose wall clock was 1 to 5 s off, and whose kept time was just over 5 s off, dissented until it was corrected.
Windows went on closing, but no host could borrow the time or learn of its pause. A replica now dissents only if neither of its
clocks agrees with the cell's.
