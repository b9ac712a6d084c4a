# Bug 1022: a window's count `ignored` is one too low (open)

**Shows.** `go test ./internal/biller/core -run 'TestP10RowsClosedEarly/lines/900068' -first 900068 -seeds 1` counts 8 ignored renews in one window, where the naive rules count 9. Every row, line, adjustment and other count of that history is right. It also fails at `c9b41503`, before sandboxes were prepaid or slices cut.

**Cause.** Not known.
