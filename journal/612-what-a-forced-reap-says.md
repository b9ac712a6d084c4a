# What a forced reap says

At a forced exit the journal does not know whether a listed sandbox runs, has died or has moved, nor whether it will outlive the agent. No earlier kind of event meant that.

So the reap has the label `plimsoll.assumed` with the text `exit`, and the biller, which has every host's events, decides. The reap counts as a plain reap if it is its host's last word on a sandbox that seemed to run. Otherwise it is left out before any other rule, and the bill is that of an agent which only restarted. For the same reason a tracker's sandbox stays on the list.

| Rejected | Why |
| --- | --- |
| A plain assumed reap, as in release 0.4.0 | It overrules a `missing` note, and frees the outage of a sandbox that runs on. |
| A renew or a sign at the exit | Either makes another host's adopt look like an aborted move. |
| A tracked assumed reap alone | The time since each sandbox's last renew is free. |
| Letting no sign count after an adopt | It changes what the rules give on events that are already billed. |
| Keeping untracked sandboxes listed | Nothing would ever take one with no lease off the list, so the host could not retire. |

An earlier biller ignores the label's text, and bills as it did.

Renews that only carry meters never overrule the reap, since they may be [late reports on a dead sandbox](bugs/bug-2230-late-meters-revived-a-sandbox.md). So [a sandbox that has no other renews runs free](bugs/bug-2231-metered-renews-leave-a-forced-reap-standing.md).

The rule also has a cost: [a renew after a reboot can charge the time for which the machine was off](bugs/bug-2232-a-renew-charges-the-time-a-machine-was-off.md).
