# Light hosts

One machine could not offer a large cell's load, since a simulated host with a journal takes 37 µs an event or more. A light host keeps its unlanded blocks in memory, and copies only the shipper's timing.

It takes 12 to 14 µs an event on three shared cores, with 1,500 hosts and 100,000 events a second under TLS. The goal was 2. The profile is flat:

| Part | Share |
| --- | --- |
| Encoding blocks | 29% |
| Hashing and accounting for the checker | 18% |
| Generating events | 11% |
| Sending and receiving | 15% |
| Looking at certificate files | 7% |

A trial reached 2 µs by encoding every message beforehand. That needs the start and the cell's pace before the run, keeps the whole run in memory, and sends the same whatever the leader does. So a failover or an overload could not be tuned with it. We kept live traffic and every check. To load a leader with messages on few cores, keep the hosts and lower the rate.
