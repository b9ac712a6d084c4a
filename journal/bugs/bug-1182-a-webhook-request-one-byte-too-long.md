# Bug 1182: a webhook request was one byte too long

This is [bug 2067](bug-2067-a-request-one-byte-over.md), which has the fix and its test.

**Area.** delivery
