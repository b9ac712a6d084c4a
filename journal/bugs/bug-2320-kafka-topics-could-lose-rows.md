# Bug 2320: a topic's settings could lose rows or the place

**Found by** a model that read release 0.4.0.

**Showed.** `deliver` wrote to a compacted topic, which keeps only each tenant's last row. The place's topic got the broker's default number of replicas, which may be 1.

**Cause.** Neither was looked at.

**Fix.** A compacted topic is refused by name. A new topic for the place gets as many replicas as the rows have.

**Cost.** A user who may not read the settings is not warned. An existing topic keeps its replicas.

**Test.** `TestACompactedTopicGetsNoRows`, `TestThePlaceHasAsManyReplicasAsTheRows`.
