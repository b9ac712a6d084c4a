# 470: Delivering bills

The proof that an hour is complete stopped at the billing database. Reaching an invoicing system meant writing polling, state and deduplication by hand. `plimsoll deliver` does those.

## The order of a page's steps

`deliver.Courier` takes each page of up to 10,000 rows through these steps:

1. Save the cursor after the page as *offered*.
2. Send the rows.
3. Save any refused rows, whole.
4. Send the markers. Kafka commits the place in the same transaction.
5. Save the cursor.

Step 1 costs a sync. Without it, this goes unnoticed: a webhook takes rows, `deliver` dies, and the database loses that commit and closes the window with other amounts. The saved cursor is from before those rows, so it has not diverged, and the receiver drops the new rows as repeats. A page that is read again can be grouped otherwise, so an offered cursor that was never confirmed is kept until the delivery has caught up.

Steps 2 and 4 are separate calls because Kafka's place passes a refused row at step 4. That place also names the state that keeps such rows, so a lost state stops the delivery instead of skipping them.

## A marker for a window with refused rows

Holding the marker back would let one tenant delay every invoice. Sending it unchanged would claim that the receiver has the whole window. So the marker counts the refused rows, and a second marker follows the last of them. The two have different ids, since a receiver drops repeats.

## Webhooks

- A reply does not say which event of a batch is at fault, so a refused batch is halved.
- Many endpoints answer a wrong signature with 400, which would set every row aside. When nothing has been taken, an empty batch tells the two cases apart.
- A 500 is never blamed on a row, since it cannot be told from an outage. A row that always draws a 500 stalls the delivery, which alerts.
- The first version sent a whole page again after any failure ([bug 970](bugs/bug-970-a-page-never-passes-a-rate-limit.md)).

## Kafka's place

A consumer group's offset could carry the place with no second topic, but offsets expire after a week without a commit, and every row would then be sent again. So the place is in a compacted topic. Only that design was built. The admin library caches metadata, which left a new partition without markers in a test, so each page asks a broker for the partitions.

## One binary

The agent must stay within 64 MiB. Each library was linked in with a small use, and `plimsoll --help` was run three times:

| Build | Binary | Peak resident | CPU to compile the addition and link |
| --- | --- | --- | --- |
| Before | 61.7 MB | 26.4 to 26.7 MiB | 4 s |
| With franz-go | 67.7 MB | 27.4 to 27.9 MiB | 48 s |
| With stripe-go too | 69.2 MB | 28.3 to 28.7 MiB | 26 s |

With both, the agent peaked at 51 to 57 MiB under its largest requests (`go test ./cmd/plimsoll -run In64MiB -v`). A second binary would save about 2 MiB, and `go install` would need two commands, so there is one.

## Speed

The goal is a million rows in 20 s. PostgreSQL, `deliver` and the receiver shared four cores of a busy Xeon, on loopback with no TLS. Each row had one line, and every total was checked.

```sh
go test ./internal/testing/e2e/delivertest -run ManyPages -v -count 3 -rows 1000000
```

| Receiver | Seconds | CPU seconds of `deliver` | Its peak memory |
| --- | --- | --- | --- |
| A webhook that verifies each request and appends it to a file | 5.6, 7.2, 6.8 | 12 to 15 | 85 MiB |
| `kfake`, syncing each batch | 6.1, 6.2, 6.3 | 9 to 10 | 83 MiB |

Reading the next page while one is sent was not built, as the goal is met without it.

## Tests

`go run ./internal/testing/dst/plant -only '^deliver:'` plants seven bugs. The seeded test catches six. The seventh needs a failover between two reads of one step, and has a test of its own.

The test that kills every process at first failed the biller for exiting when it found no database at its start. That exit is documented, so the test now restarts the biller after that one message, as its unit does. Those kills seldom met a page in flight: with no failover, the webhook saw no repeat in 9,799 rows. A second test therefore kills while a large window is arriving, and there the webhook saw 5,180 repeats.

One run then found no marker for the first window in Kafka. `kfake` does not recover an open transaction as Kafka does, which a program with none of our code showed. It left a record uncommitted, started a broker on a copy of the files, and committed a second record. `kcat` read nothing, and after another such crash it read both records. After an orderly stop it read only the committed record. So the fake broker now dies by cutting every connection at once and then saving its state, open transactions included. The seed, load, pauses and checks are unchanged. A broker's own recovery from SIGKILL is therefore not tested.

Seed 5501 copied the standby before the first window had closed. Promoting that copy began the database afresh, and all three deliveries stopped with `cursor_diverged`, as they must. The test now waits for the first row before it takes its first copy.
