# A second reading of the tests that changed for 0.4.0

About 180 files of tests and checkers were changed or deleted after release 0.3.0. A reader who wrote none of those changes asked of each whether it was as strict as before. The excuses of the tracker's seeded fleet had a reader of their own.

## Loosened, and now restored

| Test | What was lost | Now |
| --- | --- | --- |
| The scenarios in `host` | After a reboot, time was free until the tracker itself said that the sandbox ran. A tracker that forgot a sandbox excused itself. | The truth goes by the changes that the tracker was given. All 200 seeds of each scenario pass. |
| The property tests of blocks, entries, packs, exports and columns | They drew slices of mixed events, which almost always need level 2. The format that a cell of level 1 writes was hardly reached. | Half of the slices are of level 1. |
| "A long history that is past the horizon" | It allowed three appends, not none, and also stopped counting refused ones. That hid 2,013 calls for 2,001 changes. | Calls are bounded, at one for each change and 20 more. A refusal costs no sync, and the whole takes 0.1 s. |
| `TestP9TheBillsOfTrackersAreWhatRan` | Any time that the code under test called unwatched was excused, and no total was bounded. | Only a history with an image may be wrong in unwatched time. The excuses may be a fifteenth of what ran, and are 4%. |
| Tests that use `testkit.WithoutNotes` | Nothing showed that a clean listing has no note. | The test of the notes wants none. |
| The names of the store's metrics | The page on monitoring was no longer read. | It is. The pages on rescue and the archive name no metric any more. |
| `TestP9TrackedBillsAreTheSameAcrossRestartsAndRivals` | It passed over some seeds, and could have passed over all. | It wants three. |

Five tests in `reader` failed on main, since the expected rows had gained a level. They now compare it.

## Weaker, because the promise changed

- **A "no" from `Alive`** costs 11 s where it cost 10. By rule 12, the time since the last "yes" is free too.
- **Slow boots** (`slowBoots`, part of `hardStarts`, `TestAChangeStaysBefore…`, and bug 403) now give each change its uptime. Release 0.3 guessed these right from a bare time. A daemon that gives no uptime can now be billed wrongly here, and no test covers that daemon.
- **A meter is no sign of life** (`outlived`, `slowboots`, `slowoutlived`, `imagelate`). The truth was cut to the last take, resize or renew, and the bill must still equal it exactly. A journal that was replaced while its machine was down bills nothing before the reboot, where 0.3 billed a lease.
- **A restart** may save notes and renews again. The bill and the other events must not change.
- **Bug 23's tests** compare exported ids. One `host`, `epoch` and `seq` can still name two events, which is a known issue.
- **Bugs 124, 264, 323, 327 and 426** became limits. Their tests assert the stall's cause, the order, or the rows. Bugs 154, 166, 261, 276, 304 and 324 assert a mark, a refusal or a right bill.
- **`test_changes_wait_for_an_absent_agent`** checks sizes in the events and not in the bill, since the reference biller does not bill by them. That is a known issue.
- **`maybe_billed`** is accepted only for a sandbox with a meter that was moved out of that very window. The seeded tests do not require the entry; one worked example does. `collected` is left out only where another test counts it.

## Deleted with what they tested

The tests against cells of releases 0.1 and 0.2, and bug 376's two tests, went with support for those programs. One of those two passed, so a follower of a restored 0.2 database has lost a check. The Python twin, its transcript, the wrapped lookup and the `Backfill` script went with the old tracker. The four Python tests of ids, retries, grants and last evidence have Go counterparts for the one tracker.

## As strict, or stricter

- The `memjournal` scenarios compare bills in place of lists of events, and each bill was checked against the old list. Eleven expected failures in `host` became plain checks.
- `TestExampleDaemons` compares each window, and not only totals.
- The lander's test keeps every step and check, and runs eight at once.
- `TestBoots` makes no suspension shorter than 20 ms. The journal sees those over 10 ms, and no machine suspends faster.
- The three page tests start a biller, and keep their checks.
- The audit follows the new paths and columns. It checks the form of an exported id's suffix, but not its value.
- The audit accepts `maybe_billed` only where a recovery and a moved meter bear it out.
- The tests of moved packages changed only in their names.

None of the 205 new or renamed tests asserts nothing.
