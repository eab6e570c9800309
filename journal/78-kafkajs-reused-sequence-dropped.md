# A record with a reused sequence was acknowledged and dropped

**Found by:** the tester of clients and connectors (a model).

**Symptom:** With concurrent sends on an idempotent KafkaJS producer and killed nodes, 2 of 53,422 acknowledged records were
missing, and 2 were stored twice.

**Cause:** KafkaJS takes back the sequence of a failed request and gives it to the next send. The shard compared only epoch,
sequence and record count, and answered with the offset of the first batch.

**Fix:** A shard also remembers a hash of each batch's keys, values and headers. Other records with the last batch's sequences are
appended, and those with older sequences are refused. Refusing both would stop the producer for good if the first batch were never
retried. The client then retries the first batch under a new sequence, which no broker can tell from new records with equal
contents. So one run of the tester's script lost 0 of 86,659 records, and still stored 2 twice.

**Test:** `IdempotentProduceTest.shouldAppendOtherRecordsThatReuseLastSequence`.

**Cost:** A hash of every idempotent batch, and 40 more bytes per producer and shard.
