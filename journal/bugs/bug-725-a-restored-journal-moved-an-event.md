# Bug 725: a restored journal moves an event that the watermark had not passed (open)

**How it shows.** `go test ./internal/testing/dst -run 'TestP9$' -first 362121 -seeds 1 -story` fails P5. An event lands about a second after the time that its append returned.

**Found by** fresh seeds: one of 1,600 failed. The seed also fails without the change of [362](../362-the-cell-keeps-wrong-clocks.md).

**Cause.** Not traced. The host had rebooted with unchecked clocks, its journal was then restored in place, and most replicas' clocks were stepping. It is not known whether the journal or the checker is wrong.
