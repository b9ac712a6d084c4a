# The list remembers a forced reap

Untracked events name no boot. So [the biller](612-what-a-forced-reap-says.md) cannot tell a sandbox that outlived a forced exit from one that was restored after a reboot. The journal can, if it remembers which sandboxes it reaped.

The list now keeps each as a stopped entry with a *fate*: it may be running, or the machine has rebooted since. The entry is not listed and blocks no retirement. Any take, stop or plain renew settles it.

| The next event | In the same boot | After a reboot |
| --- | --- | --- |
| A renew | Overrules the reap, and lists the sandbox at once | Does the same, and is marked |
| A renew with only meters | Is marked `guessed` | Is marked |
| A stop | Is marked, unless it is within the lease | With no time, is dated at the reap. With a time since the boot, is marked. |

A marked event is one that a dead sandbox and a running one can both have.

| Rejected | Why |
| --- | --- |
| A boot on each untracked event | It changes what every host saves, and how the biller folds renews. |
| A wake before the renew | It [takes back a sandbox that has moved](bugs/bug-2384-an-assumed-wake-took-a-sandbox-back.md). |
| A second stop at the reboot | It lands late, and one renew after a stop begins no stay. |
| Refusing the renew until a wake comes | One old sandbox would fail a daemon's whole batch. |

**Cost.** The list's file has two optional fields. While any reap is unsettled, each event takes one more lookup. A crowded list forgets these entries before any running sandbox, and from then on marks such events of every unknown sandbox.
