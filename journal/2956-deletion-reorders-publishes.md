# Deleting a stream reordered a device's publishes

**Found by** a model tester, for 32 of 600 pipelining devices.

**Cause.** Once the gateway knew of the deletion, a publish went to `mqtt` and committed, while earlier ones were on their way to the sealed shard. The device resent those behind it. Only a stream's creation made a publish wait.

**Fix.** A publish to `mqtt` also waits for the connection's earlier writes if a stream has been deleted since they were routed.

**Test.** `StreamCreationOrderTest`.
