# 507: the large runs

**The question for `big-cell`.** With relays, one replica that packs, the quicker biller and bug 1115 mended, does the whole workload still count, and how soon does it close? One machine cannot hold it.

**`big-bill` failed** in its first run, on 16 machines at `5b546af7` with seed 6201, and was stopped after 150 s. The watermark stood for the first 33 s, through bug 1115. The biller's live heap then reached 7.6 GiB of 8, it collected three times a second, and it was 87 s behind. Its standby took over from it, and did no better. **The next question** is whether it keeps up with that bug mended and its pages left encoded.

It did not. With seed 6202 the watermark no longer stalled, but the first three windows closed after 22.6, 15.1 and 18.6 s. From 90 s on, the live heap was above the collector's limit, and it collected six times a second. That run was stopped too. **The next question** is whether memory is all that it lacks: the same workload with `biller_gib: 16`.

With 16 GiB it kept every promise. Part of the memory was then found to be [a leak](bugs/README.md). **The last question** is whether 8 GiB is enough without that.
