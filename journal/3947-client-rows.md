# Leads and client defects that needed no change, or stay

A model checked each row. Unless a test or a run is named, the evidence is by reading.

| Row | Evidence |
|---|---|
| A late AddPartitionsToTxn begins a transaction, whose timeout fences its producer | [3773](3773-late-init-fences-producer.md) covers it. `TransactionFailoverTest.shouldNotBeginTransactionByAddThatCutLinkHasDelayed` passes for cuts of 0.1, 0.7 and 2.5 s. |
| A forwarded transactional batch behind a short cut | Fixed in [3774](3774-forwarded-batch-behind-cut-link.md) |
| kafka-python and Sarama leaders assign from cached metadata after a split | Sarama refreshes before each join, and kafka-python after each assignment. On three processes, groups of three members of each read all 15 shards within 6 s of a split of 3, in one run. |
| `librdkafka-stalls-after-kill` | The client queues its FindCoordinator on a connection without an address. A close in place of `NOT_COORDINATOR` would avoid that, but its admin client [repeats no call after a close](35-group-protection-and-rewinds.md#late-commits-from-outside-a-group). |
| `kafkajs-dials-killed-node`, `silent-coordinator-holds-request`, `kafkajs-retry-drops-records` | No running node gets the request |
| `librdkafka-batch-skips-at-rebalance`, `franz-go-skips-input-after-abort` | The client drops records that it has received, and its commit equals one after processing them |
| `kafkajs-idempotent-retry-duplicated`, `librdkafka-refusal-duplicates-other-partition` | The resend has a new sequence or epoch, and equals a new batch with the same records |
| `franz-go-keeps-deleted-topic-id` | Serving the old id would pass another topic's records as the deleted one's |
