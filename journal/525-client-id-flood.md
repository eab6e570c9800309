# A flood of new client ids disconnected healthy devices

**Found by** a review of the journal and the documents (a model).

**Cause.** A shard collected its client fences whenever they filled their budget. If that took under a second, the floor overtook the ownership epochs of
all connections, which gateways renew once a second.

**Fix.** The budget ends no generation within 1.5 s. Until then, a publish that needs a new fence is refused retriably, which
[takes no memory](522-refused-publish-leaves-hole.md).

**Test.** `StreamMemoryTest.shouldKeepHealthyConnectionDuringFloodOfClientIds`.

**Cost.** During such a flood, a recent connection may be closed at its first publish to a shard. The fences of wills can exceed the budget for 1.5 s.
