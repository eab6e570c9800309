# Deleting a stream delivered its expired commands

**Found by** a tester who reviewed the delivery fixes (a model). Nine commands expired while they waited for a connected device. After their
stream was deleted, all nine arrived. No release has this bug.

**Cause.** Since [the default expiry is applied at delivery](102-expiry-change-ignored.md), a cached message of a deleted stream had none.

**Fix.** `Dispatcher` drops a deleted stream's cached messages, as it already did with those that it had to read.

**Test.** `BacklogTest.shouldNotDeliverExpiredCachedMessagesOfDeletedStream`.
