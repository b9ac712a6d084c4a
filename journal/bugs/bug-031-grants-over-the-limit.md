# Bug 31: a host asked for more grants than the store allows

**Showed.** A host with a full table lost its `grants` file, and saved for as many other tenants while cut off. Its asks were refused at every connection, so it held every tenant for good.

**Cause.** The host limited only its own table. The welcome handed back the store's list on top of that, and the two together passed the store's limit. Grants that are released while cut off come back in the same way.

**Fix.** A connection counts what the store's list will hold. Once that is full, a tenant falls back on the grant for all, which is kept until that tenant has its own or is idle. A change is also cut at the size of one table, since releasing a list that an earlier release had let grow could pass the limit on a message.

**Test.** `TestAHostThatLosesAFullTableOfGrantsShipsForOtherTenants`.

**Who found it.** The review of release 0.2.0, by a model.
