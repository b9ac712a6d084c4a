# Splitting the biller

`billing` had 6,400 lines, and the Folder and every helper could reach all of the Book. It is now `fold` (events to slices), `state` (sandboxes, checkpoints and the archive), `upgrade` (release 0.1's data to steps) and the book itself. `ident`, `wide` and `memory` hold what they share. Commit a94f800d changes no behaviour.

`revise.go`, `refund.go` and the doubts of `rebuild.go` stay with the book. Each is a round of its workers, so moving them would have exported the round and the worker whole. The book therefore still selects release 0.2's rules.

A whole window is now the last part of its window. `Closer.Close` and `Closer.ClosePart` only bill, and `Closer.Admit` is the one place that takes from a part what the database has. The book still has two entries, since an early part is billed from copies of open slices.
