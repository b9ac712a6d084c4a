# `cell remove` of an address that was no member succeeded

**How it showed.** It said that `localhost:PORT` was out, while `127.0.0.1:PORT` went on voting.

**Found by.** The review of release 0.2.0, by a model.

**Cause.** The command is repeated until the address is gone, so one that had never been there looked done.

**Fix and cost.** The membership remembers the last eight addresses that were removed. Any other gives exit 1, with the members' addresses.

**Tests.** `TestOnlyAnAddressThatWasAMemberCanBeRemoved`, which fails without the fix.

This entry was written afterwards, from the code. What else was tried is not known.
