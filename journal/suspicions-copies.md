# Two suspicions about enrolling and grants

Both were settled by reading the code. Neither has a new test. Two more of this area were real: [a hold's token](bugs/bug-164-a-holds-token-has-no-age.md), and [a sandbox that the list has dropped](bugs/bug-166-a-dropped-sandboxs-stop.md).

**A new journal takes a stray replica's cell if only the stray is up.** It does, and nothing that it is given can prevent it. It has a list of addresses, one of which answers and names none of the others as members. The last survivor of the right cell, after two replacements, answers in just that way, and refusing it would break "one that is up is enough" ([the roster](111-the-roster.md)). Telling them apart takes the cell's name as a setting. The events are not lost: they land in the cell that answered, which then waits for that host.

**A sandbox with `lease_ms: 0` keeps its grant.** It does, until its stop, as one with no lease does: the host's list takes zero for none. That cannot make a bill wrong or a window final early. The sandbox has not stopped, a later event can give it a lease, and its stop can carry meters, which keep their time under the grant. The cost is that its tenant waits while that host is away. The docs now say so.
