# Bug 356: `bills --after-commit --to` printed part of a commit

**Showed.** A follower took a period at a time. Windows on both sides of a period's end closed in one commit, and the next run left out the rest of it: 28 of 68 events were charged.

**Found by** a tester, a model.

**Cause.** `--to` cuts by window, and the follower goes on by commit.

**Fix.** Each window of a transaction has a number of its own, so a cut between windows is one between numbers. That cannot hold for several tenants of a database that is closed by tenant, where a later window's row can commit first, nor for rows of an earlier release. There `bills` exits 1 if, and only if, a row beyond `--to` has a number that the follower would pass.

**Cost.** That refusal, and one more query for a run with both flags. Printing a lower number than the row's own was considered and not built: it would be false, and rows would come twice.

**Tests.** `TestP7AFollowerThatTakesAPeriodAtATimeMissesNoRow` and `TestP10APeriodThatWouldMakeAFollowerMissAnEarlyRowIsRefused` fail without the fix. The tester's script charges 68 of 68, and is refused with `--by-tenant`.
