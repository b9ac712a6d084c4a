# 1898: A second reading of the readers' tests

Several tests were changed when [hosts began to number their sandboxes](1720-reading-numbered-blocks.md). A model that had not written the changes ran each on a numbered log.

| Test | Why it failed, or changed | Now |
| --- | --- | --- |
| The archive's, of bugs 2082 and 2083 | They retain no log, and an archive also keeps the lookback, of over two minutes. A full archive waits that long for room. Beside the usual 48 hours it is a thousandth. | They use numbered blocks with generations of a second, and their old limits. One also decodes the log that is left. |
| Three in `feed`, one in `reader` and one in `cli` | They dropped entries that a later entry needs, which retention never does within `--retain`. | They use numbered logs. The test's log works out the oldest readable entry by itself, and the tests require exactly that entry. |
| `cli`'s, of a window that does not match its manifest | Its faulty replica could not filter a numbered block. | It can. |
| Bug 1030's, from 2/3 to 3/4 | The frozen volume has other proportions. A trim leaves 69% of it, and one chunk fewer would leave about 79%. | Unchanged, and no weaker. It tries one volume, as nothing writes others. |
| `TestP1AnEmptiedReplicaIsNoSurvivorUntilItHasCopiedTheLog` | With no packed files, the log came in one message, so no replica ever had a part of it. | Unchanged. Short messages bring that state back. |
| `TestP3LostSegmentsAreRepairedAndThenCopiedToNewReplicas` | It was moved from volumes to segments. | Unchanged. It requires the repair sooner. No process test now repairs a volume from a peer. |

The process tests of repair and salvage took no numbered blocks, since their stores are small and their names long. Two new ones damage a generation's definitions.

The reading also found [bug 4062](bugs/bug-4062-a-new-archive-lacked-its-first-definitions.md) and [bug 4063](bugs/bug-4063-glossaries-outgrew-their-limit.md).
