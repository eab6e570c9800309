# A subscription started early in an unavailable shard

**Found by** the reviewers of [subscribing during an outage](40-broadcast.md) (models). A subscription that was granted while a shard's leader was
unreachable started at the last announced commit offset. It got commands from before its SUBSCRIBE, and replaced retained values.

**Why both promises cannot hold.** Two replicas behind a partition keep committing. One history acknowledges a record there just before the SUBSCRIBE,
another just after the SUBACK. Logs and epochs are equal in both, and a suspended leader makes the timestamps equal too (`subscription-start.pml`).
The first must not be delivered and the second must. Only a SUBACK that follows contact with the shard separates them.

**Fix.** A new filter waits until routing has passed a commit offset that the leader confirmed after the SUBSCRIBE. Followers relay that query,
so a single broken link delays the SUBACK by only a few ticks more than before. Stored deferred starts are still resolved.

**Cost.** While a shard has no quorum, or none of its replicas is reachable, no new filter that overlaps its stream is granted, and the later packets
of such a connection wait. Existing and repeated subscriptions go on.

**Tests.** `UnavailableSourceTest` accepts no earlier message. The simulator's three exemptions for skipped shards are removed.
