# Bug 439: long sandbox names took the biller past `--memory`

**Showed.** Under `--memory 1GiB`, 200,000 running sandboxes with names of 2,000 bytes peaked at 1,342 to 1,759 MiB, and 14,000 with names of 30,000 bytes at up to 2,577 MiB. Nothing warned.

**Found by** a tester, a model, who tried variants of bug 66.

**Cause.** Heap profiles showed three places that took a name to be short.

- The book counted 96 bytes for each sandbox's text, so it never stowed any.
- A checkpoint's page had 8,192 sandboxes whatever their size, and each worker built one at a time.
- A track kept its name until its slice ended. Each weeding copied all of a producer's names to a worker, which kept that room uncounted.

**Fix and cost.** A shard counts what its names take beyond 64 bytes. That decides stowing, the size of pages, and the `--memory` that the warning asks for. A weeding files a track whose name is over 256 bytes, so the name goes to its slice, which can spill. A worker keeps at most 2 MiB of text between batches. It costs a pass over each shard after it is billed, and at most one more step for each record with a long name. No format changed.

The tester's two inputs then peaked at 879 and 951 MiB, and 28,000 random names of 30,000 bytes at 978 MiB, in one run each. Sandboxes that wait together for the archive or a second reading are still not counted while they wait, whatever their names. That was not measured.

**Tests.** `TestLongNamesCountAgainstMemoryAndFillPages` and `TestLongNamesStayWithNeitherTheProducerNorTheWorker` fail without the fix. `TestP9LongNamesAreBilledAsTheNaiveRulesHaveIt` checks that filing early changes no bill.
