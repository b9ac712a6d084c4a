# 507: the large runs

**The question for `big-cell`.** With relays, one replica that packs, the quicker biller and bug 1115 mended, does the whole workload still count, and how soon does it close? One machine cannot hold it.
