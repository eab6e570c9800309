# Open: a stable leader refuses a producer that has followed its redirect

**Found by** the tester of the Kafka fixes (a model). After a partition's leadership had moved away and back, kafka-python failed 6 and 7 of 500 sends
in two runs. With retries, one run stored records out of order. The previous release did neither.

Two planned restarts under load, one run each:

| Producer without idempotence | Previous release | Now |
|---|---|---|
| kafka-python without retries, failed sends | 16 | 42 |
| Java, inversions | 9 | 21 |
| KafkaJS, duplicated records | 14 | 34 |

**Cause.** `RefusedBatches` (journal 581) awaits the retry of a redirected batch for a minute, but that retry goes to the other leader.

**Partial fix.** A refusal that names a leader is kept for only 3 s, less than the 5 s before a handover to the preferred replica.
`ProduceHandlerTest.shouldForgetRedirectBeforeLeadershipCanReturnToPreferredReplica` failed without it. A first attempt shortened every `NOT_LEADER_OR_FOLLOWER`,
and so reopened journal 581 for a leader that resigns and is elected again.

**Why the rest is open.** One client has read the redirect, and retried elsewhere or dropped the batch. Another has not read it yet. Both send the same bytes on
this connection, and only the second must be refused. Exempting redirects would let its batch overtake the refused one again.

**Test.** `followed-redirect-refuses-next-batch` in `ProduceHandlerTest`.
With the fix, the tester's script had no failed send and no inversion in one run.
