# A host that retires itself

When an autoscaler stopped 25 hosts that had landed everything, the cell stalled. Retiring took an
operator's certificate, and declaring them lost put losses on bills that had none.

The first guess was that a host needed a new permission, to fence itself. It needs none. The leader already
retires a producer whose seal lands, fenced or not, and a host can always seal its own journal. So `Retire`
seals and waits, and the store did not change. Sealing first also means that a host which is cut off leaves
a journal whose copy can be adopted.

Two things were decided against the shorter stall:

- **With sandboxes still running, it does not retire.** Their stops would be refused, and each would be billed
  to the end of its lease. The agent keeps serving until they come, and otherwise exits 1 and names them.
- **It waits for open holds,** for the same reason.

SIGTERM also means `systemctl restart`, after which a sealed journal would refuse every event. So the flag
implies `--rejoin`. The price is that such a host takes no events after a restart until it has reached the store.

## A host that cannot say why it is away

A host whose certificate had expired was `unreachable`, with adoption as the remedy. It cannot report that
itself, since it is refused before its first message.

| Option | Why not |
| --- | --- |
| The leader remembers each session's expiry | A new leader has no sessions, and a host that is really dead would be blamed on its certificate. |
| Let an expired certificate through as far as a report | Every handler would have to check what the handshake now guarantees. |
| **Each replica notes the certificates that it turns away** | Chosen. The agent tries every replica, so any leader soon knows, and it forgets 30 s after the agent stops trying. |
