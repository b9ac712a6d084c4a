# Bug 5640: a return wrote a long transcript, and then waited for a save anyway

**Area.** biller

**Found by** a model-run `fleet-return` at the cutoff, on 64 machines.

**Showed.** Every other close waited 3 to 4 s for a save of 100 MB. The others waited up to 1.7 s for their transcript. Abridging late events was 14 to 18% of the biller's CPU.

**Cause.** A window had up to 100 million late events, whose transcript is five times the state. It was written until it reached three times the larger of the book and the open slices, and abridged to the end. The save then began behind all that, and the bill was staged only after the save.

**Fix.** A leg is given up once its late events take half of the book's memory. The bill is staged beside the save. See [journal 2241](../2241-a-return-is-saved-and-not-transcribed.md).

**Cost.** Each close of such a return waits for a save, even where a quick database could have taken the transcript.

**Test.** `TestBug5640OnlyALegWithTooManyLateEventsIsGivenUp`.
