# KafkaJS consumers stalled after a rolling restart

**Found by** the tester of clients and connectors (a model). 1 to 4 of 12 consumers lacked records 40 s after the last restart.

No offset was skipped in the one case that was traced: the consumer lacked 497 records, and its committed offsets were 500 behind. It had fallen behind in one
partition, then crashed, and had not fetched since.

**Cause** (inferred). A stopping node closed its connections just when its handover had made clients request metadata, which provokes
[a race in KafkaJS](77-kafkajs-restart-drops-sends.md).

**Fix.** The node keeps its Kafka connections for 1 s after the handover. In three runs, 36 of 36 consumers then had every record. A planned stop takes 1 s longer.
The race is still in the client, and a close that happens to meet a Metadata request can trigger it.

**Test.** `PlannedStopTest` checks the delay, without KafkaJS.
