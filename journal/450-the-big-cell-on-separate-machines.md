# The big cell on separate machines

**The question.** One machine of 32 cores cannot run `big-cell`: its 15,000 hosts take about 20 cores, and starve the cell and each other ([407](407-a-simulator-for-15000-hosts.md)). So nobody knows how soon that cell closes, what its replicas cost, or whether the slow failover after a cut and the drops of healthy hosts belong to the product or to the starved machine.

The smallest set of machines that answers it has 8 cores each: three replicas, the biller, the checker, and six for the hosts, which should then be about half busy.
