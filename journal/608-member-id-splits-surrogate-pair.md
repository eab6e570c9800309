# A consumer with an emoji at index 128 of its client id never joined

**Found by** the design reviewer (a model), and reproduced with librdkafka by the tester of the clients (a model).

**Cause.** The member id began with 128 UTF-16 units of the client id. Half a surrogate pair was sent as `?`, so the id that came back was unknown.

**Fix.** The prefix has 128 code points.

**Test.** `GroupMembershipTest.shouldNotSplitSurrogatePairInMemberId`, which failed without the fix.
