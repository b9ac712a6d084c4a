# Auditing an upgrade, and a recovery with no questions

## The problem

Three mechanisms were replaced at once: the biller's rules and database, how a forked journal finds what has landed, and how a recovered cell learns what was billed. Each had tests by its author. None had been run from its docs, under load, beside the other two.

## An upgrade has two sets of rules

Windows that the release closed follow its rules, and the new biller knows only a summary of their history. We could have kept the old naive biller for them, but that says nothing of the windows after the upgrade, which are the ones at risk. Instead a tenant is checked in full if its old rows happen to equal the new rules' and nothing of it is listed as unresolved. That leaves out about a fifth of the sandboxes, and needs no second biller. It found that the upgrade took an old owner's reap for a cut, and so stopped charging a migrated sandbox with no word.

## What the recovery scenarios found

| With | Fault | Now |
| --- | --- | --- |
| `--bills` | A returning host's unbilled events were moved up to the last closed window, which was below a watermark that readers had seen: 118 events broke P5. The biller could not notice, since it goes by windows. | They move up to `--watermark`. |
| No bills | Events in doubt were dropped from an intact disk, with a declared loss: 20 to 65 a run. Some had been saved after the host met the recovered cell. | They wait for `--billed`, and those saved later are in no doubt. |

For a quarter of an hour the audit excused the second, as the promises then did. That was the wrong order: P1 names only a destroyed disk, so the promise was the fault. The excuse is gone.

## Grants

A reply does not say whether an event was saved under a grant. A take that was not sent with `?ungranted=save` must have been, so it may never move after its reply. Any other event may move only to a time at which a grant can start, and none on a host that the scenario left alone. The first runs found no fault in grants, and two gaps in that rule: a grant starts at a recovery's `--watermark` too, and a fork's new epoch starts at the frontier.
