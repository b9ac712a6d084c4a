# Bug 15: a retry revived a sandbox that a reboot had ended

**How it showed.** A cut-off host lost power with a renew unconfirmed. Its daemon sent the renew again, as "After a crash" asks, which cleared `ended`. The reap was then stamped at its arrival: 4 s was billed as 12.

**Cause.** The list took only a *moved* event for news from before the reboot. A cut-off host's floor stands, so nothing was moved. A claim or wake that was sent again got no `ended` at all, even on a connected host.

**Fix.** An event is from before the reboot if it is dated before this boot began, or up to the last sign of life and before this boot first opened the journal. Such an event keeps `ended`, raises it to its own time, or gives one to the sandbox that it starts. That holds within one append, and when a start replays the events. The mark and the file `running` each gain optional fields.

**Tests.** `TestP9ARetryFromBeforeARebootRevivesNothing`. `TestP9ASandboxThatStartsOnASlowClockIsNotEndedByTheRebootBeforeIt` guards the other side, and passed before.

**Who found it.** The review of release 0.2.0, by a model.
