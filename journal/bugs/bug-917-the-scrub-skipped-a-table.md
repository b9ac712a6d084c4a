# Bug 917: the scrub stopped checking a repaired volume's table

The scrub checked a table at the volume's first entry, or on coming from another volume. If the log had one volume, and a repair had replaced its first chunk, neither happened again. Damage to the table or the directory could then add up unseen.

Each pass now forgets which table it checked last. `TestBug917EachScrubMendsTheTableOfAVolumeWhoseFirstChunkWasRepaired` fails without the fix.
