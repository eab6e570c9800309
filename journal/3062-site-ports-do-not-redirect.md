# A site port stranded a lagging consumer

**Found by** a model tester: with one node of the site down, and clients that reach only their own site, librdkafka read 0 of 50,000 records in 330 s.

**Cause.** A [lagging consumer was sent to the leader](2861-lagging-consumers-read-from-leaders.md) in another site. The node cannot know whether the client reaches it,
and librdkafka discards the records of a response that names a preferred replica. That broke the promise that a site's clients depend only on its nodes.

**Fix.** The redirect is removed, and the site's node forwards every Fetch. Commit ede09623 has the redirect's code.

**Cost.** The gain in that entry: when a site's remaining nodes are near their network's limit, its consumers fall behind until the missing node returns or is replaced.

**Test.** `ForwardedRequestTest.shouldKeepLaggingConsumerInItsSite`, in place of the test of the redirect.
