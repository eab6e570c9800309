# A takeover skipped a SUBSCRIBE and stored the request behind it

**Found by** a tester who followed up on earlier finds (a model). Thirty clients sent SUBSCRIBE and a request together, and resumed at once
elsewhere. Every request was delivered, and no reply.

**Cause.** A displaced connection cannot call its session, but it went on with the publishes behind the call.

**Fix.** Once a SUBSCRIBE or UNSUBSCRIBE of a persistent session is skipped or left unanswered, `SkippedPublishes` drops every later
publish. None is acknowledged, so the client resends those with QoS 1 and 2. A session that ends with its connection is not affected.

**Test.** `ConnectionEndTest.shouldStoreNoPublishBehindSubscribeThatTakeoverInterrupts`.

**A bug of that fix.** The QoS 0 messages behind such a call were lost at every fast reconnect. A takeover now
[waits for the old connection's calls](384-takeover-ignores-disconnect-expiry.md), so publishes are skipped only after that wait has timed out
(`TakeoverTest.shouldRunCallsOfOldConnectionBeforeTakeover`, `ConnectionEndTest.shouldDelayTakeoverForDeferredSessionCallAndStoreQos0PublishBehindIt`).
