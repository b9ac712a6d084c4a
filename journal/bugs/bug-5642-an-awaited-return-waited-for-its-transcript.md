# Bug 5642: an awaited return waited for its own transcript

**Area.** biller

**Found by** a model-run `fleet-return` at the watermark, on 64 machines.

**Showed.** The return was read in 19 s and billed in 89. Each commit of 25 windows staged in 0.13 s, and then waited for their transcript, which came to about 6 GB.

**Cause.** The transcript was compared with the open slices too, so that a rush of new sandboxes would not wait for a save. In a backlog those hold later windows, and are many times the book. So the transcript always looked like the shorter write.

**Fix.** Once later windows are sealed too, only the book counts. A transcript that outgrows it is given up as far as the present, and the windows share saves.

**Cost.** The windows that were open at that moment wait for a save too.

**Test.** `TestBug5642ABacklogThatOutweighsTheBookIsNotTranscribed`.
