# A member never learned its saved assignment

**Found by** the tester of the Kafka front end (a model). After a loss of the quorum during a rebalance, 2 of 4 partitions stayed unread in a stable
group.

**Cause.** A client reports a failed heartbeat with one full heartbeat. A coordinator without the controller confirmed that one without an assignment,
and the save committed later.

**Fix.** The assignment is sent again after each such confirmation, and after the group has been loaded.

**Test.** `ConsumerProtocolTest.shouldRepeatLostAssignmentAfterFullHeartbeatWasConfirmedWithoutQuorum`.
