# Denied messages were dropped once they filled an inbox

**Found by** the author of withheld entries (a model), who left it as an expected failure. With one read rule removed, acknowledged messages of that
subscription were dropped 30 s after the inbox had filled. One denied message was enough, if an inbox's worth of allowed ones passed it.

**Cause.** An inbox's size was the distance from its oldest entry to its newest, and a session had one cursor per stream shard. A denied message could
only block the others or be dropped.

**Fix.** The size is the number of unfinished entries, without the withheld ones. An overtaken entry keeps its sequence, and the inbox skips the later
sequences with its packet id. When the withheld entries equal the capacity, denied filters stay behind in the log, and the others advance the start offsets
that a cursor already had per filter. Snapshots are unchanged; there are three new operations.

Moving a denied entry to a new sequence was rejected by reasoning: a QoS 2 exchange that may have started must keep its packet id.

**Cost.** In that state, the allowed part of a partly denied filter waits too, and the other filters of that stream are served each tick (100 ms) instead of at once.

**Tests.** `WithheldDeliveryTest`, whose expected failure is now a regression test, and `InboxTest`.
