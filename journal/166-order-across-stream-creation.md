# 166: A new stream's messages overtook older ones of their topic

**Found by** the tester of delivery (a model). A resumed session got over 4,000 messages after newer ones, and 49 of 50 new subscriptions got an
inherited retained message after a live one.

**Cause.** A session's cursors in `mqtt` and in the new stream were independent.

**Fix.** `TakeoverOrder` keeps a newer stream's records behind the session's own cursor while it has a retained scan in `mqtt`, or a backlog
there below offsets that a barrier found after the creation. An unavailable shard of `mqtt` delays nothing, since every wildcard overlaps it.

**What remains.** Records that reach a session through a broadcast queue bypass its cursors, and a session shard that is catching up polls both
streams independently. The first needs another `Dequeue` operation that stops at a range.

**Tests.** Three cases of `TopicTransferTest`, of which the broadcast is expected to fail.
