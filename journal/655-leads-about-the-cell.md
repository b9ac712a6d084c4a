# Leads about the cell, the archive and access

Two were real, and are bugs 2429 and 2430.

## Tried on real processes

**An agent that is paused just after it enrols stays stalled.** This did not show. 47 agents got SIGSTOP for 15 s: during their start, as the cell listed them, or within a second of their first epoch, some with an append under way. They were plain, or had `--grants` or `--ack landed`. 45 joined three replicas that already had a host, and two were alone with one replica. Each then connected and saved, and the watermark caught up. No clock was skewed, and the tester's own script was not at hand.

## Judged by reading alone

| Lead | Finding |
| --- | --- |
| A deposed leader answers `cell add` or `cell remove`. | It can commit no change. Until it steps down, it can call a change complete that its successor has undone. Not changed. |
| A copied volume is not decoded. | It is compared with the source's digest, so a bad copy is refused. A volume that was packed wrongly at the source would pass. |
| A slow copy trips systemd's watchdog at each start. | Only the agent's unit has a watchdog, and its copies give way after four segments. A disk that needs over 5 s for those was not tried. |
| A dead host whose certificate had expired is dropped late. | That is meant: the leader spares a host that it has just turned away for its certificate. |
| A CA that is issued again changes its pin. | It does, since a join token has a hash of the whole certificate. Tokens must then be made again. |
| `extraSecret` collides with the signer's `host-ca.pem`. | The chart cannot see a Secret's keys. `values.yaml` allows that file only with no signer. |
| A rollout does not wait for a replica that is already down. | Still possible, and [the manual](../docs/operating/kubernetes.md#rollouts-and-failures) says to upgrade only while all are ready. No cluster was at hand. |

Not followed: a voter that crawls, a slow spare that holds retention, a full store that once stood for 40 s, and [the expired entry that no peer can repair](93-two-more-from-the-seeds.md).

## A recovery with `--no-bills`

Nothing was built for either fault.

- **A forgotten drop.** A survivor from before the drop still lists the biller as a reader, so it keeps what lands and reports that reader as behind. The events are unbilled until an operator acts, and are not deleted. Only the billing database knows of the drop.
- **Too low a `--watermark`.** The only safe time that the cell knows is that of the recovery itself. With that, every window of the outage would count as possibly billed. More hosts would then ask the operator which events were, and a wrong answer bills twice. Hosts' ceilings bound the old watermark only from above, so they cannot prove a time too low.
