# A late result for a deleted stream stopped the gateway

**Found by** the tester of MQTT ingest (a model). A deletion under QoS 2 load, with 300 ms of packet loss, ended in "committed
endSequence=416 exceeds submitted endSequence=1".

**Cause.** A release after the deletion created a new `Channel`, which got the result of the removed one before its own first send.

**Fix.** A channel that has sent nothing ignores results. The channel of a deleted stream never sends, so this covers probes and the writers
of session shards too.

**Test.** `PublishClientTest.shouldIgnoreResultThatArrivesAfterStreamDeletion`.
