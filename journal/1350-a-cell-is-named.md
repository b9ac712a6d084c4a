# A cell is named

[The roster](111-the-roster.md) worked out a new client's cell from which addresses answered. A stray that answers alone looks just like the last survivor of the list, so each fix of bug 2428 caused a case of bug 2441, and the other way round. The rule had come to use removed replicas, empty replicas and the biller's database, and still took three kinds of stray.

| Option | Verdict |
| --- | --- |
| Always need a majority of the addresses | Takes no stray, but refuses a cell that is growing, or whose list is mostly out of date. |
| Give the cell's id | Exact, but unknown until `cell init` has run, so no image or chart could hold it. |
| Give the cell's name | Chosen. Every cell has one, and the operator knows it in advance. |

`--store NAME=ADDRS` keeps the name beside its addresses, so a list of several cells cannot get out of step. An enrolment and a bill are for good, so a new journal and `tally` require the name. Other clients may leave it out, and then need the majority.

Two cells can have one name, as when a cell is made again. So the name only filters the answers, and the vote stays: a majority wins at once, and a lone answer once the other addresses have been tried.

A new journal learns the name from the refusal of a hello that only asks. Calling `/v1/status` on every replica instead would have needed no new field, but thousands of new hosts would each make three more handshakes, outside the shipper's back-off. Release 0.5.0 puts no name in a refusal, so the status is asked of such a replica alone.

An enrolled journal goes by its cell's id. Without TLS it does not compare a name that it is given, since its events can land nowhere else.
