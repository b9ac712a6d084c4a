# The package under systemd

`packaging/check.sh` verifies the units without running them. To run them, three Debian 12 machines
(systemd 252, Linux 6.1) were booted under QEMU, and `docs/deploy.md` was followed with TLS and
PostgreSQL, but with windows of 10 s.

The hardening blocked nothing. The socket's group let one user in and kept another out. A killed
replica came back by its witness, and the cell came back from a reboot of all three. The watchdog
restarted an agent that was sent `SIGSTOP`, and one whose file system was frozen.

With the rescuer's unit and the journal's witnesses added, one such machine ran all four units from the
package, on loopback with SQLite and windows of 5 s. Both witnesses were written. A bind mount of the
socket's directory outlived a restart of the agent. The rescuer's program mounted a dead host's
directory, and its unsent event was billed with no command. All four came back from `SIGKILL` and from
a reboot, and each of six events was billed once.

## Files that root creates

`sudo plimsoll journal landed` replaced the journal's state files with ones that only root could read,
and the agent then failed at every start. `journal seal` and `host adopt` write the same files.

| Option | Why not |
| --- | --- |
| Tell operators to use `sudo -u plimsoll` | The mistake is silent, and is made during an outage. |
| Refuse to run as another user | A disk that is adopted on another machine may belong to a user who does not exist there. |
| Have systemd change the owner at each start | It does nothing for a journal that a Go daemon embeds. |

So package `disk` gives whatever root creates to the owner of its directory, and does not follow a
link there.

## Alerts and the dashboard

`PlimsollCellNotServing` compared a gauge with zero, and replicas that are all down report no gauge.
It now remembers the cell for a day. The dashboard took the lowest lag of any replica, and an empty
one reports none, so it now counts only those that are ready.

Every panel's query returned data from Prometheus scraping `plimsoll up`. Grafana itself was not to be
had, so the dashboard has not been seen.
