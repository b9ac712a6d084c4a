# Bug 231: `host retire` guessed while one of two machines reconnected

**Showed.** Two machines ran under one name. `host retire --force h` came while the second was reading its host's ids, and sealed the first for good.

**Found by** a full run of the tests on a busy machine: `TestP6OfTwoMachinesUnderOneNameNeitherIsRetiredByGuess` failed.

**Cause.** The command counted connected epochs in one list. An agent is not connected between two handshakes, and a new journal now makes at least two.

**Fix.** While a name has two epochs that could be running, the command looks for 3 s and counts each that it has seen connected. Reading ids can take longer, so it also refuses a running epoch while a newer live one is away.

**Cost.** Those 3 s for a host with an old epoch that is away. An original whose newer clone is away needs `--epoch`.

**What remains.** An older machine that is cut off for longer is still taken for a dead disk. The newer is then retired, and the command exits 1 and names the older.

**Test.** `TestP6NeitherOfTwoMachinesIsRetiredWhileOneReconnects`, each of whose four cases fenced an epoch before.
