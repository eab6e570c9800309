# A batch that preceded its connection's close was dropped

**Found by** a model tester, by reading ([3603](3603-testers.md)). It is a regression of [3512](3512-returning-site-appends-old-batch.md). On three processes, 20 connections each waited 1.5 s, sent one record, and closed or half-closed:

| `acks` | Stored before the fix, on ordinary and site ports | After it |
|---|---|---|
| 0 | 80 of 80 | 80 of 80 |
| 1 | 1 of 80 | 80 of 80 |

So `acks=0` alone lost nothing. But the discard closed the connection, which lost the `acks=0` requests behind it. librdkafka sets `acks` per topic, so one connection can have both.

**Cause.** A silence and a close were taken for a client's timeout. They are also what a client leaves that does not await its response.

**Rule.** A batch without a sequence is discarded only if its client can have timed out on it.

**Fix.** TCP delivers both histories alike, so the request's content decides. If its newest timestamp is within 1 s of its arrival, it was sent too recently, and is stored without a check.
Any other one waits for `ClientLivenessProbe`, now on every port, which also ends `late-batch-follows-newer-ones`. After a discard the connection is read to its end, and only its `acks=0` requests are executed.

| Rejected | Why |
|---|---|
| Discard only after the request's `timeout_ms` | librdkafka times out by `socket.timeout.ms`, which no request states. |
| Store a batch whose client acknowledges the probe after its FIN | A proxy that has passed on a full close does that too. |
| Discard only a copy of a stored batch | A client may give a batch up without repeating it, and librdkafka rebuilds a retry. |

**Cost.** A producer without idempotence whose timestamps are not the time of sending waits for a round trip and a delayed ACK after each silence, on ordinary ports too, and its batch waits while the node cannot reach it.
`OffsetLookupTest.shouldSearchWhileClientIsUnreachable` needs a record from such a client, which now sends it with `acks=0`; its assertions are unchanged. Other producers no longer wait on site ports.

**Left** (`wrong-timestamp-hides-batch-age`). Such a producer's last, unacknowledged batch is still dropped. A clock that is ahead by a batch's delay, within 1 s, makes a late batch pass.
On a site port, any unacknowledged batch is dropped if its client closes while it waits for a leader, or [is delayed on its way there](3774-forwarded-batch-behind-cut-link.md).

**Tests.** `ForwardedProduceTest.shouldStoreBatchThatPrecedesCloseOnlyIfItIsRecent`, `shouldStoreOnlyBatchWithoutAcknowledgmentBehindDiscardedBatch` and `shouldDiscardLateBatchThatReachesOrdinaryPortBeforeItsClose` failed before the fix.
The script of 3512 still shows 0 of 6 shards, in one run.
