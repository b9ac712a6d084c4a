# The next life's claim

An adopt that gave no size could be billed at the size of the name's next life. [The audit](157-the-last-audit.md) saw it once in several thousand hard lifecycles, with the next claim on the adopt's own host.

Skew can place a claim just after its own sandbox's adopt, so rule 3 lets an adopt hear a claim up to a second later. [Only the stay's own stop](100-stays.md) shortened that second. Writing out the kind gave five more histories that were wrong: the next claim on another host, a life that ends in another cell, a reap by a host that never ran it, an old owner's reap, and a claim in the same microsecond as the reap.

| Option | Result |
| --- | --- |
| An adopt does not hear its own host's later claim | Leaves other hosts' claims, and the adopt can still get that size by way of another stay |
| It hears nothing after any reap | Wrong when skew puts the last life's reap between an adopt and its claim |
| A claim moves back, but not past its host's earlier stays, nor past the *beginning* of any stay that has been stopped | All six are right, and so is that one |

The first two were rejected on paper. The third is a property of the claim alone, so no stay can hand the wrong size on. The seven histories are worked examples.
