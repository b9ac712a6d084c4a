# Suspicions about replicas

| Suspicion | Outcome |
| --- | --- |
| If every disk is full, retention's clock stops. | [Bug 185](bugs/bug-185-retention-stopped-on-full-disks.md) |
| `cell vouch` does nothing while a full or hung peer answers. | [Bug 188](bugs/bug-188-a-vouch-waited-for-a-full-peer.md) |
| It accepts a replica that has just discarded its log. | [Bug 186](bugs/bug-186-vouching-for-a-lost-log.md) |
| `files.base()` races with retention. | [Bug 187](bugs/bug-187-the-base-lost-its-term.md) |
| 4,000 hosts under TLS did not enrol in 60 s, when every process shared three busy cores. | Seen again, and not fixed: `workloads/idle-cell.yaml` with `--tls`, under `taskset` on three cores of a shared machine. The load average reached 1,589, there were five terms in the minute, and followers kept losing the leader. Hosts that timed out dialled again. It was not established whether replicas with cores of their own would stall, nor how long enrolment would have taken. No test shows it. A reread found one way in which a real fleet could meet it, [bug 237](bugs/bug-237-handshakes-under-a-cpu-limit.md), which is not what happened here, as `taskset` lowered that limit too. Otherwise a replica computes handshakes on at most half its processors, drops those that have waited 300 ms, and keeps its connections to its peers, and hosts spread their retries by how slow handshakes are. None of that helps when the hosts take the replicas' own cores. A peer that must dial anew during a herd does queue with the hosts; that was not measured. |
| A full store once stood for 40 s after its readers returned. | Neither shown nor ruled out. |
