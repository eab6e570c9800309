# librdkafka's exactly-once producers hung after a kill

This ends `librdkafka-offsets-hang-after-kill` ([3782](3782-two-defects-of-librdkafka.md)), which a model tester found: 1 to 9 of 24 producers never returned from `send_offsets_to_transaction`.

**Cause.** The client's coordinator cache keeps the handle of a broker that Metadata has dropped. `rd_kafka_coord_req_fsm` has no timer. It runs again, and then sends FindCoordinator, only when some connection of the client changes its state.

**Fix.** `OffsetsWatchdog` causes that change. Every client sends TxnOffsetCommit right after AddOffsetsToTxn. If the controller has no offsets of that transaction after 2 s, and the connection has neither ended it nor a request in progress, the node closes the connection.

**Rejected.** Listing a dead node for some seconds would spare only producers that commit in that time, and would send administrative calls to it. Listing it for good would do that for good.

**Cost.** Such a producer pauses for 2 s. Another client whose TxnOffsetCommit takes that long reconnects once. Each AddOffsetsToTxn sets a timer.
A client without any other open connection might ask too early and hang again; that was not seen.

**Tests.** `TransactionFailoverTest.shouldCloseConnectionOnlyIfNoOffsetsFollowAddedGroup` failed before the fix. With the tester's script, 0 of 24 producers hung, in one run each with 0.3 and 4 s between transactions.
Two tests added a group and sent no offsets. `shouldEndTransactionAtNextCoordinatorThatHasServedProducer` now adds a partition there, and `shouldNotStageForwardedOffsetsThatOutlastPauseOfGroupCoordinator` reconnects. Their assertions are unchanged.
