# 166: A new stream's messages overtook older ones of their topic

**Found by** the tester of delivery (a model). A resumed session got over 4,000 messages after newer ones, and 49 of 50 new subscriptions got an
inherited retained message after a live one.

**Cause.** A session's cursors in `mqtt` and in the new stream were independent.

**Fix.** `TakeoverOrder` keeps a newer stream's records behind the session's own cursor while it has a retained scan in `mqtt`, or a backlog
there below offsets that a barrier found after the creation. An unavailable shard of `mqtt` delays nothing, since every wildcard overlaps it.
A session that has queued broadcasts of both streams takes them one per commit, and stops while a range of `mqtt` is being read.

**What remains.** A session shard polls both streams independently, so the order is lost if its routing of `mqtt` lags across the creation, as
in an outage or a failover.

**Tests.** Four cases of `TopicTransferTest`, of which the outage is expected to fail.
