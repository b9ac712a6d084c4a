# 2190: the return and the slowest closes at full size

**The questions.** In `fleet-return`, how long does the return take in each closing mode, how late do windows close meanwhile, and what does the biller wait for? In `big-bill`, which steps make a close late? One machine holds a quarter of either, and its biller then has a quarter of the work. The smallest sets that hold them are 64 machines with 260 cores, and 19 with 144.

`big-hour` and `big-fleet` ask the same of a real hour's end and of 100,000 hosts, in the workloads' own 8 GiB. They need 21 machines, and about 150.
