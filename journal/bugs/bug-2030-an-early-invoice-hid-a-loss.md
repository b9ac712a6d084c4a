# Bug 2030: an invoice of rows that closed early hid a loss

**Found by** a model that tested release 0.4.0 from outside.

**Shows.** Under `--by-tenant`, a host with 900 of a tenant's 1,000 tokens was declared lost while another host was away. The invoice had 100, and no warning.

**Cause.** Losses were stored only with whole windows, and each reader worked out its own caveats.

**Fix.** A part stores the losses and drops that its cells have so far, in the table `part_losses`. `bills` and `/v1/usage` both take a range's doubts from `billdb.DB.Doubts`. So `bills` now names drops too, and `/v1/usage` has `losses`, `drops` and `unresolved`.

**Cost.** Three small queries for each request of `/v1/usage` that covers closed windows.

**Test.** `TestBug2030RowsThatCloseEarlyHaveTheirLossesAndDrops`, and `TestBug2030AnInvoiceOfRowsThatClosedEarlyNamesTheirLoss`.
