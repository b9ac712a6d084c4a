# Bug 916: a volume that a recovery had cut could not be copied

A recovery cuts the survivor's log at its damage, and a volume's file keeps the chunks after the cut. The survivor tried to send those chunks to new replicas too. The copy failed at the damaged chunk, and the error named sound entries of the new life as damaged.

Only the chunks that the log still uses are now sent. `TestBug916AVolumeThatWasCutAtItsDamageCanBeCopied` fails without the fix.

That test went with the packer.

**Area.** store
