# A first no-local subscription delivered the client's own message

**Found by** a reviewer of the conformance table (a model). A PUBLISH or a will that was still being stored at the session's first no-local SUBSCRIBE came back to the client.

**Cause.** A record names its session only if that already has a no-local subscription, and the subscription could start before an unmarked record.

**Fix.** The gateway holds that SUBSCRIBE until the connection's publishes, and those of its predecessors, have an outcome. It then passes a barrier even
if it only replaces a subscription. A will is marked whenever its client is connected again.

**Cost.** That SUBACK can take one more commit plus 20 ms, and waits while an earlier publish or will of the client does.

**Tests.** `PublishTest.shouldStartFirstNoLocalSubscriptionAfterUnmarkedPublishes` and `WillTest`.
