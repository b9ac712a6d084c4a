# Bug 3900: SQLite's checks read whole tables

**Found by** a model that timed `bills --sum --tenant` on a SQLite file of 10 GB. Release 0.5.0 has both queries.

**Area.** biller

**Shows.** The sum took 15 ms, and the command 3.4 s. Every `bills` command, each page of `by=sandbox` and each start of a biller made one or both checks. The answers were right.

**Cause.** For the open windows' last commit, SQLite walked the index of commits from its end until it met an open window, and usually there is none. That took 0.8 s, and `bills` asked three times. The comparison of two tables' ends had two lower bounds, and SQLite searched by the one that was 0.

**Fix.** The first query rules that index out, and the second has one bound. Together they take the command to 46 ms.

**Test.** None fails without the fix, since only the time differs. The tests of restores cover the answers.
