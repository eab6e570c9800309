# Two defects of librdkafka

**Found by** model testers, on real processes. Neither is fixed, and neither has a test.

**`librdkafka-refusal-duplicates-other-partition`.** A final refusal in one partition makes 2.0.2 raise its epoch, and resend the unanswered batches of all partitions in it. That stored a command twice in 3 of 3 runs, and on Kafka 4.4 too.
The resend equals a new batch with the same records, so a broker cannot drop it.

**`librdkafka-offsets-hang-after-kill`.** 2.14.1 decommissions a broker that Metadata omits, but its coordinator cache keeps it, and the next TxnOffsetCommit waits for it without sending a request.
After a kill, 1 to 9 of 24 producers hung in three runs. On Kafka none did after a kill, and 3 of 48 after a graceful stop.
Onelog omits a dead node at once, and Kafka only after its session timeout. Listing it for some seconds may spare busy producers, but would send other clients' administrative calls to it. That was not tried.
