# A larger binary took a tracker's agent past 64 MiB

`TestATrackerOf100000SandboxesFitsInTheAgent` failed on two cores of a busy machine. The binary had grown from 57 to 81 MB, and its mapped pages reached 30 MiB while a history of 100,000 sandboxes loaded. The agent gave those pages back only once 24 MiB were live.

It now does so from 12 MiB, and asks for no huge pages in those mappings. The two changes were measured only together. With 100,000 sandboxes the peak fell from 63 and 68 MiB, in two runs, to 60 and 61 MiB.

The test's last step still fails. While the tracker fills to its limit of 134,000 sandboxes, the peak briefly reaches 65 to 69 MiB. About 6 MiB more is live for part of that step, and is then freed. What holds it has not been found.
