# Wide events took the biller past `--memory`

**How it showed.** Catching up on events with 250 meters took 2.2 GiB under `--memory 1GiB`.

**Found by.** The review of release 0.2.0.

**Cause.** A replica closed a frame by its encoded size. The reader guessed a page's growth only from frames of 16 KiB or more. The biller's queue counted events and shapes, and not their meters or names.

**Fix and cost.** A frame also closes at 16 MiB decoded. The reader learns from any frame that decodes to much. The queue weighs a page by `Page.Bytes`, which counts meters and names. The same input peaked at 1,117 MiB with only the first of these, and at 543 MiB with all three, in one run each. It costs a pass over each page's shapes. Each cell still needs room for a few pages, so many cells of such events can pass a small `--memory`.

**Tests.** `TestAFrameOfWideEventsIsLimitedByWhatItDecodesTo` and `TestPagesOfWideEventsWaitWithinTheirShareOfMemory`.
