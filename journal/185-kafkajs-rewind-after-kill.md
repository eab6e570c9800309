# KafkaJS sometimes failed to rewind after a kill

**Found by** a developer (a model). `OffsetRewindIT` failed now and then. Forty stock clients, each rewinding after each of six kills, showed two causes.

**Cause.** A client that had just left its group found itself still listed at the next coordinator, which journal 187 fixes. The other cause is in
KafkaJS 2.2.4. `BrokerPool.withBroker` connects to a random cached broker outside its `try`, and a refused connection does not refresh the cache.
After an earlier kill the cache has two brokers, so all six attempts go to the dead one with a chance of 1 in 64 per lookup. No running node receives
a request.

**Fix.** The test's client calls `listGroups` before each rewind, which refreshes the cache. It keeps its connections and default retries; more
retries would also have hidden errors of the server. With journal 187's fix, 3 of 240 stock calls failed, two with `ECONNREFUSED` and one for a broker
that was missing from the cache, and 0 of 240 with the refresh.

**Test.** `OffsetRewindIT`.
