# The cursor of the bills

## The problem

A follower of 0.3 kept a `commit_number`. It had to take whole commits, which may have a million rows, and to know that a part of the output gives no safe number. Nothing told it that a window was complete. And a number cannot say which upgrade or recovery its rows were closed under.

## Ids

An id is the window's start, a hash of the tenant and the number of the part. An id made from the commit or the sheet would change at a failover, since a restored database groups tenants into other commits, and deals new tenants to other sheets. A part is a thousand lines in the order of their dimensions, so it does not depend on the commit either. Each part has the sums of its own lines. If each repeated the whole row's sums, charging each id once would charge a large tenant many times.

## What the cursor holds

| Design | Why not, or why |
| --- | --- |
| Only whole windows, in order | It needs no care at a failover, but an absent host would hold every tenant's rows, which undoes closing by tenant. Not built. |
| Each tenant's progress | Exact, but as long as the list of held tenants. Not built. |
| A digest of the rows given | It would detect any change. But another copy of the database cannot tell which rows of the open windows to add up, and would have to read every older row. Not built. |
| The last sheet and a place on it, the last window, and the database's basis | Kept. It takes about 130 characters. A failover repeats only rows of windows that the follower has not been given. |

The basis is the format, the last commit before an upgrade, recovery or change of cells, and the first commit of rows after that. The second commit is needed because two copies can be recovered differently after the same commit.

After a loss the cursor stays in doubt until the lost windows are closed again and read. The follower has rows that the database does not have yet, so a recovery in that time may change them, although the cursor's sheet is present.

The refusal is cautious. A recovery after a failover gives `cursor_diverged` even if no row changed. In the other direction, the stream trusts the biller to close a window the same way under the same basis, so it does not notice a change of `tally --history` between the loss and the new close. [A stored fingerprint](525-the-fingerprint-of-the-bills.md) later mended both. The upgrade from format 4 now counts as a change of basis, since this release bills some histories differently.

## Wrong guesses

- That a commit has one window. Release 0.2 put several in one, and the first walk skipped their rows. Streaming every frozen database from the middle found that.
- That a hundred seeds would catch all ten planted bugs. They caught eight. The other two have tests of their own in `resume_test.go`.

## Checks

The seeded test closes windows in random parts, and restores random backups, also of abandoned lines of commits. Half its seeds recover the cell, and in the other half no cursor may diverge. 500 seeds passed, with 22,097 repeated rows and 1,229 refusals. Another test restores databases under real billers that close by tenant.

One live run had PostgreSQL, two billers closing by tenant, and 684,000 events. Nine times it failed over to a copy that was one to three seconds old, and killed a biller. Five times a host was paused. Two Python followers and `bills --follow` each ended with exactly the 583,768 lines of `bills --lines`, after 300 to 1,812 repeated rows.
