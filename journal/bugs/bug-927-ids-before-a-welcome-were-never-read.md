# Bug 927: ids that landed just before a welcome were never read

A journal reads its host's ids at most three times before it ships, since a busy copy could keep it reading. The leader later tells the journal to read again, but only if another journal has landed events since the welcome. So ids that landed between the third reading and the welcome stayed unread for the whole connection, even after the other epoch had left. A retry of such an event was answered as new. The leader still compared the journal's batches with those ids, so the retry could not land twice. Seed 993073 of `TestP9` found it.

A journal that has given up reading now says in its hello how far it has read. The leader counts from there, both for its reminders and when an epoch leaves. A leader of release 0.3 ignores the field. Batches already say the same, but a journal may send no batch before the other epoch leaves.

`TestP1AJournalThatGaveUpReadingIsToldToReadTheRest` fails without the fix.
