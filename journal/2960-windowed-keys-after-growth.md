# Windowed results were refused after a growth

**Found by** a model tester, by reading. A Kafka Streams application with old metadata that writes windowed keys with a copied `mqtt.retain` got `INVALID_RECORD`.

**Cause.** Such a key is recognized by the shard of its prefix, which was computed with the new shard count only.

**Fix.** The counts before each growth step are tried too.

**Test.** `CopiedCommandHeadersTest`.
