# Refusing an equal meter after a restart

A model tried to close the part of [bug 1085](bugs/bug-1085-equal-meters-with-one-time-were-billed-once.md) that a restart leaves. The trial was not kept.

It refused a recorded meter with a coarse time and no id, if the journal called it a duplicate and this tracker had not had it in its history or in a failed append. That took three lines in `Core.accepted`. The bug's second meter was then refused, and the other tests of retries in `host` and `internal/agent/hosted` passed. It did not run on real processes.

It also refuses an honest retry, which the manual promises to accept: a call fails because its tracker is fenced or closed, and the daemon gives the change to the next tracker. The bill stays right, but a program that follows the manual of release 0.4.0 gets a new error. So keeping it needs an upgrade step, which is to put such retries in the history. The clients would have to do the same for a meter that waits behind a late change.

It does nothing for an equal meter after a failed call to the same tracker.
