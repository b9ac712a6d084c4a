# What a late event overtakes

**Problem.** A stop or take among a step's hidden renews made the biller read the cell again, [one host after another](224-joined-pages.md), before the window could close.
On an overloaded run of 90 s that was 427 readings, and four fifths of the time spent billing.

[We had rejected](217-a-reading-before-every-bill.md) keeping the last seconds of the log, since a step can begin an hour ago. But a step need not be taken apart whole.
And the late event is in the same journal as the renews that it overtakes, just after them, so the folder can set those aside at once, however far behind the book is.

| Option | Verdict |
| --- | --- |
| Keep the last few renews in each step | Not built. Every sandbox, stride and checkpoint would pay. |
| Prove that the hidden renews do not matter | Only in part: a window counts its ignored renews, and those after a late stop may begin a stay. |
| **A trail of each journal's last 30 s, once it has had a late event** | Chosen. An orderly backlog keeps none. Nothing stored changes, and what a trail lacks is read again. |
| Read up to 16 hosts at once, from all cells | Built (`c629493`) and removed. With 160 readings, billing took 1.7, 2.3 and 2.0 s, against 1.9, 2.1 and 2.1 in turn. That was one cell, on loopback. |

## Wrong guesses

We thought that the overtaken renews were the whole of it. They left 185 readings of the 427. Most of those were for renews that came *after* the late event: a wake that is placed
before its own hibernate leaves them with no stay, until one confirms another. Keeping steps apart for three seconds more, and letting a hidden renew confirm any earlier one, left 74,
as bursts came later than that. Keeping them apart until the confirming renew left 8. Without the trail those changes alone leave 160, and billing takes 2.1 s where it now takes 1.1.

A crowded sandbox joins arrivals to its steps, so a step in doubt could be made of parts that each hid nothing. The first version looked for it for ever. A visitor's arrivals are now never joined.

The naive rules caught two of three bugs that we planted in this path. The third, an archived step that counts beside its parts, has a test of its own.

## What is left

An event that is minutes late, or from another host, still costs a reading of the whole step if the rules doubt it. Reading only the renews around it would need a step that does not know how many renews it has.
