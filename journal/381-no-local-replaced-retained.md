# No-local withheld another client's retained messages

Found by a tester who reviewed the fixes to connections, access and TLS (a model). A client subscribed with no-local to 20,000 topics that another client had retained,
and replaced 50 of them after its SUBACK. It received 19,950 messages, and all 20,000 if a third client replaced them.

**Cause.** A scan returns a message that was replaced after it began, but the publisher was looked up by topic, and so was that of the replacement.

**Fix.** `ReplacedMessages` keeps the client key of each version.

**Test.** `RetainedTableTest.shouldReportOwnPublisherOfMessageThatIsReplacedDuringScan`.
