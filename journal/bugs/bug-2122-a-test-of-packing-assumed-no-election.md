# Bug 2122: a test of packing assumed that no election comes

**Found by** CI, under the race detector on a busy machine.

**Showed.** `TestTwoReplicasTakeWhatTheThirdHasPacked` panicked with "invalid UTF-8". On starved cores, 1 of 16 runs gave up waiting for exactly two files.

**Cause.** The test was wrong. An election repeats its whole fill of 80 entries. Each entry's index is also a host's name, which is no text from 128 on. Twice the fill can also end a second segment.

**Fix.** It keeps seven bits of the index, fills in five parts, and passes over a new leader's empty entry. Its volume and assertions are unchanged. It then passed 17 of 17 such runs.

That test went with the packer.

**Area.** store
