# Bug 860: any stream without ids was taken for a biller's

Fifty `Bare` readers of history delayed bills by 14 s, and took replicas to 2.5 GiB. Such streams waited for no turn, so they closed each other's packed segments, and could fill the slots that the biller needs.

A biller now names its registered position in its request. Under TLS the name must be that of its certificate. Only that stream skips the turns, and it has slots of its own. Frames that readers have not taken are limited too: from 96 MiB a stream has one at a time, and from 256 MiB readers are sent to another replica.

`TestBug860BareReadersOfHistoryTakeTurnsAndARegisteredBillerDoesNot` sees 50 reads at once without the fix, and at most 4 with it.

In one run on four cores, with 11 million events of history, the slowest close was 0.36 s with no readers, 1.15 s with 50 `Bare` ones and 0.44 s with 50 over HTTP. No replica passed 836 MiB, and the bills were exact. That history had no volumes.
