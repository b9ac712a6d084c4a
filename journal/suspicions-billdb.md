# Suspicions about the biller's database

Six were real, and are bugs 134 to 139.

**A new database takes a stray replica's cell if only the stray is up.** It does, and no fix is possible. Take a list of three
addresses, of which two are silent and the third answers for a cell that has neither of them. That is a list with one stray, while its own
cell is down. It is also a list whose other two replicas have been replaced, which must work. The biller is given no name to compare.
No row is wrong: they are those of the cell that answered. At its next start with the intended cell up, the biller exits 1 and names
the cell that the database bills. `docs/billing.md` gives the reason.
