# Bug 2079: a host with a wrong MTU to the leader never shipped

**Found by** a model that tested release 0.4.0 from outside.

**Showed.** One host's path to the leader lost packets over 1,400 bytes. It landed nothing, though it reached both followers.

**Cause.** A host asked to be carried only if its hello got no answer. The hello is small, and the leader's heartbeats still came.

**Fix.** The leader says in each message whether it has stopped hearing the connection, unless the leader is itself behind. A host with a batch on its way then connects again. If that happens twice, a follower carries the host for at least a minute. The host could not tell by itself, since a leader may rightly hold a batch back.

**Cost.** The ship protocol has one more field, which earlier hosts ignore. While the fault lasts, the host loses a few seconds each minute in trying the leader.

**Test.** `TestAHostIsCarriedIfTheLeaderHearsItsHellosAndNotItsBatches`.
