# A larger binary took a tracker's agent past 64 MiB

`TestATrackerOf100000SandboxesFitsInTheAgent` failed on two cores of a busy machine. The binary had grown from 57 to 81 MB, and its mapped pages reached 30 MiB while a history of 100,000 sandboxes loaded. The agent gave those pages back only once 24 MiB were live.

It now does so from 12 MiB, and asks for no huge pages in those mappings. The two changes were measured only together. With 100,000 sandboxes the peak fell from 63 and 68 MiB, in two runs, to 60 and 61 MiB.

The test's last step then still failed. While the tracker filled to its limit of 134,000 sandboxes, the peak briefly reached 65 to 69 MiB. Heap profiles showed no large holder among the new libraries. The journal's 200,000 ids in memory held 7 MiB with their index, and writing them out took 1.3 MiB more.

A journal with over 50,000 unlisted sandboxes now writes its ids out at 100,000, before their index doubles. With that limit alone the peak was 61 and 62 MiB. Other hosts keep the old limit, since the lower one cost about 8% more CPU for appends with ids. The table of dropped sandboxes also reuses one buffer for its reads and writes.

**Area.** trackers
