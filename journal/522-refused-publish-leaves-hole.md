# A delayed publish was stored without the refused one before it

**Found by** the author of [the client fences](36-connection-order.md) (a model), by reasoning.

**Cause.** Only a fence excluded the later publishes of a refused connection, and fences are collected after two minutes.

**Fix.** The exclusion no longer depends on time. While the gateway has not confirmed a refusal, the leader executes no new operation of its channel. That rests on
the replicated outcomes of the channel, so it survives a failover. Afterwards each batch names the refused connections that still have queued publishes.

**Test.** `RefusedPublishOrderTest`, with the refusal delivered and lost. It replaces a test of the fences alone, which had no gateway.

**Cost.** One byte per batch. A retriable refusal can make its gateway resend the other batches in flight to that shard.
