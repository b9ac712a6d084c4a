# Early rows keep what they read

[Entry 621](621-a-checkpoint-with-every-close.md) left out rows that close early by tenant, so a lost or recovered cell took their reaps and resizes along (bug 2260).

## The decision

A part that has any event is committed together with a saved state. Parts that come faster than the state can be saved share a save.

That covers a lost cell. A recovery needs more, since the saved state also has the held tenants' share of an open window, which must be read again from the cell's new life. The biller used to drop that state for the base. Now it loads the base, and grafts in the tenants that were ahead: their sandboxes, and their records in the runs that the two states do not share. One commit then replaces both checkpoints.

A window's `lapsed`, `ignored` and `unsized` are now summed by tenant under `--by-tenant`, so that a graft keeps them exact.

## What we rejected

- **A transcript for parts.** In a stall the tenants that are ahead are billed a whole window at a time, and a tenant that catches up needs events from hours ago. Neither fits a transcript, so the save would be needed anyway.
- **Keeping the whole state through a recovery.** The hosts land the held tenants' lost events again, in a later window, and those would be billed twice.

## What it costs

An early row with events waits for a save: seconds for a million sandboxes. A whole window that is ready meanwhile waits behind it. The first close after a recovery waits for the unshared runs to be rewritten.
