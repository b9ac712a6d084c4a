# 505: where a large cell waits

**The question.** In [the run on separate machines](450-the-big-cell-on-separate-machines.md), a host waited about 200 ms for each commit. A tenth of that cell waits 25 ms, and one machine cannot hold the whole. Where does the time go, does less garbage on the leader cure it, and why does a cut take 16 s? It needs the same 11 machines, for two short runs with a timer on each stage.

**The next question.** Those runs showed the leader dropping 7% of the packets that it sent. Do steady acknowledgements, readers on followers and lanes that are already open cure that, and the slow failovers? Loopback has no such queue, so this needs the same machines.

**The third question.** The leader's network was still full, by packets and not by bytes. Do followers that relay two thirds of the hosts' messages shorten the close? On one machine they cannot, since loopback has no such limit.

**The fourth question.** With relays, one replica that packs and the quicker biller, how soon does the whole cell close? And how soon does `big-bill`, which has passed on one machine only at a twentieth of its size? That needs 16 machines: six replicas, two billers, two checkers and six for hosts.
