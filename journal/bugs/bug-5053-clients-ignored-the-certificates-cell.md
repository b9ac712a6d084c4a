# Bug 5053: two clients accepted another cell's certificate

**Area.** access

**Found by** a model-run test of 0.6.0 on real processes.

**Showed.** A server with a certificate of the cell `staging` answered as `c`. The Python and TypeScript clients read its events as those of `c`.

**Cause.** They went by what the server said of itself.

**Fix.** Each request checks the certificate's `plimsoll://cell/` URI against the client's `name`, as Go's client does.

**Tests.** `test_bug_5053_a_certificate_of_another_cell_is_refused`, and its twin in `appender.test.ts`.
