# One client fills a share of memory

**Found by** a review of the journal and the documents (a model). After one principal has filled the memory for sessions, another's first CONNECT is refused.

**Cause.** The shares are counted per node, and not per principal.

**Fixed** for [sessions](3701-largest-holder-of-sessions.md) and [groups](3702-largest-holder-of-groups.md). [Producers, transactional ids and joining members](3962-largest-holder-of-kafka-budgets.md) followed.
