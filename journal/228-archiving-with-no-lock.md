# Archiving with no lock and no state

**The problem.** Archivers get killed and run in pairs, and S3 servers differ on conditional writes: in a trial, Garage let all eight racing writers win on each of 200 keys, and SeaweedFS made losers wait 2 s or more.

So a name says what its object holds: a window's start and digest, or a range of one life's log. The archiver keeps no position. At a start it compares every retained window with the bucket, which also mends deleted files.

| Question | Answer, and what lost |
| --- | --- |
| One file for a window, or parts that fit one request? | One, streamed as a multipart upload. A resealed window can have the same digest in another order, so parts from two archivers might not add up. |
| A hash of the file in its manifest? | No: row groups end where pages did, so two archivers write different bytes. Pages have checksums. Footers do not, and with one bit flipped in each byte of a 3,780-byte file, most of it metadata, `verify` caught 1,837. |
| Which cursor to register? | The next window's `from_cursor` is wrong, since a later window can have an earlier event. A checkpoint gives the first entry of any unsealed window, and that is registered once all that it has sealed is archived. |
| A window that a recovery changed? | Its second version goes under `resealed/`. Beside the first, every query would count it twice. |

**A wrong guess.** The first version took its first window from the first page that had a watermark. On a young cell that page passes over empty windows, so a restart left a gap.

## The library

An idle agent's resident size, with each linked into the one binary:

| | Binary | Agent |
| --- | --- | --- |
| None | 52.1 MB | 26.2 MiB |
| `aws-sdk-go-v2/service/s3` | 61.1 MB | 28.4 MiB |
| `minio-go` | 55.7 MB | 28.3 MiB |
| The SDK's signer, for requests of our own | 52.2 MB | 26.6 MiB |

A trial program had put the SDK at 2.3 MB. Here the linker keeps all 113 of the client's methods. We first took the SDK (4f91b69), as we cannot test against Amazon and it knows that service's habits.
But the agent's worst requests took 62 to 63 of its 64 MiB before, and 63 to 65 with it, and a lower limit for the collector changed nothing. So the SDK now only signs, and the seven calls are ours, with
nine modules fewer. One habit that we read in the SDK has a test: an upload can fail under a status of 200.

## Speed

CPU-s for a million events with a new sandbox on each, in three runs on overloaded cores:

| Change | Before | After |
| --- | --- | --- |
| The replica sends the log as it is stored, and not as JSON (1 million events) | 3.8, 4.0, 5.0 | 3.3, 3.5, 4.2 |
| No dictionary for `sandbox` (3 million) | 3.1, 3.2, 3.3, in 535 to 571 MiB | 2.6, 2.9, 3.1, in 309 to 343 MiB |

A limit of 1 MiB on each dictionary gave 3.0 and 361 MiB in one run, and was dropped for the simpler change. Files with few sandboxes grow by 2%.
