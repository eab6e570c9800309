# A KafkaJS commit failed after its coordinator's restart

**Found by** a model tester. `commit()` threw `CONCURRENT_TRANSACTIONS`, and the producer stayed unusable.

**Cause.** An EndTxn on another connection than the transaction's last Add request may be a late copy, so the node asked for a retry. KafkaJS sends each EndTxn once.

**Fix.** `EndConfirmation` asks the client's host instead whether the connection is still open, in the two cases in which a live client changes its connection.
Either the connection is newer than the transaction, so that the request cannot be an earlier one's. Or the coordinator has moved during the transaction, either to this node or while the connection has no unended transaction of that producer.
That case waits 0.5 s for a proxy's close. All others still need the retry.

**Tests.** `SameEpochTransactionTest.shouldEndTransactionAtFirstRequestOfNewConnection`, `shouldEndTransactionAtNextCoordinatorThatHasServedProducer` and `shouldEndTransactionAtNextCoordinatorOnlyIfClientStillWaits`.

**Cost.** Up to 0.5 s for a commit after a failover. A late copy passes if its coordinator has moved during both transactions and a proxy hides its close, which the broker cannot tell from KafkaJS's commit.

**Failed attempt.** The first fix required a connection that had never served the producer. A model tester showed that the second restart then failed.
