# Any replica's certificate could act as an operator

**How it showed.** With the header `Plimsoll-Caller`, a replica of another cell appended to a host's journal and declared a loss. The review of release 0.2.0 found it.

**Cause.** Every route of every server believed that header from the role `replica`. The stream that carries a host to the leader did the same, and both accepted the role `anyone`, which passes every check.

**Fix.** The header counts only on the routes that a follower forwards, and it and that stream only from a member. A member has the key that serves at one of the cell's addresses. The leader knows those from its own connections, and looks again when it meets another key. A replica that is refused tells its caller `unavailable`, so that a client of a removed replica tries the next.

**What failed.** The first rule was a certificate that is good for a member's address. The case still failed, since its cells share a machine.

**Cost.** One handshake after a member's renewal. If the leader cannot dial the member then, that member's forwarded requests are `unavailable`.

**Tests.** `TestOnlyAMemberNamesACallerAndOnlyOnAForwardedRoute`, `TestForwardKeepsTheCallerAndOnlyAMemberMayNameOne` and `TestAReplicasCertificateForAnotherAddressSpeaksForNobody`.
