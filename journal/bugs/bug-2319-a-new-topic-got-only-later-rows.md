# Bug 2319: a Kafka topic that was made again got only later rows

**Found by** a model that tested release 0.4.0 from outside.

**Showed.** Rows that no consumer had read were gone, and nothing said so.

**Cause.** The place is in another topic, which survived.

**Fix.** The place has the topic's id. Delivery stops if that changes, and asks for `--start-over`.

**Cost.** A copy of both topics in another cluster needs `--start-over` too. Brokers before Kafka 2.8 give no id.

**Test.** `TestATopicThatIsMadeAgainIsAnotherDestination`, `TestATopicThatIsMadeAgainStopsDeliveryUntilItStartsOver`.
